#include "input/inventory/absent_paths.h"

#include <ranges>

#include "input/io/file_operation.h"
#include "input/value_text.h"

namespace exactsplit {

namespace fs = std::filesystem;

bool is_path_present(const fs::path& path) {
  const FileOperationScope scope(path.native());
  std::error_code error;
  if (fs::is_regular_file(path, error)) return true;
  for (fs::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
    if (!entry->path().filename().native().starts_with('.')) return true;
  }
  return false;
}

void AbsentPaths::add_path(const std::string& path) {
  constexpr size_t kMaxPathCount = 1024;
  if (!is_valid_utf8(path)) return;  // Files below it would be refused.
  paths_by_size_.emplace(path.size(), path);
  if (paths_by_size_.size() > kMaxPathCount) paths_by_size_.erase(std::prev(paths_by_size_.end()));
}

std::set<std::string> AbsentPaths::list_paths() const {
  const auto paths = std::views::values(paths_by_size_);
  return {paths.begin(), paths.end()};
}

}  // namespace exactsplit
