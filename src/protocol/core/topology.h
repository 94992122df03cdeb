#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/range_set.h"

namespace exactsplit {

// A member's position in the grid. It stays the same while other members come and go.
using Slot = uint32_t;

// One member's edges in a tree.
struct TreeLinks {
  std::optional<Slot> parent;
  std::vector<Slot> children;
};

// Returns the grid's smallest side length that needs no more dimensions than `radix` does.
uint32_t compute_side_length(uint32_t radix, size_t slot_count);

// Arranges slots in a grid with at most `radix` slots in each dimension, and derives the reduction tree of each tile
// owner and the decision tree. Immutable.
class Topology {
 public:
  // `is_occupied` has one element for each slot, and at least one is true. `radix` is at least 2. The `slow_members`
  // own no tile, and merge only in a block of the grid that has no other member. They must not be all members.
  // Unless `row_length` is 0, the first dimension has that many slots.
  Topology(std::vector<bool> is_occupied, uint32_t radix, RangeSet slow_members = {}, uint32_t row_length = 0);

  // Returns the occupied slots in increasing order. A member's index in it is its rank.
  [[nodiscard]] const std::vector<Slot>& get_members() const { return members_; }
  [[nodiscard]] const RangeSet& get_member_set() const { return member_set_; }

  // Returns the members whose slots differ from `slot` only in the first dimension, including `slot`.
  [[nodiscard]] std::vector<Slot> list_grid_row(Slot slot) const;

  // Returns the owner of a tile group. It changes only if that member leaves or is slow, or a vacant slot is filled.
  [[nodiscard]] Slot find_owner(uint32_t group_index) const;

  // Returns the edges of `slot` in the reduction tree whose root is `owner`.
  [[nodiscard]] TreeLinks compute_reduction_links(Slot slot, Slot owner) const;

  // Returns the edges of `slot` in the decision tree, whose root is the first member.
  [[nodiscard]] const TreeLinks& get_decision_links(Slot slot) const { return decision_links_[slot]; }
  [[nodiscard]] bool is_in_decision_subtree(Slot slot, Slot subtree_root) const;

 private:
  // Returns the member that holds the sum of the block of block_sizes_[stage] slots that begins at `block_begin`.
  [[nodiscard]] std::optional<Slot> find_merger(size_t stage, Slot block_begin, Slot owner) const;
  [[nodiscard]] std::vector<Slot> list_contributors(size_t stage, Slot block_begin, Slot owner) const;
  [[nodiscard]] bool can_merge(Slot slot) const;
  void build_decision_tree();

  std::vector<bool> is_occupied_;
  std::vector<Slot> members_;
  RangeSet member_set_;
  RangeSet slow_members_;
  std::vector<uint32_t> block_sizes_;  // 1, l, l r, l r^2, ..., up to the first that holds all slots.
  std::vector<TreeLinks> decision_links_;
};

}  // namespace exactsplit
