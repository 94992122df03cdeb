#include "histogram/segment_counter.h"

#include <algorithm>

#include "histogram/histogram_view.h"
#include "histogram/indexed_access.h"
#include "histogram/reductions.h"
#include "histogram/scratch_buffer.h"
#include "histogram/segment_encoding.h"

namespace exactsplit {

void count_segment(const BinColumnView& column, Range positions, Bytes& output) {
  thread_local ScratchBuffer<uint32_t> counter_buffer;
  const size_t stride = HistogramShape{1, column.bin_count}.get_stride();
  if (is_bin_list(positions.size(), stride)) {
    append_varint(positions.size(), output);
    visit_chunks(column, positions, [&](std::span<const uint16_t> bins) { append_bins(bins, output); });
    return;
  }
  const std::span<uint32_t> counts = counter_buffer.get_span(stride);
  std::ranges::fill(counts, 0);
  visit_chunks(column, positions, [&](std::span<const uint16_t> bins) { increment_counters(bins, counts.data()); });
  append_segment<uint32_t>(counts, positions.size(), output);
}

}  // namespace exactsplit
