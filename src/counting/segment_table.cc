#include "counting/segment_table.h"

#include "encoding/segment_encoding.h"

namespace exactsplit {

SegmentTable& SegmentTable::reset_thread_table() {
  thread_local SegmentTable table;
  table.bytes_.clear();
  table.offsets_ = {0};
  return table;
}

ByteView SegmentTable::get_segment(size_t index) const {
  return {&bytes_[offsets_[index]], offsets_[index + 1] - offsets_[index]};
}

void SegmentTable::append_histograms(size_t histogram_count, Bytes& output) const {
  constexpr size_t kMaxPrefixSize = 4;
  const size_t segment_count = offsets_.size() - 1;
  output.reserve(output.size() + bytes_.size() + histogram_count * kMaxPrefixSize);
  for (size_t first = 0; first < histogram_count; ++first) {
    size_t size = 0;
    for (size_t index = first; index < segment_count; index += histogram_count) size += get_segment(index).size();
    append_varint(size, output);
    for (size_t index = first; index < segment_count; index += histogram_count) output.append(get_segment(index));
  }
}

}  // namespace exactsplit
