#include "jobs/train/budget_builder.h"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "common/canonical_json.h"
#include "jobs/train/column_step.h"
#include "jobs/train/policy_nodes.h"
#include "jobs/train/totals_encoding.h"
#include "model/job.h"
#include "scoring/sums/sum_histogram.h"

namespace exactsplit {
namespace {

constexpr uint32_t kEventBin = 1;
// The key of an entry is its leaf's index, plus this for the rate column.
constexpr uint64_t kRateKeyOffset = uint64_t{1} << 32;

Totals create_empty_totals(const TreeNode& node) {
  return {ClassCounts(node.counts->size()), SumVector(node.get_totals().sums.size())};
}

// One column's histogram in one node, over the treatments of the node's stratum.
struct NodeHistogram {
  const Stratum& stratum;
  const TreeNode& node;
  HistogramView<uint64_t> counts;
  SumHistogramView sums;

  void add_bin(uint32_t bin, Totals& totals) const {
    if (node.sums) {
      SumHistogram({counts, {}, sums}, stratum.treatments).add_bins(bin, bin + 1, totals);
      return;
    }
    for (size_t index = 0; index < stratum.treatments.size(); ++index) {
      for (size_t label = 0; label < kLabelCount; ++label) {
        totals.counts[get_class_index(index, label)] +=
            counts.get_class_counts(get_class_index(stratum.treatments[index], label))[bin];
      }
    }
  }

  [[nodiscard]] Totals get_bin(uint32_t bin) const {
    Totals totals = create_empty_totals(node);
    add_bin(bin, totals);
    return totals;
  }

