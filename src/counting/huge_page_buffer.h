#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <span>

#include "encoding/scratch_buffer.h"

namespace exactsplit {

// A ScratchBuffer for random access. Sizes whose small pages would overflow the TLB get huge pages. Not thread-safe.
class HugePageBuffer {
 public:
  // Returns `size` bytes. Invalidates the previous result.
  std::span<uint8_t> get_span(size_t size) {
    constexpr size_t kHugePageBytes = size_t{2} << 20;
    if (size < kHugePageBytes / 2) return buffer_.get_span(size);
    const size_t paged_size = hwy::RoundUpTo(size, kHugePageBytes);
    // The bytes outside the aligned part are not touched, so they take no memory.
    uint8_t* data = buffer_.get_span(paged_size + kHugePageBytes).data();
    data += -reinterpret_cast<uintptr_t>(data) % kHugePageBytes;
    if (paged_size > advised_size_) madvise(data, advised_size_ = paged_size, MADV_HUGEPAGE);
    return {data, size};
  }

 private:
  ScratchBuffer<uint8_t> buffer_;
  size_t advised_size_ = 0;
};

}  // namespace exactsplit
