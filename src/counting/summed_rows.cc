#include "counting/summed_rows.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <utility>

#include "common/error.h"

namespace exactsplit {
namespace {

template <typename Value>
void write_values(const std::vector<Value>& values, ByteWriter& writer) {
  writer.write_string({reinterpret_cast<const char*>(values.data()), std::span(values).size_bytes()});
}

template <typename Value>
std::vector<Value> read_values(ByteReader& reader) {
  const ByteView bytes = reader.read_string();
  std::vector<Value> values(bytes.size() / sizeof(Value));
  bytes.copy(reinterpret_cast<char*>(values.data()), std::span(values).size_bytes());
  return values;
}

// Finds the segments of ascending positions.
class SegmentFinder {
 public:
  explicit SegmentFinder(const RowSegments& segments)
      : segments_(segments), listed_rows_(segments.get_listed_rows()), table_segments_(segments.get_table_count()) {
    uint32_t listed_count = 0;
    for (const auto [row_count, table_index] : segments.get_segments()) {
      table_segments_[table_index] = list_ends_.size();
      list_ends_.push_back(listed_count += table_index == 0 ? row_count : 0);
    }
  }

  uint32_t find_segment(size_t position) {
    if (position >= end_position_) {
      first_position_ = position;
      end_position_ = std::min(position + table_indices_.size(), segments_.get_selection().get_selected_count());
      segments_.read_table_indices(position, std::span(table_indices_).first(end_position_ - position));
    }
    if (const uint16_t table_index = table_indices_[position - first_position_]; table_index != 0)
      return table_segments_[table_index];
    while (listed_rows_.front().position < position) listed_rows_ = listed_rows_.subspan(1);
    return std::ranges::upper_bound(list_ends_, listed_rows_.front().list_index) - list_ends_.begin();
  }

 private:
  const RowSegments& segments_;
  std::span<const RowSegments::ListedRow> listed_rows_;  // Those that have not been passed.
  std::vector<uint32_t> table_segments_;                 // By table index.
  std::vector<uint32_t> list_ends_;                      // By segment.
  std::array<uint16_t, kChunkRowCount> table_indices_{};
  size_t first_position_ = 0;
  size_t end_position_ = 0;
};

}  // namespace

size_t RowAmounts::get_memory_size() const {
  return (nonzero_rows.capacity() + weights.capacity()) * sizeof(uint32_t) + amounts.capacity() * sizeof(int64_t);
}

size_t RowAmounts::find_nonzero_index(size_t row) const {
  return std::ranges::lower_bound(nonzero_rows, row) - nonzero_rows.begin();
}

Bytes encode_row_amounts(const RowAmounts& amounts) {
  ByteWriter writer;
  write_values(amounts.nonzero_rows, writer);
  write_values(amounts.amounts, writer);
  write_values(amounts.weights, writer);
  return writer.take_bytes();
}

RowAmounts decode_row_amounts(ByteView encoded, size_t row_count) {
  ByteReader reader(encoded);
  RowAmounts result{read_values<uint32_t>(reader), read_values<int64_t>(reader), read_values<uint32_t>(reader)};
  const std::vector<uint32_t>& rows = result.nonzero_rows;
  if (rows.size() != result.amounts.size() || result.find_nonzero_index(row_count) != rows.size() ||
      std::ranges::adjacent_find(rows, std::greater_equal()) != rows.end() ||
      (!result.weights.empty() && result.weights.size() != row_count)) {
    throw_internal("cannot decode amounts: {} indices, {} amounts and {} weights do not describe row_count={}",
                   rows.size(), result.amounts.size(), result.weights.size(), row_count);
  }
  return result;
}

SummedRows::SummedRows(const RowSegments& segments, const RowAmounts& amounts)
    : segment_offsets_(1), amount_offsets_(1) {
  const bool has_weights = !amounts.weights.empty();
  for (const RowSegments::Segment& segment : segments.get_segments()) {
    const bool has_amounts = get_class_label(get_segment_count()) == kPositiveLabel;
    amount_offsets_.push_back(amount_offsets_.back() + (has_amounts ? segment.row_count : 0));
    segment_offsets_.push_back(segment_offsets_.back() + (has_amounts || has_weights ? segment.row_count : 0));
  }
  rows_.reserve(segment_offsets_.back());
  weights_.resize(has_weights ? segment_offsets_.back() : 0);
  amounts_.resize(amount_offsets_.back());

  SegmentFinder finder(segments);
  std::vector<uint32_t> row_counts(get_segment_count());
  size_t nonzero_index = 0;
  uint32_t first_position = 0;
  const std::span<const uint64_t> mask = segments.get_selection().get_mask();
  for (size_t first_row = 0; first_row < 64 * mask.size(); first_row += 64) {
    const size_t first_nonzero_index = nonzero_index;
    uint64_t nonzero_bits = 0;
    for (; nonzero_index < amounts.amounts.size() && amounts.nonzero_rows[nonzero_index] < first_row + 64;
         ++nonzero_index)
      nonzero_bits |= uint64_t{1} << (amounts.nonzero_rows[nonzero_index] - first_row);
    const uint64_t selected_bits = mask[first_row / 64];
    for (uint64_t bits = has_weights ? selected_bits : selected_bits & nonzero_bits; bits != 0; bits &= bits - 1) {
      const int bit_index = std::countr_zero(bits);
      const uint64_t lower_bits = (uint64_t{1} << bit_index) - 1;
      const uint32_t position = first_position + std::popcount(selected_bits & lower_bits);
      const uint32_t segment = finder.find_segment(position);
      const bool is_nonzero = (nonzero_bits >> bit_index & 1) != 0;
      if (is_nonzero != (get_class_label(segment) == kPositiveLabel))
        throw_internal("cannot sum row_offset={}: its amount contradicts its class", first_row + bit_index);
      const uint32_t index = row_counts[segment]++;
      rows_.push_back({position, segment_offsets_[segment] + index});
      if (has_weights) weights_[rows_.back().list_index] = amounts.weights[first_row + bit_index];
      if (!is_nonzero) continue;
      amounts_[amount_offsets_[segment] + index] =
          amounts.amounts[first_nonzero_index + std::popcount(nonzero_bits & lower_bits)];
    }
    first_position += std::popcount(selected_bits);
  }
  if (rows_.size() != segment_offsets_.back())
    throw_internal("cannot sum rows: {} have an amount or weight, expected {}", rows_.size(), segment_offsets_.back());
}

size_t SummedRows::get_memory_size() const {
  return std::span(rows_).size_bytes() + 2 * std::span(segment_offsets_).size_bytes() +
         std::span(weights_).size_bytes() + std::span(amounts_).size_bytes();
}

RowList SummedRows::get_segment(size_t segment, std::span<const uint16_t> bins) const {
  const size_t offset = segment_offsets_[segment];
  const size_t row_count = segment_offsets_[segment + 1] - offset;
  return {
      bins.subspan(offset, row_count),
      weights_.empty() ? std::span(weights_) : std::span(weights_).subspan(offset, row_count),
      std::span(amounts_).subspan(amount_offsets_[segment], amount_offsets_[segment + 1] - amount_offsets_[segment])};
}

}  // namespace exactsplit
