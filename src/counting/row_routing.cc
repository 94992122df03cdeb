#include "counting/row_routing.h"

#include <algorithm>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/row_routing.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

HWY_INLINE uint32_t find_child(const RoutingRule& rule, uint32_t missing_bin, uint32_t bin) {
  const uint32_t left_missing_bin = rule.bins.is_missing_left ? missing_bin : rule.bins.first_bin;
  const uint32_t is_outside =
      bin - rule.bins.first_bin > static_cast<uint32_t>(rule.bins.last_bin - rule.bins.first_bin);
  return rule.left_index + (is_outside & static_cast<uint32_t>(bin != left_missing_bin));
}

// The compiler vectorizes the inner loop for each target.
void compare_nodes(std::span<const RoutingRule> rules, uint32_t missing_bin, std::span<const uint16_t> bins,
                   uint32_t* HWY_RESTRICT row_nodes) {
  for (const RoutingRule rule : rules) {
    for (size_t row = 0; row < bins.size(); ++row) {
      const uint32_t child_index = find_child(rule, missing_bin, bins[row]);
      row_nodes[row] = row_nodes[row] == rule.node_index ? child_index : row_nodes[row];
    }
  }
}

void look_up_nodes(std::span<const RoutingRule> rules, std::span<const uint32_t> rule_numbers, uint32_t missing_bin,
                   std::span<const uint16_t> bins, uint32_t* HWY_RESTRICT row_nodes) {
  const uint32_t first_index = rules.front().node_index;
  for (size_t row = 0; row < bins.size(); ++row) {
    const uint32_t number = rule_numbers[std::min<size_t>(row_nodes[row] - first_index, rule_numbers.size() - 1)];
    if (number != 0) row_nodes[row] = find_child(rules[number - 1], missing_bin, bins[row]);
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(compare_nodes);
HWY_EXPORT(look_up_nodes);

ColumnRouter::ColumnRouter(std::vector<RoutingRule> rules, uint32_t bin_count)
    : rules_(std::move(rules)), missing_bin_(bin_count - 1) {
  constexpr size_t kMaxComparedRuleCount = 8;
  if (rules_.size() <= kMaxComparedRuleCount) return;
  std::ranges::sort(rules_, {}, &RoutingRule::node_index);
  const uint32_t first_index = rules_.front().node_index;
  rule_numbers_.resize(rules_.back().node_index - first_index + 2);  // The last element is for all other nodes.
  for (size_t index = 0; index < rules_.size(); ++index)
    rule_numbers_[rules_[index].node_index - first_index] = index + 1;
}

void ColumnRouter::route_rows(std::span<const uint16_t> bins, uint32_t* row_nodes) const {
  if (rule_numbers_.empty()) return HWY_DYNAMIC_DISPATCH(compare_nodes)(rules_, missing_bin_, bins, row_nodes);
  HWY_DYNAMIC_DISPATCH(look_up_nodes)(rules_, rule_numbers_, missing_bin_, bins, row_nodes);
}

}  // namespace exactsplit
#endif
