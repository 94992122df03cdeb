#include "histogram/counting.h"

#include <vector>

#include "common/error.h"
#include "histogram/scratch_buffer.h"
#include "histogram/segment_counter.h"
#include "histogram/segment_encoding.h"

namespace exactsplit {
namespace {

// Collects segments in list order (by class, then node) and appends them as histograms (by node, then class).
// Uses thread-local memory, so a thread has at most one at a time.
class HistogramAssembler {
 public:
  HistogramAssembler() { get_segments().clear(); }

  void add_segment(const BinColumnView& column, Range positions) {
    count_segment(column, positions, get_segments());
    offsets_.push_back(get_segments().size());
  }

  // `class_bins` are the bins of the indices of `lists`.
  void add_class(const BinColumnView& class_bins, const IndexLists& lists) {
    for (size_t node = 0; node < lists.get_list_count(); ++node) add_segment(class_bins, lists.get_list_range(node));
  }

  void append_histograms(size_t node_count, Bytes& output) const {
    constexpr size_t kMaxPrefixSize = 4;
    const Bytes& segments = get_segments();
    const size_t segment_count = offsets_.size() - 1;
    output.reserve(output.size() + segments.size() + node_count * kMaxPrefixSize);
    for (size_t node = 0; node < node_count; ++node) {
      size_t size = 0;
      for (size_t index = node; index < segment_count; index += node_count) size += get_segment_size(index);
      append_varint(size, output);
      for (size_t index = node; index < segment_count; index += node_count) {
        output.append(segments, offsets_[index], get_segment_size(index));
      }
    }
  }

 private:
  static Bytes& get_segments() {
    thread_local Bytes segments;
    return segments;
  }

  [[nodiscard]] size_t get_segment_size(size_t index) const { return offsets_[index + 1] - offsets_[index]; }

  std::vector<size_t> offsets_{0};
};

}  // namespace

void count_column(const BinColumnView& column, const RowLists& lists, Bytes& output) {
  thread_local ScratchBuffer<uint16_t> buffer;
  HistogramAssembler assembler;
  for (uint32_t class_index = 0; class_index < lists.get_class_count(); ++class_index) {
    const Range class_range = lists.get_class_range(class_index);
    if (lists.is_whole_shard()) {
      assembler.add_segment(column, class_range);
      continue;
    }
    const IndexLists& class_lists = lists.get_class_lists(class_index);
    const std::span<uint16_t> class_bins = buffer.get_span(class_range.size());
    class_lists.gather_bins(column, class_bins);
    assembler.add_class(view_unpacked_bins(class_bins, column.bin_count), class_lists);
  }
  assembler.append_histograms(lists.get_node_count(), output);
}

void count_listed_bins(std::span<const uint16_t> listed_bins, uint32_t bin_count, const RowLists& lists,
                       Bytes& output) {
  if (listed_bins.size() != lists.get_position_count()) {
    throw_internal("cannot count listed bins: {} bins, expected {}", listed_bins.size(), lists.get_position_count());
  }
  if (lists.is_whole_shard()) return count_column(view_unpacked_bins(listed_bins, bin_count), lists, output);
  HistogramAssembler assembler;
  for (uint32_t class_index = 0; class_index < lists.get_class_count(); ++class_index) {
    const Range range = lists.get_class_range(class_index);
    assembler.add_class(view_unpacked_bins(listed_bins.subspan(range.begin, range.size()), bin_count),
                        lists.get_class_lists(class_index));
  }
  assembler.append_histograms(lists.get_node_count(), output);
}

}  // namespace exactsplit
