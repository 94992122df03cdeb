#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "shard/bin_source.h"
#include "shard/tree_paths.h"

namespace exactsplit {

using BitPlane = std::vector<uint64_t>;

// Applies splits of one depth to the rows of a shard. Few nodes cost a few vector instructions each for 256 rows, and
// many cost a lookup for each row. Thread-safe.
class LevelSplitter {
 public:
  // With more nodes in one call, the splitter first decodes the node of each row, into 4 bytes.
  static constexpr size_t kMaxMaskedNodeCount = 32;

  struct SplitRows {
    BitPlane rows;
    BitPlane right_rows;
  };

  // `source` and `tree` must outlive the splitter, as must the planes of `paths` above `depth`.
  LevelSplitter(const BinSource& source, RowRange shard, const TreePaths& tree, RowPaths paths, uint32_t depth);

  // Returns the rows of the nodes, which have the splitter's depth.
  [[nodiscard]] BitPlane find_rows(std::span<const uint32_t> node_indices) const;

  // The same, and those that go right. All of the nodes split on one column. Throws as BinSource::read_bins does.
  [[nodiscard]] SplitRows split_rows(std::span<const uint32_t> node_indices) const;

 private:
  [[nodiscard]] const uint32_t* get_row_nodes() const;
  // Returns, by node index, the position in `node_indices` plus 1, or 0.
  [[nodiscard]] std::vector<uint32_t> list_node_numbers(std::span<const uint32_t> node_indices) const;

  const BinSource& source_;
  RowRange shard_;
  const TreePaths& tree_;
  RowPaths paths_;
  uint32_t depth_;
  size_t word_count_;
  mutable std::mutex row_nodes_mutex_;
  mutable Buffer row_nodes_;
};

}  // namespace exactsplit
