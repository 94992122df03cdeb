#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "counting/bit_planes.h"

// Routing on bit planes. A row's path through a tree has the bits of its root's index, and then a bit for each split,
// which is 1 if the row goes right. Bit i of all rows is plane i. All functions are thread-safe.
namespace exactsplit {

// The bins that go to the left child. Numeric splits have first_bin = 0, categorical ones first_bin = last_bin.
struct BinSplit {
  uint16_t first_bin = 0;
  uint16_t last_bin = 0;  // Inclusive, and below the missing bin.
  bool is_missing_left = false;

  [[nodiscard]] bool goes_right(uint16_t bin, uint16_t missing_bin) const {
    return (static_cast<uint16_t>(bin - first_bin) > last_bin - first_bin) & !(is_missing_left & (bin == missing_bin));
  }
  bool operator==(const BinSplit&) const = default;
};

// The first `length` bits of the paths of a node's rows.
struct NodePath {
  uint32_t code = 0;
  uint32_t length = 0;
};

// The paths of a shard's rows. The bits past a row's leaf, and those of a filtered row, have any value.
struct RowPaths {
  const uint64_t* filtered_rows = nullptr;  // With the padding.
  std::vector<const uint64_t*> planes;
};

// Sets the bits of the node's rows in `rows`, which has the words from `first_word`. Both are multiples of
// kChunkWordCount. A filtered row is in no node.
void add_node_rows(const RowPaths& paths, NodePath node, size_t first_word, std::span<uint64_t> rows);

// Sets the bit in `right_rows` of each of `rows` that `split` sends right. Both have kChunkWordCount words.
void add_right_rows(const BinChunk& bins, BinSplit split, uint16_t missing_bin, const uint64_t* rows,
                    uint64_t* right_rows);

}  // namespace exactsplit
