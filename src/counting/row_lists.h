#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/range_set.h"
#include "counting/index_lists.h"
#include "counting/row_order.h"
#include "counting/row_partition.h"

namespace exactsplit {

// The positions of each (class, node) pair for a batch of nodes. Build it once and count every feature with it.
// "List order" is by class, then by index in `node_ids`, then by position. Refers to none of its arguments. Const
// methods are thread-safe.
class RowLists {
 public:
  struct Deferred {};

  // `node_ids` are distinct leaves of `partition`.
  RowLists(const RowOrder& order, const RowPartition& partition, std::span<const uint32_t> node_ids);
  // Leaves it to the caller to call build_class once for each class, with the same arguments.
  RowLists(Deferred /*unused*/, const RowOrder& order, const RowPartition& partition,
           std::span<const uint32_t> node_ids);
  // Calls for different classes may be concurrent.
  void build_class(uint32_t class_index, const RowOrder& order, const RowPartition& partition,
                   std::span<const uint32_t> node_ids);

  [[nodiscard]] size_t get_position_count() const { return class_ranges_.back().end; }
  [[nodiscard]] size_t get_node_count() const { return node_count_; }
  [[nodiscard]] uint32_t get_class_count() const { return class_ranges_.size(); }
  // Returns whether one node holds all positions. List order is then position order.
  [[nodiscard]] bool is_whole_shard() const { return class_lists_.empty(); }
  // Returns the part of the list order that a class occupies.
  [[nodiscard]] Range get_class_range(uint32_t class_index) const { return class_ranges_[class_index]; }
  // Returns the positions of a class, as one list for each node. Requires !is_whole_shard().
  [[nodiscard]] const IndexLists& get_class_lists(uint32_t class_index) const { return class_lists_[class_index]; }
  // Returns the shard's input row of each listed position, in list order.
  [[nodiscard]] std::vector<uint32_t> list_input_rows(const RowOrder& order) const;
  // Returns an estimate, which is also valid before the classes are built.
  [[nodiscard]] size_t get_memory_size() const;

 private:
  size_t node_count_;
  size_t shard_position_count_;
  std::vector<Range> class_ranges_;
  std::vector<IndexLists> class_lists_;
};

}  // namespace exactsplit
