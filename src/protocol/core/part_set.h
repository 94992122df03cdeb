#pragma once

#include <algorithm>
#include <bit>
#include <climits>
#include <cstdint>
#include <utility>

#include "common/bytes.h"

namespace exactsplit {

// Some indices of the parts of one tile (TileLayout::part_count), as a bitmap. Not thread-safe.
class PartSet {
 public:
  PartSet() = default;
  explicit PartSet(Bytes bitmap) : bitmap_(std::move(bitmap)) {}

  [[nodiscard]] const Bytes& get_bitmap() const { return bitmap_; }
  [[nodiscard]] bool empty() const { return bitmap_.empty(); }

  [[nodiscard]] bool contains(size_t index) const {
    return index / CHAR_BIT < bitmap_.size() && (get_byte(index / CHAR_BIT) >> index % CHAR_BIT & 1U) != 0;
  }

  // Returns the number of indices below `end`.
  [[nodiscard]] size_t count_below(size_t end) const {
    size_t count = 0;
    for (size_t offset = 0; offset < bitmap_.size() && offset * CHAR_BIT < end; ++offset)
      count += std::popcount(get_byte(offset) & ((1U << std::min<size_t>(CHAR_BIT, end - offset * CHAR_BIT)) - 1));
    return count;
  }

  void insert(size_t index) { set_bits(index / CHAR_BIT, 1U << index % CHAR_BIT); }

  void insert(const PartSet& other) {
    for (size_t offset = 0; offset < other.bitmap_.size(); ++offset) set_bits(offset, other.get_byte(offset));
  }

 private:
  [[nodiscard]] uint32_t get_byte(size_t offset) const { return static_cast<uint8_t>(bitmap_[offset]); }

  void set_bits(size_t offset, uint32_t bits) {
    if (offset >= bitmap_.size()) bitmap_.resize(offset + 1);
    bitmap_[offset] = static_cast<char>(get_byte(offset) | bits);
  }

  Bytes bitmap_;
};

}  // namespace exactsplit
