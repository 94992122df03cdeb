#include "shard/sort_plan.h"

#include <algorithm>
#include <array>
#include <utility>

#include "input/stripe_map.h"

namespace exactsplit {
namespace {

static_assert(2 * kMaxStripeRows * SortPlan::kBatchSize <= UINT32_MAX);

// Writes the keys of the selected rows to `keys`, and returns those rows.
RowSelection select_rows(const RowOrder& order, const RowSelection& selection, size_t first_position,
                         std::vector<uint8_t>& keys) {
  const std::span<const uint8_t> all_keys = order.get_keys();
  std::vector<uint64_t> row_mask((all_keys.size() + 63) / 64);
  keys.resize(all_keys.size());
  uint8_t* next_key = keys.data();
  uint64_t word = 0;
  order.visit_rows([&, mask = selection.get_mask(), words = row_mask.data()](size_t row, size_t position) {
    position += first_position;
    const uint64_t bit = mask[position / 64] >> position % 64 & 1;
    word = (row % 64 == 0 ? 0 : word) | bit << row % 64;
    words[row / 64] = word;
    *next_key = all_keys[row];
    next_key += bit;
  });
  keys.resize(next_key - keys.data());
  return {std::move(row_mask), all_keys.size()};
}

}  // namespace

SortPlan::SortPlan(const RowOrder& order, const RowSelection* position_selection, size_t first_position) {
  std::vector<uint8_t> selected_keys;
  if (position_selection != nullptr)
    row_selection = select_rows(order, *position_selection, first_position, selected_keys);
  const std::span<const uint8_t> keys = row_selection ? selected_keys : order.get_keys();

  std::array<uint32_t, UINT8_MAX + 1> key_counts{};
  for (const uint8_t key : keys) ++key_counts[key];
  std::vector<uint8_t> run_keys;
  for (size_t key = 0, begin = 0; key < key_counts.size(); ++key) {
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
