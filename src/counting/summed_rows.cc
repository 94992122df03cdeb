#include "counting/summed_rows.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <utility>

#include "common/error.h"
#include "counting/pending_prefetch.h"

namespace exactsplit {
namespace {

template <typename Value>
std::span<const Value> read_values(ByteReader& reader, size_t count) {
  return {reinterpret_cast<const Value*>(reader.read_raw(count * sizeof(Value)).data()), count};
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

size_t RowAmounts::find_nonzero_index(size_t row) const {
  return std::ranges::lower_bound(nonzero_rows, row) - nonzero_rows.begin();
}

// The header's 16 bytes put the string on the heap, where the arrays that follow are aligned.
Bytes encode_row_amounts(const RowAmounts& amounts) {
  const std::array<uint64_t, 2> header = {amounts.amounts.size(), amounts.weights.size()};
  const std::array<std::span<const std::byte>, 4> parts = {
      std::as_bytes(std::span(header)), std::as_bytes(amounts.amounts), std::as_bytes(amounts.nonzero_rows),
      std::as_bytes(amounts.weights)};
  Bytes encoded;
  encoded.reserve(parts[0].size() + parts[1].size() + parts[2].size() + parts[3].size());
  for (const auto part : parts) encoded.append(reinterpret_cast<const char*>(part.data()), part.size());
  return encoded;
}

RowAmounts decode_row_amounts(std::shared_ptr<const Bytes> encoded, size_t row_count) {
  ByteReader reader(*encoded);
  const auto nonzero_count = reader.read_fixed<uint64_t>();
  const auto weight_count = reader.read_fixed<uint64_t>();
  if (nonzero_count > row_count || (weight_count != 0 && weight_count != row_count)) {
    throw_internal("cannot decode amounts: nonzero_count={} and weight_count={} do not suit row_count={}",
                   nonzero_count, weight_count, row_count);
  }
  const std::span<const int64_t> amounts = read_values<int64_t>(reader, nonzero_count);
  return {read_values<uint32_t>(reader, nonzero_count), amounts, read_values<uint32_t>(reader, weight_count),
          std::move(encoded)};
}

SummedRows::SummedRows(const RowSegments& segments, const RowAmounts& amounts)
    : segment_offsets_(1), amount_offsets_(1) {
  const bool has_weights = !amounts.weights.empty();
  for (const RowSegments::Segment& segment : segments.get_segments()) {
    const bool has_amounts = get_class_label(get_segment_count()) == kPositiveLabel;
    amount_offsets_.push_back(amount_offsets_.back() + (has_amounts ? segment.row_count : 0));
    segment_offsets_.push_back(segment_offsets_.back() + (has_amounts || has_weights ? segment.row_count : 0));
  }
  const bool has_gaps = segment_offsets_.back() < segments.get_selection().get_selected_count();
  positions_.reserve(has_gaps ? segment_offsets_.back() : 0);
  list_indices_.reserve(segment_offsets_.back());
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
      if (has_gaps) positions_.push_back(position);
      list_indices_.push_back(segment_offsets_[segment] + index);
      if (has_weights) weights_[list_indices_.back()] = amounts.weights[first_row + bit_index];
      if (!is_nonzero) continue;
      amounts_[amount_offsets_[segment] + index] =
          amounts.amounts[first_nonzero_index + std::popcount(nonzero_bits & lower_bits)];
    }
    first_position += std::popcount(selected_bits);
  }
  magnitudes_.resize(get_segment_count());
  for (size_t segment = 0; has_weights && segment < get_segment_count(); ++segment) {
    double magnitude = 0;
    for (size_t index = 0; index < row_counts[segment]; ++index) {
      const int64_t weight = weights_[segment_offsets_[segment] + index];
      const int64_t amount =
          get_class_label(segment) == kPositiveLabel ? amounts_[amount_offsets_[segment] + index] : 1;
      magnitude += static_cast<double>(weight) * static_cast<double>(weight * std::abs(amount));
    }
    magnitudes_[segment] = magnitude;
  }
  if (get_row_count() != segment_offsets_.back())
    throw_internal("cannot sum rows: {} have an amount or weight, expected {}", get_row_count(),
                   segment_offsets_.back());
}

size_t SummedRows::get_memory_size() const {
  return std::span(positions_).size_bytes() + std::span(list_indices_).size_bytes() +
         4 * std::span(segment_offsets_).size_bytes() + std::span(weights_).size_bytes() +
         std::span(amounts_).size_bytes();
}

size_t SummedRows::copy_bins(std::span<const uint16_t> bins, size_t first_position, size_t first_index,
                             uint16_t* listed_bins) const {
  const std::span<const uint32_t> list_indices = std::span(list_indices_).subspan(first_index);
  if (positions_.empty()) {
    const size_t count = std::min(bins.size(), list_indices.size());
    constexpr size_t kGroupSize = kCacheLineSize / sizeof(uint32_t);
    size_t index = 0;
    for (; index + kGroupSize <= count; index += kGroupSize) {
      hwy::Prefetch(list_indices.data() + std::min(index + kChunkRowCount, list_indices.size()));
#pragma GCC unroll 16
      for (size_t lane = index; lane < index + kGroupSize; ++lane) listed_bins[list_indices[lane]] = bins[lane];
    }
    for (; index < count; ++index) listed_bins[list_indices[index]] = bins[index];
    return count;
  }
  const std::span<const uint32_t> positions = std::span(positions_).subspan(first_index);
  size_t index = 0;
  for (; index < positions.size() && positions[index] < first_position + bins.size(); ++index)
    listed_bins[list_indices[index]] = bins[positions[index] - first_position];
  return index;
}

RowList SummedRows::get_segment(size_t segment, std::span<const uint16_t> bins) const {
  const size_t offset = segment_offsets_[segment];
  const size_t row_count = segment_offsets_[segment + 1] - offset;
  return {
      bins.subspan(offset, row_count),
      weights_.empty() ? std::span(weights_) : std::span(weights_).subspan(offset, row_count),
      std::span(amounts_).subspan(amount_offsets_[segment], amount_offsets_[segment + 1] - amount_offsets_[segment]),
      magnitudes_[segment]};
}

}  // namespace exactsplit
