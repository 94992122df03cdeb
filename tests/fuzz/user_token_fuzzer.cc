#include <cstdlib>

#include "common/error.h"
#include "input/paths/path_scope.h"
#include "worker/access/user_token.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  try {
    if (text.starts_with('{')) {
      const UserToken token = parse_user_token(text);
      if (parse_user_token(encode_user_token(token)) != token) std::abort();
    } else {
      const std::string prefix = normalize_prefix(text);
      if (normalize_prefix(prefix) != prefix || !is_within_prefixes(text, {&prefix, 1})) std::abort();
    }
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) std::abort();
  }
  return 0;
}
