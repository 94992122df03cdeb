#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace exactsplit {

// The bins that go to the left child. Numeric splits have first_bin = 0, categorical ones first_bin = last_bin.
struct BinSplit {
  uint16_t first_bin = 0;
  uint16_t last_bin = 0;  // Inclusive, and below the missing bin.
  bool is_missing_left = false;

  bool operator==(const BinSplit&) const = default;
};

struct RoutingRule {
  uint32_t node_index = 0;
  uint32_t left_index = 0;  // The right child follows it.
  BinSplit bins;
};

// Moves rows from nodes to their children, for all the nodes of one level that split on one column. Immutable.
class ColumnRouter {
 public:
  // `rules` is not empty, and none of their nodes is the child of another.
  ColumnRouter(std::vector<RoutingRule> rules, uint32_t bin_count);

  // Updates row_nodes[i], the node index of the row that has bins[i].
  void route_rows(std::span<const uint16_t> bins, uint32_t* row_nodes) const;

 private:
  std::vector<RoutingRule> rules_;  // By node_index.
  uint16_t missing_bin_;
  // With many rules: by node index from that of the first rule, the index in rules_ plus 1, or 0.
  std::vector<uint32_t> rule_numbers_;
};

}  // namespace exactsplit
