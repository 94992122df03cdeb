#include "input/io/pooled_buffer.h"

#include <cstring>
#include <utility>

namespace exactsplit {

PooledBuffer::PooledBuffer() {
  std::vector<Allocation>& allocations = get_free_allocations();
  if (allocations.empty()) return;
  allocation_ = std::move(allocations.back());
  allocations.pop_back();
}

PooledBuffer::~PooledBuffer() {
  constexpr size_t kMaxRetainedBytes = size_t{4} << 20;
  std::vector<Allocation>& allocations = get_free_allocations();
  size_t retained_bytes = allocation_.size;
  for (const Allocation& allocation : allocations) retained_bytes += allocation.size;
  if (retained_bytes <= kMaxRetainedBytes) allocations.push_back(std::move(allocation_));
}

std::vector<PooledBuffer::Allocation>& PooledBuffer::get_free_allocations() {
  thread_local std::vector<Allocation> allocations;
  return allocations;
}

void* PooledBuffer::allocate_bytes(size_t size, ByteView prefix) {
  Allocation previous_allocation;  // May hold `prefix`.
  if (size > allocation_.size) {
    size += size / 8;  // The pages of a chunk have similar sizes.
    previous_allocation =
        std::exchange(allocation_, {{operator new(size), [](void* data) { operator delete(data); }}, size});
  }
  if (!prefix.empty()) std::memmove(allocation_.data.get(), prefix.data(), prefix.size());
  return allocation_.data.get();
}

}  // namespace exactsplit
