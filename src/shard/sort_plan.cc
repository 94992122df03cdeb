#include "shard/sort_plan.h"

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <cstring>
#include <utility>

#include "counting/bit_planes.h"
#include "input/stripe_map.h"

namespace exactsplit {
namespace {

static_assert(2 * kMaxStripeRows * SortPlan::kBatchSize <= UINT32_MAX);
static_assert(SortPlan::kGroupSize == kPlaneWordBits);

using BatchMask = std::array<uint64_t, SortPlan::kBatchSize / kPlaneWordBits>;

// Returns the bits of `mask` in `range`, from the first byte's lowest bit on.
Bytes copy_bits(std::span<const uint64_t> mask, Range range) {
  const size_t first_word = range.begin / kPlaneWordBits;
  std::vector<uint64_t> range_mask((range.end - 1) / kPlaneWordBits + 1 - first_word, UINT64_MAX);
  range_mask.front() &= UINT64_MAX << range.begin % kPlaneWordBits;
  range_mask.back() &= UINT64_MAX >> (kPlaneWordBits - 1 - (range.end - 1) % kPlaneWordBits);
  return compress_plane(mask.subspan(first_word, range_mask.size()), range_mask);
}

// Sets the bit in `mask` of each of `keys` that equals `key`. `has_key` has an element for each bit of `mask`, which is
// 0 beyond `keys`.
void find_key_rows(std::span<const uint8_t> keys, uint8_t key, std::span<uint8_t> has_key, std::span<uint64_t> mask) {
  std::ranges::transform(keys, has_key.begin(), [key](uint8_t other) { return other == key; });
  extract_plane(has_key, 0, mask);
}

// Writes the ascending indices of the set bits of `word`, and returns their number. It may overwrite 8 further bytes.
// A counting sort of the keys takes several times as long, because each increment waits for an earlier store.
size_t list_set_bits(uint64_t word, uint8_t* indices) {
  struct ByteBits {
    uint64_t indices;  // One in each byte.
    size_t count;
  };
  static constexpr auto kByteBits = [] {
    std::array<ByteBits, UINT8_MAX + 1> table{};
    for (uint32_t byte = 0; byte < table.size(); ++byte) {
      for (uint32_t rest = byte; rest != 0; rest &= rest - 1)
        table[byte].indices |= static_cast<uint64_t>(std::countr_zero(rest)) << CHAR_BIT * table[byte].count++;
    }
    return table;
  }();
  size_t count = 0;
  for (uint64_t first_index = 0; first_index < kPlaneWordBits; first_index += CHAR_BIT) {
    const ByteBits& bits = kByteBits[word >> first_index & UINT8_MAX];
    const uint64_t byte_indices = bits.indices + first_index * 0x0101010101010101;
    std::memcpy(indices + count, &byte_indices, sizeof(byte_indices));
    count += bits.count;
  }
  return count;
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
    find_key_rows(keys, key, has_key, key_mask);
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
  std::vector<BatchMask> key_masks(run_keys.size());
  for (size_t first = 0; first < keys.size(); first += kBatchSize) {
    first_moves.push_back(moves.size());
    const std::span<const uint8_t> batch = keys.subspan(first, std::min(kBatchSize, keys.size() - first));
    for (size_t index = 0; index < runs.size(); ++index) {
      std::array<uint8_t, kBatchSize> has_key{};
      find_key_rows(batch, run_keys[index], has_key, key_masks[index]);
    }
    std::array<uint8_t, kBatchSize + sizeof(uint64_t)> batch_lanes;
    for (size_t offset = 0; offset < batch.size();) {
      const size_t group_index = offset / kGroupSize;
      for (size_t run_index = 0; run_index < runs.size(); ++run_index) {
        const size_t count = list_set_bits(key_masks[run_index][group_index], &batch_lanes[offset]);
        for (size_t index = 0; index < count; index += kMoveSize)
          moves.push_back((runs[run_index].end + index) * kBatchSize + offset + index);
        runs[run_index].end += count;
        offset += count;
      }
    }
    std::copy_n(batch_lanes.begin(), batch.size(), &lanes[first]);
  }
  first_moves.push_back(moves.size());
  moves.shrink_to_fit();
}

size_t SortPlan::get_memory_size() const {
  return (row_selection ? row_selection->get_memory_size() : 0) + std::span(runs).size_bytes() +
         std::span(first_moves).size_bytes() + lanes.size() + std::span(moves).size_bytes();
}

}  // namespace exactsplit
