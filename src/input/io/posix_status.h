#pragma once

#include <sys/stat.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <system_error>

// The version of a file or directory. The client program uses this file, so it must need neither Arrow nor S3.
namespace exactsplit {

struct PosixTime {
  [[nodiscard]] std::chrono::system_clock::time_point convert_to_time_point() const;
  auto operator<=>(const PosixTime&) const = default;

  int64_t seconds = 0;
  uint32_t nanoseconds = 0;
};

// A program cannot set ctime, so it reveals a rewrite that restores mtime. The device number is omitted because it
// differs between the clients of a shared file system.
struct PosixStatus {
  // Returns the text that an inventory pins.
  [[nodiscard]] std::string format_version() const;
  bool operator==(const PosixStatus&) const = default;

  uint64_t size_bytes = 0;
  uint64_t inode = 0;  // 0 unless has_stable_inodes.
  PosixTime modification_time;
  PosixTime change_time;
};

// FUSE and SMB clients may number inodes themselves, differently on each machine and after each lookup.
bool has_stable_inodes(int descriptor, const struct stat& status);

PosixStatus convert_posix_status(const struct stat& status, bool has_inode);

// Opens `path` unless it is known to be local, because an NFS client revalidates its cached attributes only then.
// Follows links. On failure, it sets `error` and returns nothing.
std::optional<PosixStatus> find_posix_status(const std::string& path, std::error_code& error);

}  // namespace exactsplit
