#include "shard/row_order.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>
#include <variant>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr size_t kKeyCount = 256;

size_t count_windows(size_t row_count) {
  return (row_count + RowOrder::kWindowRowCount - 1) / RowOrder::kWindowRowCount;
}

// Sets output[i] to values[offsets[i] - first_offset]. Loads and stores limit it, so each moves four elements.
void gather_bins(const uint16_t* values, size_t first_offset, std::span<const uint16_t> offsets, uint16_t* output) {
  const auto load_value = [=](uint64_t offset) { return uint64_t{values[(offset & UINT16_MAX) - first_offset]}; };
  size_t index = 0;
  for (; index + 4 <= offsets.size(); index += 4) {
    uint64_t word = 0;
    std::memcpy(&word, &offsets[index], sizeof(word));
    word =
        load_value(word) | load_value(word >> 16) << 16 | load_value(word >> 32) << 32 | load_value(word >> 48) << 48;
    std::memcpy(output + index, &word, sizeof(word));
  }
  for (; index < offsets.size(); ++index) output[index] = load_value(offsets[index]);
}

}  // namespace

RowOrder::RowOrder(std::span<const uint8_t> keys)
    : digest_(compute_checksum({reinterpret_cast<const char*>(keys.data()), keys.size()}) | 1), offsets_(keys.size()) {
  std::vector<std::array<uint32_t, kKeyCount>> positions(count_windows(keys.size()));
  for (size_t row = 0; row < keys.size(); ++row) ++positions[row / kWindowRowCount][keys[row]];
  uint32_t position = 0;
  for (size_t key = 0; key < kKeyCount; ++key) {
    for (size_t window = 0; window < positions.size(); ++window) {
      const uint32_t count = std::exchange(positions[window][key], position);
      if (count > 0)
        runs_.push_back(
            {{position, position + count}, static_cast<uint32_t>(window * kWindowRowCount), static_cast<uint8_t>(key)});
      position += count;
    }
  }
  for (size_t row = 0; row < keys.size(); ++row)
    offsets_[positions[row / kWindowRowCount][keys[row]]++] = row % kWindowRowCount;
}

size_t RowOrder::get_memory_size() const { return std::span(offsets_).size_bytes() + std::span(runs_).size_bytes(); }

void RowOrder::copy_keys(std::span<uint8_t> keys) const {
  for (const Run run : runs_) {
    for (const uint16_t offset : get_offsets(run)) keys[run.first_window_row + offset] = run.key;
  }
}

RangeSet RowOrder::find_positions(Range rows) const {
  RangeSet positions;
  for (const Run& run : runs_) {
    const std::span<const uint16_t> offsets = get_offsets(run);
    const auto find_position = [&](uint64_t row) -> uint64_t {
      const auto get_row = [&](uint16_t offset) { return uint64_t{run.first_window_row} + offset; };
      return run.positions.begin + (std::ranges::lower_bound(offsets, row, {}, get_row) - offsets.begin());
    };
    if (const Range range{find_position(rows.begin), find_position(rows.end)}; !range.empty()) positions.insert(range);
  }
  return positions;
}

BinSorter::BinSorter(const RowOrder& order, const RowSelection* selection, size_t first_position,
                     std::span<uint16_t> scratch)
    : cursors_(count_windows(order.get_row_count())) {
  uint16_t* const selected_offsets = scratch.data() + order.get_row_count();
  size_t count = 0;
  for (const RowOrder::Run& run : order.get_runs()) {
    std::span<const uint16_t> offsets = order.get_offsets(run);
    if (selection != nullptr)
      offsets = selection->select_values(first_position + run.positions.begin, offsets, selected_offsets + count);
    cursors_[run.first_window_row / RowOrder::kWindowRowCount].push_back({offsets, scratch.data() + count});
    count += offsets.size();
  }
  bins_ = scratch.first(count);
  is_sparse_ = count < order.get_row_count() / 2;
}

template <typename Visitor>
void BinSorter::visit_runs(Range rows, Visitor visit) {
  const size_t last_offset = (rows.end - 1) % RowOrder::kWindowRowCount;
  for (Cursor& cursor : cursors_[rows.begin / RowOrder::kWindowRowCount]) {
    // A linear search reads only cache lines that the visitor needs.
    constexpr size_t kStride = 32;
    size_t count = 0;
    while (count + kStride <= cursor.offsets.size() && cursor.offsets[count + kStride - 1] <= last_offset)
      count += kStride;
    count += std::ranges::count_if(cursor.offsets.subspan(count, std::min(kStride, cursor.offsets.size() - count)),
                                   [=](uint16_t offset) { return offset <= last_offset; });
    visit(cursor.offsets.first(count), cursor.output);
    cursor = {cursor.offsets.subspan(count), cursor.output + count};
  }
}

void BinSorter::add_bins(size_t first_row, std::span<const uint16_t> bins) {
  visit_runs({first_row, first_row + bins.size()}, [&](std::span<const uint16_t> offsets, uint16_t* output) {
    gather_bins(bins.data(), first_row % RowOrder::kWindowRowCount, offsets, output);
  });
}

void BinSorter::add_numbers(size_t first_row, NumericBatch batch, const NumericBinner& binner) {
  const auto add_values = [&]<typename Value>(std::span<const Value> values) {
    if (!is_sparse_) {
      alignas(64) std::array<uint16_t, kMaxBatchRows> bins;
      binner.bin_values(values, bins);
      return add_bins(first_row, {bins.data(), values.size()});
    }
    visit_runs({first_row, first_row + values.size()}, [&](std::span<const uint16_t> offsets, uint16_t* output) {
      alignas(64) std::array<Value, kMaxBatchRows> selected_values;
      std::ranges::transform(offsets, selected_values.begin(),
                             [&](uint16_t offset) { return values[offset - first_row % RowOrder::kWindowRowCount]; });
      binner.bin_values(std::span<const Value>(selected_values.data(), offsets.size()), {output, offsets.size()});
    });
  };
  std::visit(add_values, batch);
}

}  // namespace exactsplit
