#include "input/inventory/absent_paths.h"

#include <ranges>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/inventory/path_pattern.h"
#include "input/io/file_operation.h"
#include "input/value_text.h"

namespace exactsplit {

namespace fs = std::filesystem;

namespace {

bool has_data_file(const fs::path& directory, const PathPattern& pattern) {
  for (const auto& entry : fs::directory_iterator(directory, fs::directory_options::skip_permission_denied)) {
    FileOperationScope::record_progress();
    const std::string& path = entry.path().native();
    if (!pattern.selects_descendant(path + '/')) continue;
    // A link to a directory is not followed, because links could cycle.
    if (entry.is_directory() ? (entry.is_symlink() ? !fs::is_empty(entry) : has_data_file(entry, pattern))
                             : pattern.selects(path) && entry.is_regular_file() && entry.file_size() != 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool is_path_present(const SelectedPath& path) {
  const FileOperationScope scope(path.first);
  try {
    const fs::file_status status = fs::status(path.first);
    return fs::is_directory(status) ? has_data_file(path.first, PathPattern(path.second)) : fs::is_regular_file(status);
  } catch (const fs::filesystem_error& error) {
    if (const int code = error.code().value();
        code == ENOENT || code == EACCES || code == ELOOP || code == ENAMETOOLONG)
      return false;
    throw_unavailable("cannot list input path {}: {}", quote_text(path.first), error.code().message());
  }
}

void AbsentPaths::add_path(const SelectedPath& path) {
  constexpr size_t kMaxPathCount = 1024;
  if (!is_valid_utf8(path.first)) return;  // Files below it would be refused.
  paths_by_size_.emplace(path.first.size(), path);
  if (paths_by_size_.size() > kMaxPathCount) paths_by_size_.erase(std::prev(paths_by_size_.end()));
}

PathSet AbsentPaths::list_paths() const {
  const auto paths = std::views::values(paths_by_size_);
  return {paths.begin(), paths.end()};
}

}  // namespace exactsplit
