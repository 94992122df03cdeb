#include "jobs/train/fixed_tree.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <tuple>

#include "common/canonical_json.h"
#include "jobs/reuse/cached_step.h"
#include "jobs/reuse/node_digests.h"
#include "jobs/train/leaf_sums.h"
#include "model/job.h"
#include "model/split_rules.h"
#include "scoring/split/criteria.h"
#include "shard/shard_router.h"
#include "step/counter_step.h"

namespace exactsplit {
namespace {

std::string describe_failure(uint32_t node_id, const std::optional<std::string>& stratum) {
  return fmt::format("cannot fix node {}{}", node_id, format_stratum_suffix(stratum));
}

}  // namespace

FixedTree::FixedTree(const BinSource& source, const Manifest& manifest, StratumSpan strata, TreePointer roots)
    : source_(source), settings_(source.get_context().job->settings), strata_(strata), roots_(std::move(roots)) {
  for (const FixedNode& node : settings_.fixed_nodes) {
    const std::string failure = describe_failure(node.id, node.stratum);
    const auto stratum_index =
        static_cast<uint32_t>(std::ranges::find(strata, node.stratum, &Stratum::text) - strata.begin());
    if (stratum_index == strata.size()) throw_invalid_input("{}: the stratum has no rows", failure);
    const uint32_t node_index = node_indices_.try_emplace({stratum_index, node.id}, stratum_index).first->second;
    if (!node.rule) continue;
    for (const uint32_t side : {0, 1}) {
      node_indices_[{stratum_index, 2 * node.id + side}] = roots_->size() + 2 * splits_.size() + side;
    }
    const ManifestColumn& column = *manifest.find_column(node.rule->feature);
    const std::optional<uint32_t> bin = find_rule_bin(*node.rule, column);
    if (!bin) throw_invalid_input("{}: {}", failure, describe_unknown_edge(*node.rule, column));
    NodeSplit split = create_node_split(column, *bin, node.rule->missing_goes_left, get_default_criterion(settings_));
    split.is_fixed = true;
    splits_.push_back({.node_index = node_index, .split = split});
  }
  tree_ = splits_.empty() ? roots_ : roots_->extend_tree(splits_);
}

std::vector<uint64_t> FixedTree::count_leaves(ShardRouter& router, RowRange shard) const {
  TaskRunner& task_runner = *source_.get_context().task_runner;
  task_runner.run_parallel(task_runner.get_thread_count(),
                           [&](size_t /*index*/) { std::ignore = router.route_rows(shard, /*needs_leaves=*/true); });
  const RoutedRows rows = router.route_rows(shard, /*needs_leaves=*/true);
  const NodeDecoder decoder(router.get_tree_paths(), router.get_tree_paths().get_plane_count());
  const size_t class_count = settings_.get_class_count();
  Counters counts(tree_->size() * class_count);
  std::array<uint8_t, kChunkRowCount> classes;
  std::array<uint32_t, kChunkRowCount> node_indices;
  const size_t word_count = count_plane_words(source_.count_rows(shard));
  std::vector<uint32_t> row_nodes;  // Only for sums.
  for (size_t word = 0; word < word_count; word += kChunkWordCount) {
    rows.classes.read_classes({word, word + kChunkWordCount}, classes.data());
    decoder.read_nodes(rows.paths, {word, word + kChunkWordCount}, node_indices.data());
    if (settings_.sums) row_nodes.insert(row_nodes.end(), node_indices.begin(), node_indices.end());
    for (size_t row = 0; row < kChunkRowCount; ++row) {
      if (classes[row] < class_count) ++counts[node_indices[row] * class_count + classes[row]];
    }
  }
  if (settings_.sums)
    append_node_sums(source_, shard, tree_->size(), [&](size_t row) { return row_nodes[row]; }, counts);
  return counts;
}

std::unique_ptr<Step> FixedTree::create_step(double progress) const {
  if (splits_.empty()) return nullptr;
  const auto router = std::make_shared<ShardRouter>(source_, tree_);
  auto step = std::make_unique<CounterStep>("fixed splits", ProgressRange{progress, progress},
                                            [this, router](RowRange shard) { return count_leaves(*router, shard); });
  const ResultCache results(source_.get_context());
  NodeDigests digests(results, *tree_);
  Bytes description;
  for (uint32_t index = 0; index < tree_->size(); ++index) {
    const ResultDigest digest = digests.compute_digest(index);
    description.append(digest.data(), digest.size()).push_back((*tree_)[index].split ? 's' : 'l');
  }
  return create_cached_step(std::move(step), source_.get_context(), description);
}

void FixedTree::apply_decision(const ResultEntries& decision) {
  const Counters sums = CounterStep::read_decision(decision);
  std::vector<ClassCounts> counts(tree_->size());
  std::vector<SumVector> node_sums = read_node_sums(
      std::span(sums).subspan(size_t{tree_->size()} * settings_.get_class_count()), settings_.get_treatment_count());
  node_sums.resize(tree_->size());
  for (const uint32_t index : std::views::iota(0U, tree_->size()) | std::views::reverse) {
    const TreeNode& node = (*tree_)[index];
    counts[index] = node.split ? add_counts(counts[node.left_index], counts[node.left_index + 1])
                               : strata_[node.stratum_index].compact_counts(
                                     CountSpan(sums).subspan(size_t{index} * settings_.get_class_count()));
    node_sums[index] = node.split ? add_sums(node_sums[node.left_index], node_sums[node.left_index + 1])
                                  : strata_[node.stratum_index].compact_sums(node_sums[index]);
    if (node.id == kRootNodeId &&
        (counts[index] != *node.counts || !std::ranges::equal(node_sums[index], node.get_totals().sums))) {
      throw_internal("cannot count the fixed splits: the leaves of root_index={} have {} rows, expected {}", index,
                     count_rows(counts[index]), node.row_count);
    }
  }
  for (LeafSplit& split : splits_) {
    const uint32_t left_index = (*tree_)[split.node_index].left_index;
    split.left_counts = std::move(counts[left_index]);
    split.right_counts = std::move(counts[left_index + 1]);
    split.left_sums = std::move(node_sums[left_index]);
    split.right_sums = std::move(node_sums[left_index + 1]);
  }
  tree_ = roots_->extend_tree(splits_);
  for (const LeafSplit& split : splits_) check_split((*tree_)[split.node_index]);
}

void FixedTree::check_split(const TreeNode& node) const {
  const Stratum& stratum = strata_[node.stratum_index];
  for (const uint32_t side : {0, 1}) {
    const TreeNode& child = (*tree_)[node.left_index + side];
    if (is_valid_child(*stratum.settings, *child.counts)) continue;
    std::string shortage =
        fmt::format("{} rows, fewer than min_leaf_rows={}", child.row_count, settings_.tree->min_leaf_rows);
    if (child.row_count >= settings_.tree->min_leaf_rows) {
      const auto count_rows_of = [&](uint32_t index) { return count_treatment_rows(*child.counts, index); };
      const uint32_t treatment =
          std::ranges::min(std::views::iota(0U, count_treatments(*child.counts)), {}, count_rows_of);
      shortage = fmt::format("{} rows of the treatment {}, fewer than min_treatment_rows={}", count_rows_of(treatment),
                             quote_text(stratum.settings->treatment.values[treatment]), settings_.min_treatment_rows);
    }
    throw_invalid_input(
        "{}: its {} child has {}; {}", describe_failure(node.id, stratum.text), side == 0 ? "left" : "right", shortage,
        describe_neighboring_edges(*settings_.find_fixed_node(node.id, stratum.text)->rule, *node.split->column));
  }
}

const TreePointer& FixedTree::get_initial_tree() const {
  return settings_.tree && settings_.tree->runner_up_count > 0 ? roots_ : tree_;
}

bool FixedTree::contains_node(const TreeNode& node) const {
  return settings_.find_fixed_node(node.id, strata_[node.stratum_index].text) != nullptr;
}

std::optional<LeafSplit> FixedTree::find_split(const TreeNode& node, uint32_t node_index) const {
  const auto entry = node_indices_.find({node.stratum_index, node.id});
  if (entry == node_indices_.end()) return std::nullopt;
  const TreeNode& fixed_node = (*tree_)[entry->second];
  if (!fixed_node.split) return std::nullopt;
  // The children of splits_[i] follow the roots in pairs.
  LeafSplit split = splits_[(fixed_node.left_index - roots_->size()) / 2];
  split.node_index = node_index;
  return split;
}

}  // namespace exactsplit
