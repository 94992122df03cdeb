#include "input/inventory/absent_rows.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <cstdlib>
#include <ctime>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "common/io_task_runner.h"
#include "input/io/file_reader.h"
#include "input/io/posix_status.h"

namespace exactsplit {
namespace {

struct DirectoryFiles {
  std::vector<std::pair<const InputFile*, Range>> absent_files;  // With their rows.
  std::vector<const InputFile*> other_files;
};

const char* get_file_name(const InputFile& file) { return &file.uri.at(file.uri.rfind('/') + 1); }

std::optional<PosixTime> parse_change_time(std::string_view version) {
  constexpr std::string_view kField = ",ctime=";
  const size_t begin = version.rfind(kField);
  if (begin == std::string_view::npos) return std::nullopt;
  PosixTime time;
  const char* point = std::from_chars(version.begin() + begin + kField.size(), version.end(), time.seconds).ptr;
  if (point == version.end() || std::from_chars(point + 1, version.end(), time.nanoseconds).ptr != version.end())
    return std::nullopt;
  return time;
}

// Samples `files`, because a directory may have very many. A link could lead to another volume.
bool has_pinned_file(int directory, const std::vector<const InputFile*>& files) {
  constexpr size_t kSampleSize = 16;
  for (size_t index = 0; index < files.size(); index += 1 + files.size() / kSampleSize) {
    struct stat status{};
    if (::fstatat(directory, get_file_name(*files[index]), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
        convert_posix_status(status, /*has_inode=*/true).format_version() == files[index]->version)
      return true;
  }
  return false;
}

// All lookups use the descriptor `directory`, so they see one volume even while it is unmounted.
RangeSet find_deleted_rows_in_directory(int directory, const DirectoryFiles& files) {
  struct stat status{};
  if (::fstat(directory, &status) != 0 || !has_pinned_file(directory, files.other_files)) return {};
  const PosixTime directory_time = convert_posix_status(status, /*has_inode=*/true).change_time;
  // A symbolic link that is being replaced returns with its target's version.
  constexpr int64_t kMinAbsenceSeconds = 5;
  if (std::abs(std::time(nullptr) - directory_time.seconds) <= kMinAbsenceSeconds) return {};
  RangeSet rows;
  for (const auto& [file, file_rows] : files.absent_files) {
    // A snapshot or a cache from before the file's creation has an earlier change time.
    if (const std::optional<PosixTime> file_time = parse_change_time(file->version);
        file_time && *file_time <= directory_time &&
        ::fstatat(directory, get_file_name(*file), &status, AT_SYMLINK_NOFOLLOW) != 0 && errno == ENOENT)
      rows.insert(file_rows);
  }
  return rows;
}

}  // namespace

RangeSet find_absent_rows(const InputStorage& storage, const Inventory& inventory, const RangeSet& rows) {
  if (rows.empty()) return {};
  std::vector<std::pair<const InputFile*, Range>> checked_files;
  uint64_t end_row = 0;
  for (const InputFile& file : inventory.files) {
    const Range file_rows{end_row, end_row + file.row_count};
    end_row = file_rows.end;
    if (!is_uri(file.uri) && !file_rows.empty() && !rows.compute_intersection(RangeSet(file_rows)).empty())
      checked_files.emplace_back(&file, file_rows);
  }
  std::mutex mutex;
  RangeSet absent_rows;
  IoTaskRunner().run_parallel(checked_files.size(), [&](size_t index) {
    const auto [file, file_rows] = checked_files[index];
    try {
      check_same_version(file->uri, fetch_file_status(file->uri, storage).version, file->version);
    } catch (const Error& error) {
      const std::scoped_lock lock(mutex);
      if (error.get_kind() == ErrorKind::kUnavailable) absent_rows.insert(file_rows);
    }
  });
  return absent_rows;
}

RangeSet find_deleted_rows(const Inventory& inventory, const RangeSet& absent_rows) {
  if (absent_rows.empty()) return {};
  std::map<std::string_view, DirectoryFiles> files_by_directory;
  uint64_t end_row = 0;
  for (const InputFile& file : inventory.files) {
    const Range file_rows{end_row, end_row + file.row_count};
    end_row = file_rows.end;
    if (is_uri(file.uri)) continue;
    DirectoryFiles& files = files_by_directory[std::string_view(file.uri).substr(0, file.uri.rfind('/') + 1)];
    if (!file_rows.empty() && absent_rows.contains(file_rows.begin)) {
      files.absent_files.emplace_back(&file, file_rows);
    } else {
      files.other_files.push_back(&file);
    }
  }
  for (const auto& [path, files] : files_by_directory) {
    if (files.absent_files.empty() || files.other_files.empty()) continue;
    const int directory = ::open(std::string(path).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (directory < 0) continue;
    RangeSet rows = find_deleted_rows_in_directory(directory, files);
    ::close(directory);
    if (!rows.empty()) return rows;
  }
  return {};
}

}  // namespace exactsplit
