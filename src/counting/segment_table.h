#pragma once

#include <cstddef>
#include <vector>

#include "common/bytes.h"

namespace exactsplit {

// Collects encoded segments (segment_encoding.h) by class, then histogram, and appends them by histogram, then class.
class SegmentTable {
 public:
  // Returns this thread's table, emptied.
  static SegmentTable& reset_thread_table();

  // Returns the bytes to which the current segment is appended.
  [[nodiscard]] Bytes& get_bytes() { return bytes_; }
  void finish_segment() { offsets_.push_back(bytes_.size()); }

  void append_histograms(size_t histogram_count, Bytes& output) const;

 private:
  [[nodiscard]] ByteView get_segment(size_t index) const;

  Bytes bytes_;
  std::vector<size_t> offsets_;
};

}  // namespace exactsplit
