// Exits with 1 if an exception in a braced initializer destroys an earlier, nested member twice.
#include <string>
#include <vector>

namespace {

int object_count = 0;

struct Counted {
  Counted() { ++object_count; }
  Counted(const Counted&) = delete;
  ~Counted() { --object_count; }
};

struct Inner {
  Counted counted;
  std::vector<int> values;
};

struct Outer {
  Inner inner;
  std::string first_text;
  std::string second_text;
};

Counted create_counted(const std::string& /*text*/) { return {}; }

std::string throw_text(const std::string& text) { throw text.size(); }

}  // namespace

int main() {
  try {
    const Outer outer{.inner = {.counted = create_counted("argument")}, .first_text = throw_text("argument")};
  } catch (size_t) {
    return object_count == 0 ? 0 : 1;
  }
  return 1;
}