  // Calls visit(the number of selected bins, their totals) for each threshold. Throws kInternal unless all bins sum to
  // the node's totals.
  void visit_selections(Selection select, const std::function<void(uint32_t, const Totals&)>& visit) const {
    const uint32_t value_bin_count = counts.shape.get_missing_bin();
    Totals totals = create_empty_totals(node);
    for (uint32_t bin_count = 1; bin_count <= value_bin_count; ++bin_count) {
      add_bin(select == Selection::kAbove ? value_bin_count - bin_count : bin_count - 1, totals);
      if (bin_count < value_bin_count) visit(bin_count, totals);
    }
    add_bin(value_bin_count, totals);
    check_sum_conservation(totals, node.get_totals());
  }
};

// Returns the bin count and the totals of each selection that is kept.
Bytes encode_selections(const NodeHistogram& histogram, Selection select, uint32_t group_count) {
  ByteWriter writer;
  uint64_t last_group = 0;
  histogram.visit_selections(select, [&](uint32_t bin_count, const Totals& totals) {
    const uint64_t group = group_count * count_rows(totals.counts) / histogram.node.row_count;
    if (group == std::exchange(last_group, group) || group == group_count) return;
    writer.write_varint(bin_count);
    write_totals(writer, totals);
  });
  return writer.take_bytes();
}

// Returns the number of missing cells, and the totals of the events.
Bytes encode_events(const NodeHistogram& histogram) {
  histogram.visit_selections(Selection::kAbove, [](uint32_t, const Totals&) {});
  ByteWriter writer;
  writer.write_varint(count_rows(histogram.get_bin(histogram.counts.shape.get_missing_bin()).counts));
  write_totals(writer, histogram.get_bin(kEventBin));
  return writer.take_bytes();
}

}  // namespace

BudgetBuilder::BudgetBuilder(const BinSource& source, const Manifest& manifest, StratumSpan strata, TreePointer tree)
    : source_(source), settings_(source.get_context().job->settings), tree_(std::move(tree)) {
  const ConstraintSettings& constraints = settings_.constraints.value();
  if (constraints.score) score_ = manifest.find_column(*constraints.score);
  if (constraints.rate_column) rate_column_ = manifest.find_column(*constraints.rate_column);
  if (rate_column_ != nullptr && !std::ranges::equal(rate_column_->edges, std::vector<double>{0})) {
    throw_invalid_input("cannot limit the rate of column {}: it has {}; expected both 0 and 1, and no other value",
                        quote_text(rate_column_->name),
                        rate_column_->edges.empty() ? "at most one value" : "other values");
  }
  group_count_ = compute_selection_group_count(settings_, tree_->list_leaves().size());
  const std::vector<uint32_t> policy_order = list_nodes_in_policy_order(*tree_);
  for (size_t index = 0; index < policy_order.size(); ++index) {
    const TreeNode& node = (*tree_)[policy_order[index]];
    if (node.split) continue;
    const Totals empty = create_empty_totals(node);
    leaves_.push_back(
        {&strata[node.stratum_index], index, {{std::nullopt, add_totals(empty, node.get_totals()), empty}}});
    node_indices_.push_back(policy_order[index]);
  }
  bin_counts_.resize(leaves_.size());
}

std::unique_ptr<Step> BudgetBuilder::create_selection_step(double progress) const {
  ColumnStepInput input{source_, tree_, tree_->list_leaves()};
  for (const ManifestColumn* column : {score_, rate_column_}) {
    if (column != nullptr) input.columns.push_back(column);
  }
  input.evaluate_histogram = [this](const ManifestColumn& column, uint32_t node_index, HistogramView<uint64_t> counts,
                                    SumHistogramView sums, ResultEntries& entries) {
    const size_t leaf_index = std::ranges::find(node_indices_, node_index) - node_indices_.begin();
    const NodeHistogram histogram{*leaves_[leaf_index].stratum, (*tree_)[node_index], counts, sums};
    if (&column == score_) {
      entries[leaf_index] = encode_selections(histogram, settings_.constraints->select, group_count_);
    } else {
      entries[kRateKeyOffset + leaf_index] = encode_events(histogram);
    }
  };
  return create_column_step(std::move(input), "constraints", progress);
}

void BudgetBuilder::apply_selection_decision(const ResultEntries& decision) {
  uint64_t missing_count = 0;
  for (const auto& [key, entry] : decision) {
    ByteReader reader(entry);
    std::vector<BudgetSelection>& selections = leaves_.at(key % kRateKeyOffset).selections;
    if (key >= kRateKeyOffset) {
      missing_count += reader.read_varint();
      selections.back().events = read_totals(reader);
      continue;
    }
    while (!reader.get_remaining().empty()) {
      const uint32_t bin_count = bin_counts_[key].emplace_back(reader.read_varint());
      const bool is_above = settings_.constraints->select == Selection::kAbove;
      const double threshold = score_->edges.at(is_above ? score_->edges.size() - bin_count : bin_count - 1);
      selections.insert(selections.end() - 1,
                        {threshold, read_totals(reader), create_empty_totals((*tree_)[node_indices_[key]])});
    }
  }
  if (missing_count > 0) {
    throw_invalid_input(
        "cannot limit the rate of column {}: it is missing in {} rows; write 0 in the rows without the event",
        quote_text(rate_column_->name), missing_count);
  }
}

std::unique_ptr<Step> BudgetBuilder::create_event_step(double progress) const {
  if (rate_column_ == nullptr) return nullptr;
  std::vector<LeafSplit> splits;
  std::map<uint32_t, size_t> leaf_indices;  // By the index of the node that has the leaf's events.
  for (size_t index = 0; index < leaves_.size(); ++index) {
    const auto& [threshold, totals, events] = leaves_[index].selections.back();
    if (bin_counts_[index].empty() || count_rows(events.counts) == 0) continue;
    if (events.counts == totals.counts) {
      leaf_indices[node_indices_[index]] = index;
      continue;
    }
    leaf_indices[tree_->size() + 2 * splits.size() + 1] = index;
    splits.push_back({node_indices_[index], create_node_split(*rate_column_, 0, false, Criterion::kGini),
                      subtract_counts(totals.counts, events.counts), events.counts,
                      subtract_sums(totals.sums, events.sums), events.sums});
  }
  if (leaf_indices.empty()) return nullptr;
  const TreePointer tree = tree_->extend_tree(std::move(splits));
  ColumnStepInput input{source_, tree, {}, {score_}};
  for (const auto& [node_index, leaf_index] : leaf_indices) input.node_indices.push_back(node_index);
  input.evaluate_histogram = [this, tree, leaf_indices](const ManifestColumn& /*score*/, uint32_t node_index,
                                                        HistogramView<uint64_t> counts, SumHistogramView sums,
                                                        ResultEntries& entries) {
    const size_t leaf_index = leaf_indices.at(node_index);
    const NodeHistogram histogram{*leaves_[leaf_index].stratum, (*tree)[node_index], counts, sums};
    ByteWriter writer;
    histogram.visit_selections(settings_.constraints->select, [&](uint32_t bin_count, const Totals& totals) {
      if (std::ranges::binary_search(bin_counts_[leaf_index], bin_count)) write_totals(writer, totals);
    });
    entries[leaf_index] = writer.take_bytes();
  };
  return create_column_step(std::move(input), "constraints", progress);
}

void BudgetBuilder::apply_event_decision(const ResultEntries& decision) {
  for (const auto& [leaf_index, entry] : decision) {
    ByteReader reader(entry);
    for (BudgetSelection& selection : leaves_.at(leaf_index).selections) {
      if (selection.threshold) selection.events = read_totals(reader);
    }
  }
}

Allocation BudgetBuilder::build_allocation(std::span<const PolicyNode> nodes) const {
  return compute_allocation(settings_, nodes, leaves_);
}

}  // namespace exactsplit
