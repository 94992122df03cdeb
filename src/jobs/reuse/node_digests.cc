#include "jobs/reuse/node_digests.h"

namespace exactsplit {
namespace {

RangeSet list_left_bins(const NodeSplit& split) {
  RangeSet bins({split.bins.first_bin, split.bins.last_bin + uint64_t{1}});
  if (split.bins.is_missing_left) bins.insert(split.column->get_missing_bin());
  return bins;
}

}  // namespace

ResultDigest NodeDigests::compute_digest(uint32_t node_index) {
  std::map<ResultDigest, RangeSet> allowed_bins;  // By column.
  for (uint32_t index = node_index; tree_[index].id != kRootNodeId; index = tree_[index].parent_index) {
    const TreeNode& parent = tree_[tree_[index].parent_index];
    const NodeSplit& split = parent.split.value();
    const auto [column, is_new] = column_digests_.try_emplace(split.column);
    if (is_new) column->second = results_.compute_column_digest(*split.column);
    RangeSet& bins = allowed_bins.try_emplace(column->second, Range{0, split.column->get_bin_count()}).first->second;
    bins = index == parent.left_index ? bins.compute_intersection(list_left_bins(split))
                                      : bins.compute_difference(list_left_bins(split));
  }
  ByteWriter writer;
  writer.write_string("node");
  writer.write_varint(root_count_);  // A tree of one root pools the strata.
  writer.write_varint(tree_[node_index].stratum_index);
  for (const auto& [column, bins] : allowed_bins) {
    writer.write_raw({column.data(), column.size()});
    writer.write_string(bins.to_string());
  }
  return compute_result_digest(writer.take_bytes());
}

}  // namespace exactsplit
