#include "input/io/input_path.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/canonical_json.h"
#include "input/io/file_operation.h"
#include "input/paths/file_uri.h"
#include "input/paths/path_scope.h"

namespace exactsplit {

InputPath::InputPath(const std::string& uri, const InputStorage& storage)
    : path_(resolve_file_path(uri, storage.data_directory)) {
  if (!storage.scope) return;
  const int descriptor = ::open(path_.c_str(), O_PATH | O_CLOEXEC);
  if (descriptor < 0) {
    const int error_number = errno;
    storage.scope->check_input(uri);
    throw_unavailable("cannot read file {}: {}", quote_text(uri), std::generic_category().message(error_number));
  }
  descriptor_guard_ = {nullptr, [descriptor](void*) { ::close(descriptor); }};
  storage.scope->check_opened_input(uri, descriptor);
  path_ = get_descriptor_path(descriptor);
}

void check_input_scope(const std::string& uri, const InputStorage& storage) {
  if (!storage.scope) return;
  const FileOperationScope scope(uri);
  storage.scope->check_input(uri);
}

InputStorage confine_storage(InputStorage storage, const std::vector<std::string>& input_prefixes,
                             const std::vector<std::string>& output_prefixes) {
  storage.scope = PathScope::create_scope(input_prefixes, storage.data_directory, output_prefixes);
  return storage;
}

}  // namespace exactsplit
