#include "cache/spill_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "cache/disk_space.h"

namespace exactsplit {
namespace {

// Below the 16 TiB limit of ext4.
constexpr uint64_t kMaxFileBytes = uint64_t{1} << 43;

}  // namespace

SpillFile::SpillFile(std::filesystem::path directory) : directory_(std::move(directory)) {
  // A write past RLIMIT_FSIZE would terminate the process with SIGXFSZ.
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  free_extents_.add_extent({0, std::min<uint64_t>(limit.rlim_cur, kMaxFileBytes)});
}

SpillFile::~SpillFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

uint64_t SpillFile::measure_available_bytes() {
  return open_file() ? exactsplit::measure_available_bytes(directory_) : 0;
}

std::optional<Range> SpillFile::allocate_extent(uint64_t size) {
  const std::lock_guard lock(mutex_);
  const auto offset = free_extents_.take_best_fit(size);
  if (!offset) return std::nullopt;
  return Range{*offset, *offset + size};
}

void SpillFile::free_extent(Range extent) {
  if (is_closing_) return;
  fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, extent.begin, extent.size());
  const std::lock_guard lock(mutex_);
  free_extents_.add_extent(extent);
}

bool SpillFile::write_extent(Range extent, std::span<const iovec> parts) const {
  return std::cmp_equal(pwritev(descriptor_, parts.data(), parts.size(), extent.begin), extent.size());
}

bool SpillFile::read_extent(Range extent, std::span<const iovec> parts) const {
  return std::cmp_equal(preadv(descriptor_, parts.data(), parts.size(), extent.begin), extent.size());
}

bool SpillFile::open_file() {
  const std::lock_guard lock(mutex_);
  if (descriptor_ >= 0) return true;
  std::error_code error;
  std::filesystem::create_directories(directory_, error);
  std::string path = directory_ / "spill-XXXXXX";
  descriptor_ = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor_ < 0) {
    if (!error) error.assign(errno, std::generic_category());
    if (!std::exchange(has_logged_failure_, true)) {
      spdlog::warn("cannot create a spill file in directory={}: {}; data that exceeds the memory limit is recomputed",
                   directory_.string(), error.message());
    }
    return false;
  }
  unlink(path.c_str());
  fcntl(descriptor_, F_SETFL, O_DIRECT);
  return true;
}

}  // namespace exactsplit
