#include "jobs/evaluate/policy_counter.h"

#include <algorithm>

#include "jobs/evaluate/routed_chunks.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// Returns the number of `edges` that are less than `value`. Unlike std::lower_bound, it has no unpredictable branch.
size_t find_bin(std::span<const double> edges, double value) {
  size_t bin = 0;
  for (size_t bin_count = edges.size() + 1; bin_count > 1; bin_count -= bin_count / 2) {
    bin += (edges[bin + bin_count / 2 - 1] < value) * (bin_count / 2);
  }
  return bin;
}

}  // namespace

PolicyCounter::PolicyCounter(const Policy& policy, SpellingVariants spelling_variants, Store& store,
                             const Manifest& curve_edges)
    : policy_(policy),
      router_(policy, spelling_variants, store),
      class_count_(policy.settings.get_class_count()),
      counter_count_(policy.nodes.size() * class_count_) {
  for (const PolicyCutoff& rule : policy.cutoffs) {
    const auto cutoff = std::ranges::find(policy.settings.cutoffs, rule.name, &CutoffSettings::name);
    std::vector<double> edges;
    if (const ManifestColumn* column = curve_edges.find_column(cutoff->score)) edges = column->edges;
    if (rule.threshold && !std::ranges::binary_search(edges, *rule.threshold)) {
      edges.insert(std::ranges::lower_bound(edges, *rule.threshold), *rule.threshold);
    }
    rules_.push_back({cutoff->select, edges, counter_count_});
    counter_count_ += (edges.size() + 1) * class_count_;
  }
}

uint64_t PolicyCounter::compute_max_counter_count(const Policy& policy, uint32_t bin_count) {
  return (policy.nodes.size() + policy.cutoffs.size() * (bin_count + 1)) * policy.settings.get_class_count();
}

Counters PolicyCounter::count_shard(const JobContext& context, RowRange shard) const {
  const auto count_routed_chunk = [&](const RoutedChunk& chunk, Counters& counters) {
    count_chunk(*context.dataset, chunk.rows, chunk.classes, chunk.leaves, counters);
  };
  return sum_routed_counters(context, router_, shard, counter_count_, count_routed_chunk, {});
}

void PolicyCounter::count_chunk(const Dataset& dataset, RowRange rows, std::span<const uint8_t> classes,
                                std::span<const uint32_t> leaves, std::span<uint64_t> counters) const {
  for (size_t offset = 0; offset < leaves.size(); ++offset) {
    if (classes[offset] != kFilteredRowClass) ++counters[leaves[offset] * class_count_ + classes[offset]];
  }
  for (size_t cutoff_index = 0; cutoff_index < policy_.settings.cutoffs.size(); ++cutoff_index) {
    visit_numbers(dataset, policy_.settings.cutoffs[cutoff_index].score, rows, classes,
                  [&](size_t offset, double score) {
                    if (classes[offset] == kFilteredRowClass || std::isnan(score)) return;
                    const RuleBins& rule = rules_[router_.get_rule_index(cutoff_index, leaves[offset])];
                    ++counters[rule.first_counter + find_bin(rule.edges, score) * class_count_ + classes[offset]];
                  });
  }
}

DecisionCounts PolicyCounter::get_decision_counts(CountSpan counters) const {
  std::vector<ClassCounts> leaves(policy_.nodes.size());
  for (size_t index = 0; index < leaves.size(); ++index) {
    accumulate_counts(counters.subspan(index * class_count_, class_count_), leaves[index]);
  }
  std::vector<ClassCounts> selections(rules_.size(), ClassCounts(class_count_));
  for (size_t index = 0; index < rules_.size(); ++index) {
    const std::vector<double>& edges = rules_[index].edges;
    for (size_t bin = 0; bin <= edges.size(); ++bin) {
      const double greatest_score = bin < edges.size() ? edges[bin] : INFINITY;
      if (!selects_score(rules_[index].selection, policy_.cutoffs[index], greatest_score)) continue;
      accumulate_counts(get_bin_counts(counters, index, bin), selections[index]);
    }
  }
  return {policy_, router_, std::move(leaves), std::move(selections)};
}

CountSpan PolicyCounter::get_bin_counts(CountSpan counters, size_t rule_index, size_t bin) const {
  return counters.subspan(rules_[rule_index].first_counter + bin * class_count_, class_count_);
}

}  // namespace exactsplit
