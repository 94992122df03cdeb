#include "encoding/histogram_encoding.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>
#include <vector>

#include "encoding/bit_packing.h"
#include "encoding/reductions.h"
#include "encoding/scratch_buffer.h"
#include "encoding/segment_encoding.h"

namespace exactsplit {
namespace {

// Reads the segments of several encoded histograms, one class at a time.
class SegmentReader {
 public:
  explicit SegmentReader(std::span<const ByteView> histograms) {
    inputs_.reserve(histograms.size());
    for (const ByteView histogram : histograms) inputs_.push_back({ByteReader(histogram)});
  }

  // Starts the next class and returns its total row count, which must fit in Count.
  template <typename Count>
  Count read_row_count() {
    Count total = 0;
    for (Input& input : inputs_) {
      input.row_count = input.reader.read_varint();
      if (input.row_count > std::numeric_limits<Count>::max() - total) {
        throw_internal("cannot decode histogram: row_count={} + {} exceeds {} bits", total, input.row_count,
                       std::numeric_limits<Count>::digits);
      }
      total += input.row_count;
    }
    return total;
  }

  template <typename Count>
  void add_segments(std::span<Count> counts) {
    for (Input& input : inputs_) add_segment(input.reader, input.row_count, counts);
  }

  void concatenate_bin_lists(Bytes& output) {
    for (Input& input : inputs_) output.append(input.reader.read_raw(input.row_count * sizeof(uint16_t)));
  }

  void check_end() const {
    for (const Input& input : inputs_) check_histogram_end(input.reader);
  }

 private:
  struct Input {
    ByteReader reader;
    uint64_t row_count = 0;  // Of the current class.
  };
  std::vector<Input> inputs_;
};

template <typename Count>
void merge_packed_segments(SegmentReader& reader, size_t stride, uint64_t row_count, Bytes& output) {
  thread_local ScratchBuffer<Count> buffer;
  const std::span<Count> counts = buffer.get_span(stride);
  std::ranges::fill(counts, 0);
  reader.add_segments(counts);
  append_segment<Count>(counts, row_count, output, CountCode::kRice);
}

// Adds `inputs` to `sum`. `initialize_class` sets the counts of each class first, while they fit in the L1 cache.
template <typename Count, typename InitializeClass>
void add_histograms(std::span<const ByteView> inputs, HistogramView<Count> sum, InitializeClass initialize_class) {
  SegmentReader reader(inputs);
  for (uint32_t class_index = 0; class_index < sum.shape.class_count; ++class_index) {
    initialize_class(class_index);
    reader.read_row_count<Count>();
    reader.add_segments(sum.get_class_counts(class_index));
  }
  reader.check_end();
}

template <typename Count>
void decode_sum(std::span<const ByteView> inputs, HistogramView<Count> sum) {
  add_histograms(inputs, sum, [&](uint32_t class_index) { std::ranges::fill(sum.get_class_counts(class_index), 0); });
}

template <typename Count>
void decode_difference(ByteView parent, HistogramView<const Count> child, HistogramView<Count> sibling) {
  add_histograms({&parent, 1}, sibling, [&](uint32_t class_index) {
    std::ranges::transform(child.get_class_counts(class_index), sibling.get_class_counts(class_index).begin(),
                           std::negate<Count>());
  });
}

}  // namespace

void encode_histogram(HistogramView<const uint32_t> histogram, Bytes& output) {
  append_histogram(histogram.shape.class_count, output, [&](uint32_t class_index) {
    const std::span<const uint32_t> counts = histogram.get_class_counts(class_index);
    append_segment(counts, sum_counts(counts), output);
  });
}

void encode_histogram(HistogramView<const uint64_t> histogram, Bytes& output) {
  append_histogram(histogram.shape.class_count, output, [&](uint32_t class_index) {
    const std::span<const uint64_t> counts = histogram.get_class_counts(class_index);
    const auto row_count = std::accumulate(counts.begin(), counts.end(), __uint128_t{0});
    if (row_count >> 64 != 0) throw_internal("cannot encode histogram: row_count={} exceeds 64 bits", row_count);
    append_segment(counts, static_cast<uint64_t>(row_count), output);
  });
}

void merge_histograms(HistogramShape shape, std::span<const ByteView> inputs, Bytes& output) {
  SegmentReader reader(inputs);
  append_histogram(shape.class_count, output, [&](uint32_t /*class_index*/) {
    const auto row_count = reader.read_row_count<uint64_t>();
    if (is_bin_list(row_count, shape.get_stride())) {
      append_varint(row_count, output);
      reader.concatenate_bin_lists(output);
    } else if (row_count <= std::numeric_limits<uint32_t>::max()) {
      merge_packed_segments<uint32_t>(reader, shape.get_stride(), row_count, output);
    } else {
      merge_packed_segments<uint64_t>(reader, shape.get_stride(), row_count, output);
    }
  });
  reader.check_end();
}

void decode_histograms(std::span<const ByteView> inputs, HistogramView<uint32_t> sum) { decode_sum(inputs, sum); }

void decode_histograms(std::span<const ByteView> inputs, HistogramView<uint64_t> sum) { decode_sum(inputs, sum); }

void subtract_histogram(ByteView parent, HistogramView<const uint32_t> child, HistogramView<uint32_t> sibling) {
  decode_difference(parent, child, sibling);
}

void subtract_histogram(ByteView parent, HistogramView<const uint64_t> child, HistogramView<uint64_t> sibling) {
  decode_difference(parent, child, sibling);
}

size_t estimate_encoded_size(HistogramShape shape, uint64_t row_count) {
  // The size is concave in the row count of a class, so equal classes are the worst case.
  constexpr double kHeaderSize = 4;
  const double class_rows = static_cast<double>(row_count) / shape.class_count;
  const auto stride = static_cast<double>(shape.get_stride());
  // Poisson counts span about 7 standard deviations in a block. One block may hold a bin with most of the rows.
  const double bit_width = 1 + std::log2(1 + 7 * std::sqrt(class_rows / shape.bin_count));
  const double outlier_bits = std::min<double>(stride, kBlockValueCount) * std::log2(1 + class_rows);
  const double packed_size = (stride * bit_width + outlier_bits) / 8 + kStripeSize;
  const double segment_size = kHeaderSize + std::min(class_rows * sizeof(uint16_t), packed_size);
  return static_cast<size_t>(kHeaderSize + shape.class_count * segment_size);
}

}  // namespace exactsplit
