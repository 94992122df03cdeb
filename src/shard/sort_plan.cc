#include "shard/sort_plan.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "counting/bit_planes.h"
#include "input/stripe_map.h"

namespace exactsplit {
namespace {

static_assert(2 * kMaxStripeRows * SortPlan::kBatchSize <= UINT32_MAX);

// Returns the bits of `mask` in `range`, from the first byte's lowest bit on.
Bytes copy_bits(std::span<const uint64_t> mask, Range range) {
  const size_t first_word = range.begin / kPlaneWordBits;
  std::vector<uint64_t> range_mask((range.end - 1) / kPlaneWordBits + 1 - first_word, UINT64_MAX);
  range_mask.front() &= UINT64_MAX << range.begin % kPlaneWordBits;
  range_mask.back() &= UINT64_MAX >> (kPlaneWordBits - 1 - (range.end - 1) % kPlaneWordBits);
  return compress_plane(mask.subspan(first_word, range_mask.size()), range_mask);
}

// Returns the rows whose positions `selection` has.
RowSelection select_rows(const RowOrder& order, const RowSelection& selection, size_t first_position) {
  const std::span<const uint8_t> keys = order.get_keys();
  std::vector<uint64_t> row_mask(count_plane_words(keys.size()));
  std::vector<uint64_t> key_mask(row_mask.size());
  std::vector<uint8_t> has_key(row_mask.size() * kPlaneWordBits);
  for (size_t key = 0; key <= UINT8_MAX; ++key) {
    const Range positions = order.get_key_positions(key);
    if (positions.empty()) continue;
    std::ranges::transform(keys, has_key.begin(),
                           [key = static_cast<uint8_t>(key)](uint8_t other) { return other == key; });
    extract_plane(has_key, 0, key_mask);
    expand_plane(copy_bits(selection.get_mask(), {first_position + positions.begin, first_position + positions.end}),
                 key_mask, row_mask);
  }
  return {std::move(row_mask), keys.size()};
}

std::vector<uint8_t> select_keys(std::span<const uint8_t> keys, const RowSelection& rows) {
  std::vector<uint8_t> selected_keys(rows.get_selected_count());
  uint8_t* next_key = selected_keys.data();
  for (size_t first_row = 0; uint64_t word : rows.get_mask()) {
    for (; word != 0; word &= word - 1) *next_key++ = keys[first_row + std::countr_zero(word)];
    first_row += kPlaneWordBits;
  }
  return selected_keys;
}

}  // namespace

SortPlan::SortPlan(const RowOrder& order, const RowSelection* position_selection, size_t first_position) {
  std::array<uint32_t, UINT8_MAX + 1> key_counts;
  for (size_t key = 0; key <= UINT8_MAX; ++key) key_counts[key] = order.get_key_positions(key).size();
  std::vector<uint8_t> selected_keys;
  if (position_selection != nullptr) {
    row_selection = select_rows(order, *position_selection, first_position);
    selected_keys = select_keys(order.get_keys(), *row_selection);
    key_counts = {};
    for (const uint8_t key : selected_keys) ++key_counts[key];
  }
  const std::span<const uint8_t> keys = row_selection ? selected_keys : order.get_keys();

  std::vector<uint8_t> run_keys;
  for (size_t key = 0, begin = 0; key <= UINT8_MAX; ++key) {
    if (key_counts[key] == 0) continue;
    run_keys.push_back(key);
    runs.push_back({begin, begin});
    begin += key_counts[key] + kMoveSize;
  }
  lanes.resize((keys.size() + kBatchSize - 1) / kBatchSize * kBatchSize);
  for (size_t first = 0; first < keys.size(); first += kGroupSize) {
    if (first % kBatchSize == 0) first_moves.push_back(moves.size());
    const std::span<const uint8_t> group = keys.subspan(first, std::min(kGroupSize, keys.size() - first));
    std::array<uint8_t, UINT8_MAX + 1> offsets{};  // By key. They are counts at first.
    for (const uint8_t key : group) ++offsets[key];
    for (size_t run_index = 0, offset = 0; run_index < run_keys.size(); ++run_index) {
      const size_t count = std::exchange(offsets[run_keys[run_index]], offset);
      for (size_t index = 0; index < count; index += kMoveSize)
        moves.push_back((runs[run_index].end + index) * kBatchSize + first % kBatchSize + offset + index);
      runs[run_index].end += count;
      offset += count;
    }
    uint8_t* const group_lanes = &lanes[first];
    for (size_t lane = 0; lane < group.size(); ++lane) group_lanes[offsets[group[lane]]++] = lane;
  }
  first_moves.push_back(moves.size());
  moves.shrink_to_fit();
}

size_t SortPlan::get_memory_size() const {
  return (row_selection ? row_selection->get_memory_size() : 0) + std::span(runs).size_bytes() +
         std::span(first_moves).size_bytes() + lanes.size() + std::span(moves).size_bytes();
}

}  // namespace exactsplit
