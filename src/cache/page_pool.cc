#include "cache/page_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <mutex>
#include <new>
#include <vector>

#include "common/io_task_runner.h"

namespace exactsplit {
namespace {

constexpr uint64_t kHugePageBytes = uint64_t{2} << 20;
constexpr uint64_t kMaxRegionBytes = uint64_t{64} << 20;

uint64_t round_up(uint64_t size, uint64_t unit) { return (size + unit - 1) / unit * unit; }

// munmap frees about 100 GiB/s, on one thread. Unlike it, madvise calls run in parallel.
void discard_pages(FreeExtentSet extents) {
  constexpr uint64_t kBytesPerThread = uint64_t{256} << 20;
  IoTaskRunner task_runner(std::min(extents.get_total_size() / kBytesPerThread, IoTaskRunner::kDefaultThreadCount));
  if (task_runner.get_thread_count() < 2) return;
  std::vector<Range> ranges;
  while (extents.get_total_size() > 0) ranges.push_back(extents.take_longest_range(kMaxRegionBytes));
  task_runner.run_parallel(ranges.size(), [&](size_t index) {
    madvise(std::bit_cast<void*>(ranges[index].begin), ranges[index].size(), MADV_DONTNEED);
  });
}

}  // namespace

size_t round_up_to_pages(size_t size) {
  static const auto page_bytes = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
  return round_up(size, page_bytes);
}

PagePool::PagePool(uint64_t budget_bytes) : max_fragment_bytes_(std::max(budget_bytes / 32, kHugePageBytes)) {}

PagePool::~PagePool() {
  if (!unfaulted_addresses_.empty()) free_extents_.add_extent(unfaulted_addresses_);
  discard_pages(free_extents_);
  unmap_free_pages(0);
}

std::byte* PagePool::allocate_pages(size_t size) {
  const std::lock_guard lock(mutex_);
  auto address = free_extents_.take_best_fit(size);
  while (!address && !unfaulted_addresses_.empty()) {
    free_extents_.add_extent(take_unfaulted_page());
    address = free_extents_.take_best_fit(size);
  }
  if (!address) {
    unmap_free_pages(max_fragment_bytes_);
    free_extents_.add_extent(
        map_region(round_up(std::max<uint64_t>(size, std::min(max_fragment_bytes_, kMaxRegionBytes)), kHugePageBytes)));
    address = free_extents_.take_best_fit(size);
  }
  return std::bit_cast<std::byte*>(*address);
}

void PagePool::free_pages(std::byte* data, size_t size) {
  const auto address = reinterpret_cast<uintptr_t>(data);
  const std::lock_guard lock(mutex_);
  free_extents_.add_extent({address, address + size});
}

uint64_t PagePool::release_free_pages(uint64_t size, uint64_t kept_bytes) {
  const std::lock_guard lock(mutex_);
  const uint64_t free_bytes = free_extents_.get_total_size();
  unmap_free_pages(std::max(kept_bytes, free_bytes - std::min(size, free_bytes)));
  return free_bytes - free_extents_.get_total_size();
}

bool PagePool::prefault_page(uint64_t total_bytes, uint64_t max_free_bytes) {
  std::unique_lock lock(mutex_);
  if (free_extents_.get_total_size() + kHugePageBytes > max_free_bytes) return false;
  if (unfaulted_addresses_.empty()) {
    const uint64_t size = total_bytes - std::min(total_bytes, mapped_bytes_);
    if (size < kHugePageBytes) return false;
    try {
      unfaulted_addresses_ = map_region(std::min(size, max_free_bytes) / kHugePageBytes * kHugePageBytes);
    } catch (const std::bad_alloc&) {
      return false;
    }
  }
  const Range pages = take_unfaulted_page();
  lock.unlock();
  // MADV_POPULATE_WRITE would hold a lock for which each mmap and mprotect of other threads waits.
  for (uint64_t address = pages.begin; address < pages.end; address += round_up_to_pages(1))
    *std::bit_cast<volatile char*>(address) = 0;
  lock.lock();
  free_extents_.add_extent(pages);
  return true;
}

Range PagePool::take_unfaulted_page() {
  unfaulted_addresses_.begin += kHugePageBytes;
  return {unfaulted_addresses_.begin - kHugePageBytes, unfaulted_addresses_.begin};
}

Range PagePool::map_region(size_t size) {
  void* region = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (region == MAP_FAILED) throw std::bad_alloc();
  madvise(region, size, MADV_HUGEPAGE);
  const auto address = reinterpret_cast<uintptr_t>(region);
  mapped_bytes_ += size;
  return {address, address + size};
}

void PagePool::unmap_free_pages(uint64_t kept_bytes) {
  while (free_extents_.get_total_size() > kept_bytes) {
    const Range extent =
        free_extents_.take_longest_range(round_up_to_pages(free_extents_.get_total_size() - kept_bytes));
    mapped_bytes_ -= extent.size();
    void* data = std::bit_cast<void*>(extent.begin);
    // munmap fails if splitting the mapping would exceed vm.max_map_count.
    if (munmap(data, extent.size()) != 0) madvise(data, extent.size(), MADV_DONTNEED);
  }
}

}  // namespace exactsplit
