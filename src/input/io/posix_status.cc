#include "input/io/posix_status.h"

#include <fcntl.h>
#include <fmt/compile.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace exactsplit {
namespace {

// fstatfs takes a lock that all files share, or a request to a server.
struct RecentFileSystem {
  // A later mount may reuse the device number.
  static constexpr std::chrono::milliseconds kMaxAge{50};

  [[nodiscard]] bool holds_file(const struct stat& status) const {
    return status.st_dev == device && std::chrono::steady_clock::now() < expiry_time;
  }

  dev_t device = 0;
  uint32_t type = 0;
  std::chrono::steady_clock::time_point expiry_time;
  size_t opened_file_count = 0;
};

thread_local RecentFileSystem latest_file_system;

// Each open and close locks the process's descriptor table, and a local file system needs no revalidation. Returns
// nothing unless this thread has just opened many files on the same one, and its mode lets the process read it.
std::optional<struct stat> find_local_status(const std::string& path) {
  constexpr std::array<uint32_t, 3> kExtXfsAndTmpfs = {0xEF53, 0x58465342, 0x01021994};
  constexpr size_t kMinOpenedFileCount = 32;
  static const uid_t user_id = ::geteuid();
  struct stat status{};
  if (latest_file_system.opened_file_count < kMinOpenedFileCount ||
      std::ranges::count(kExtXfsAndTmpfs, latest_file_system.type) == 0 || ::stat(path.c_str(), &status) != 0 ||
      !latest_file_system.holds_file(status))
    return std::nullopt;
  const mode_t required_mode = status.st_uid == user_id ? S_IRUSR : S_IRGRP | S_IROTH;
  return (status.st_mode & required_mode) == required_mode ? std::optional(status) : std::nullopt;
}

}  // namespace

std::chrono::system_clock::time_point PosixTime::convert_to_time_point() const {
  return std::chrono::system_clock::from_time_t(seconds) + std::chrono::nanoseconds(nanoseconds);
}

std::string PosixStatus::format_version() const {
  return fmt::format(FMT_COMPILE("size={},inode={},mtime={}.{:09},ctime={}.{:09}"), size_bytes, inode,
                     modification_time.seconds, modification_time.nanoseconds, change_time.seconds,
                     change_time.nanoseconds);
}

bool has_stable_inodes(int descriptor, const struct stat& status) {
  constexpr std::array<uint32_t, 3> kFuseCifsAndSmb2 = {0x65735546, 0xFF534D42, 0xFE534D42};
  if (!latest_file_system.holds_file(status)) {
    struct statfs file_system{};
    const uint32_t type = ::fstatfs(descriptor, &file_system) == 0 ? file_system.f_type : 0;
    latest_file_system = {status.st_dev, type, std::chrono::steady_clock::now() + RecentFileSystem::kMaxAge};
  }
  ++latest_file_system.opened_file_count;
  return std::ranges::count(kFuseCifsAndSmb2, latest_file_system.type) == 0;
}

PosixStatus convert_posix_status(const struct stat& status, bool has_inode) {
  return {.size_bytes = static_cast<uint64_t>(status.st_size),
          .inode = has_inode ? status.st_ino : 0,
          .modification_time = {status.st_mtim.tv_sec, static_cast<uint32_t>(status.st_mtim.tv_nsec)},
          .change_time = {status.st_ctim.tv_sec, static_cast<uint32_t>(status.st_ctim.tv_nsec)}};
}

std::optional<PosixStatus> find_posix_status(const std::string& path, std::error_code& error) {
  error.clear();
  if (const auto local_status = find_local_status(path)) return convert_posix_status(*local_status, /*has_inode=*/true);
  // O_NONBLOCK prevents a hang if the file was replaced by a FIFO.
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  struct stat status{};
  error.assign(descriptor >= 0 && ::fstat(descriptor, &status) == 0 ? 0 : errno, std::generic_category());
  if (descriptor < 0) return std::nullopt;
  const bool has_inode = !error && has_stable_inodes(descriptor, status);
  ::close(descriptor);
  return error ? std::nullopt : std::optional(convert_posix_status(status, has_inode));
}

}  // namespace exactsplit
