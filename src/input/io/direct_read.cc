#include "input/io/direct_read.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <string>
#include <utility>

namespace exactsplit {
namespace {

constexpr size_t kPageSize = 4096;
// Smaller reads gain more from the kernel's readahead.
constexpr size_t kMinDirectReadSize = size_t{32} << 10;

struct alignas(kPageSize) AlignedBuffer {
  std::array<char, size_t{1} << 20> bytes;
};

bool read_aligned_blocks(int direct_descriptor, uint64_t offset, std::span<char> destination) {
  if ((offset | reinterpret_cast<uintptr_t>(destination.data()) | destination.size()) % kPageSize == 0) {
    return std::cmp_equal(pread(direct_descriptor, destination.data(), destination.size(), offset), destination.size());
  }
  thread_local const auto buffer = std::make_unique<AlignedBuffer>();
  while (!destination.empty()) {
    const size_t padding = offset % kPageSize;
    const size_t size = std::min(destination.size(), buffer->bytes.size() - padding);
    const size_t aligned_size = (padding + size + kPageSize - 1) / kPageSize * kPageSize;
    if (std::cmp_less(pread(direct_descriptor, buffer->bytes.data(), aligned_size, offset - padding), padding + size)) {
      return false;
    }
    std::copy_n(buffer->bytes.begin() + padding, size, destination.begin());
    offset += size;
    destination = destination.subspan(size);
  }
  return true;
}

// Uses cachestat(2), which the build's kernel headers lack. It needs Linux 6.5, and may need write permission.
std::optional<bool> is_mostly_cached(int descriptor, uint64_t offset, uint64_t size) {
  constexpr long kCachestatSystemCall = 451;
  const std::array<uint64_t, 2> range{offset, size};
  std::array<uint64_t, 5> page_counts{};  // The first is nr_cache.
  if (syscall(kCachestatSystemCall, descriptor, range.data(), page_counts.data(), 0) != 0) return std::nullopt;
  return 2 * page_counts[0] * kPageSize >= size;
}

bool can_read_without_waiting(int descriptor, uint64_t offset) {
  char byte = 0;
  const iovec destination{&byte, 1};
  return preadv2(descriptor, &destination, 1, static_cast<off_t>(offset), RWF_NOWAIT) >= 0;
}

}  // namespace

bool is_sample_cached(int descriptor, uint64_t file_size) {
  const uint64_t sample_count = std::clamp<uint64_t>(file_size >> 20, 1, 4);
  for (uint64_t index = 1; index <= sample_count; ++index) {
    const uint64_t offset = file_size / (sample_count + 1) * index;
    const std::optional<bool> is_cached = is_mostly_cached(descriptor, offset, 1);
    if (!(is_cached ? *is_cached : can_read_without_waiting(descriptor, offset))) return false;
  }
  return true;
}

bool should_bypass_page_cache(uint64_t file_size, uint64_t job_bytes) {
  constexpr uint64_t kMinDirectFileSize = uint64_t{256} << 20;
  // By default the workers take three quarters of the memory, so the page cache could not keep much more.
  static const uint64_t max_cached_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE) / 8;
  return file_size >= kMinDirectFileSize || job_bytes > max_cached_bytes;
}

bool read_if_uncached(int descriptor, uint64_t offset, std::span<char> destination) {
  if (destination.size() < kMinDirectReadSize ||
      is_mostly_cached(descriptor, offset, destination.size()).value_or(true)) {
    return false;
  }
  // This path opens the same file, even if its name now refers to another.
  const std::string path = "/proc/self/fd/" + std::to_string(descriptor);
  const int direct_descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_DIRECT);
  if (direct_descriptor < 0) return false;
  const bool is_complete = read_aligned_blocks(direct_descriptor, offset, destination);
  close(direct_descriptor);
  return is_complete;
}

}  // namespace exactsplit
