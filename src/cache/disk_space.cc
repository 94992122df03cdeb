#include "cache/disk_space.h"

#include <sys/statvfs.h>

#include <algorithm>
#include <atomic>
#include <cerrno>

namespace exactsplit {
namespace {

constexpr uint64_t kMaxHeadroomBytes = uint64_t{1} << 30;

std::atomic<uint64_t> reserve_bytes = 0;

}  // namespace

void set_disk_reserve(uint64_t size_bytes) { reserve_bytes = size_bytes; }

uint64_t measure_available_bytes(std::filesystem::path directory) {
  struct statvfs status{};
  while (statvfs(directory.empty() ? "." : directory.c_str(), &status) != 0) {
    if (errno != ENOENT || !directory.has_relative_path()) return 0;
    directory = directory.parent_path();
  }
  const uint64_t headroom_bytes =
      std::max(reserve_bytes.load(), std::min<uint64_t>(status.f_blocks * status.f_frsize / 10, kMaxHeadroomBytes));
  return std::max<uint64_t>(status.f_bavail * status.f_frsize, headroom_bytes) - headroom_bytes;
}

}  // namespace exactsplit
