#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/bytes.h"

namespace exactsplit {

// Uninitialized memory that the thread's next PooledBuffer reuses, so it needs no lock, causes no page fault, and is
// usually in the CPU's cache. A thread retains at most 4 MiB. Not thread-safe.
class PooledBuffer {
 public:
  PooledBuffer();
  PooledBuffer(const PooledBuffer&) = delete;
  PooledBuffer& operator=(const PooledBuffer&) = delete;
  ~PooledBuffer();

  // Returns `count` elements that begin with a copy of `prefix`, which may be part of the previous result. Invalidates
  // that result.
  template <typename Element>
  std::span<Element> allocate_span(size_t count, ByteView prefix = {}) {
    return {static_cast<Element*>(allocate_bytes(count * sizeof(Element), prefix)), count};
  }

  void release_memory() { allocation_ = {}; }

 private:
  struct Allocation {
    std::shared_ptr<void> data;
    size_t size = 0;
  };

  static std::vector<Allocation>& get_free_allocations();
  void* allocate_bytes(size_t size, ByteView prefix);

  Allocation allocation_;
};

}  // namespace exactsplit
