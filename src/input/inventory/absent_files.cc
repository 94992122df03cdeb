#include "input/inventory/absent_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <sstream>

#include "common/mount.h"
#include "input/io/file_operation.h"
#include "input/io/file_reader.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// Does not follow a final symbolic link.
std::optional<struct stat> find_status(const fs::path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
}

bool has_pinned_version(const InputFile& file, const fs::path& mount_point) {
  const auto status = find_status(file.uri);
  try {
    return status && S_ISREG(status->st_mode) &&
           is_same_version(fetch_file_status(file.uri, {}).version, file.version) &&
           find_mount_point(file.uri) == mount_point;
  } catch (const Error&) {
    return false;
  }
}

// Checks a sample of the pinned files at any depth below `directory`, and on its mount.
bool has_pinned_file(const fs::path& directory, const std::vector<InputFile>& files) {
  constexpr ptrdiff_t kMaxSampleSize = 256;
  const fs::path mount_point = find_mount_point(directory);
  const std::string prefix = directory / "";
  const auto begin = std::ranges::lower_bound(files, prefix, {}, &InputFile::uri);
  const ptrdiff_t file_count =
      std::partition_point(begin, files.end(), [&](const InputFile& file) { return file.uri.starts_with(prefix); }) -
      begin;
  for (ptrdiff_t index = 0; index < file_count; index += 1 + file_count / kMaxSampleSize) {
    if (has_pinned_version(begin[index], mount_point)) return true;
  }
  return false;
}

// A mount point may contain a note, or data from before its first mount.
bool may_be_replacement(const fs::path& path, const InputFile& file) {
  if (!path.has_extension() || path.extension() != fs::path(file.uri).extension()) return false;
  std::istringstream ctime_text(file.version.substr(file.version.rfind('=') + 1));
  std::pair<int64_t, int64_t> pinned_ctime;
  if (!((ctime_text >> pinned_ctime.first).ignore() >> pinned_ctime.second)) return false;
  const auto status = find_status(path);
  return status && S_ISREG(status->st_mode) &&
         std::pair(status->st_ctim.tv_sec, status->st_ctim.tv_nsec) > pinned_ctime;
}

// Returns `path`, or its outermost partition directory that is absent too.
fs::path find_absent_entry(fs::path path) {
  while (path.parent_path().filename().native().find('=') != std::string::npos && !find_status(path.parent_path()))
    path = path.parent_path();
  return path;
}

// An NFS client caches an absence, but revalidates a directory for a listing.
bool is_deleted(const fs::path& absent_entry, const InputFile& file, const std::vector<InputFile>& files) {
  bool has_replacement = false;
  std::error_code error;
  for (fs::directory_iterator entry(absent_entry.parent_path(), error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    FileOperationScope::record_progress();
    if (entry->path() == absent_entry) return false;
    has_replacement = has_replacement || may_be_replacement(entry->path(), file);
  }
  return !error && (has_replacement || has_pinned_file(absent_entry.parent_path(), files)) &&
         !find_status(absent_entry);
}

// std::filesystem::exists reports no error for ENOENT and ENOTDIR.
bool is_io_error(const std::error_code& error) {
  return error && error != std::errc::permission_denied && error != std::errc::operation_not_permitted &&
         error != std::errc::too_many_symbolic_link_levels && error != std::errc::filename_too_long;
}

}  // namespace

bool may_have_file(const std::string& path) {
  std::error_code error;
  return fs::exists(path, error) || is_io_error(error);
}

AbsentRows find_absent_rows(const Inventory& inventory, const RangeSet& rows) {
  AbsentRows absent;
  if (rows.empty()) return absent;
  std::set<fs::path> listed_directories;
  uint64_t end_row = 0;
  for (const InputFile& file : inventory.files) {
    const Range file_rows{end_row, end_row + file.row_count};
    end_row = file_rows.end;
    if (!file.uri.starts_with('/') || file_rows.empty() || rows.compute_intersection(RangeSet(file_rows)).empty())
      continue;
    const FileOperationScope scope(file.uri);
    std::error_code error;
    const bool exists = fs::exists(file.uri, error);
    if (exists || is_io_error(error)) absent.unconfirmed_rows.insert(file_rows);
    if (exists) continue;
    absent.all_rows.insert(file_rows);
    // One deleted file suffices to refuse the job.
    const fs::path entry = find_absent_entry(file.uri);
    if (absent.deleted_rows.empty() && listed_directories.insert(entry.parent_path()).second &&
        is_deleted(entry, file, inventory.files))
      absent.deleted_rows.insert(file_rows);
  }
  return absent;
}

bool is_absent_file_error(const Error& error) {
  return std::string_view(error.what()).ends_with(std::generic_category().message(ENOENT));
}

}  // namespace exactsplit
