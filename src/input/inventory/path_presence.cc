#include "input/inventory/path_presence.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "common/error.h"
#include "input/inventory/file_listing.h"
#include "input/inventory/path_pattern.h"
#include "input/io/file_operation.h"
#include "input/io/file_uri.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

bool is_readable_file(const fs::path& path) {
  std::error_code error;
  return fs::is_regular_file(path, error) && ::access(path.c_str(), R_OK) == 0;
}

bool has_file(fs::path path) {
  std::error_code error;
  while (has_wildcard(path.string()) && !fs::exists(path, error)) path = path.parent_path();
  if (!fs::is_directory(path, error)) return is_readable_file(path);
  // A link to a directory counts as a file, because following links could cycle.
  for (fs::recursive_directory_iterator entry(path, fs::directory_options::skip_permission_denied, error), end;
       !error && entry != end; entry.increment(error)) {
    FileOperationScope::record_progress();
    std::error_code entry_error;
    if (is_readable_file(*entry) || (entry->is_symlink(entry_error) && entry->is_directory(entry_error))) return true;
  }
  return false;
}

}  // namespace

bool has_files_at_paths(const std::vector<std::string>& paths) {
  return std::ranges::all_of(paths, [](const std::string& path) {
    const FileOperationScope scope(path);
    return is_uri(path) || has_file(path);
  });
}

bool has_read_permission(std::vector<std::string> paths, uint32_t reader_version, FileListMemory& memory) {
  std::erase_if(paths, is_uri);
  try {
    for (const std::string& uri : list_input_files(paths, {}, reader_version, nullptr, &memory))
      check_read_permission(uri, {});
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    return error.get_cause() != ErrorCause::kAccessDenied;
  }
  return true;
}

}  // namespace exactsplit
