#pragma once

#include <hwy/aligned_allocator.h>

#include <cstddef>
#include <new>
#include <span>

namespace exactsplit {

// Reusable uninitialized memory, aligned for SIMD. It grows to the largest requested size. Not thread-safe.
template <typename Element>
class ScratchBuffer {
 public:
  // Returns `size` elements. Invalidates the previous result.
  std::span<Element> get_span(size_t size) {
    if (size > capacity_) {
      capacity_ = 0;
      elements_ = hwy::AllocateAligned<Element>(size);
      if (!elements_) throw std::bad_alloc();
      capacity_ = size;
    }
    return {elements_.get(), size};
  }

 private:
  hwy::AlignedFreeUniquePtr<Element[]> elements_;
  size_t capacity_ = 0;
};

}  // namespace exactsplit
