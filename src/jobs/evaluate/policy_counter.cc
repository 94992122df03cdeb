#include "jobs/evaluate/policy_counter.h"

#include <algorithm>
#include <mutex>

#include "shard/row_classes.h"
#include "step/range_selection.h"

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

PolicyCounter::PolicyCounter(const Policy& policy, const Manifest& curve_edges)
    : policy_(policy),
      router_(policy),
      class_count_(policy.settings.get_class_count()),
      cell_count_(policy.nodes.size()) {
  for (const PolicyCutoff& rule : policy.cutoffs) {
    const auto cutoff = std::ranges::find(policy.settings.cutoffs, rule.name, &CutoffSettings::name);
    std::vector<double> edges;
    if (const ManifestColumn* column = curve_edges.find_column(cutoff->score)) edges = column->edges;
    if (rule.threshold && !std::ranges::binary_search(edges, *rule.threshold)) {
      edges.insert(std::ranges::lower_bound(edges, *rule.threshold), *rule.threshold);
    }
    rules_.push_back({edges, cell_count_});
    cell_count_ += edges.size() + 1;
  }
}

uint64_t PolicyCounter::compute_max_counter_count(const Policy& policy, uint32_t bin_count) {
  return (policy.nodes.size() + policy.cutoffs.size() * (bin_count + 1)) * policy.settings.get_class_count();
}

Counters PolicyCounter::count_shard(const JobContext& context, RowRange shard) const {
  const auto classes = get_row_classes(context, shard);
  const std::vector<RowRange> chunks = split_into_chunks({&shard, 1}, kRoutingChunkRows);
  std::mutex mutex;
  Counters sums(cell_count_ * class_count_);
  context.task_runner->run_parallel(chunks.size(), [&](size_t index) {
    Counters counters(sums.size());
    count_chunk(*context.dataset, chunks[index], std::span(*classes).subspan(chunks[index].begin - shard.begin),
                counters);
    const std::lock_guard lock(mutex);
    std::ranges::transform(sums, counters, sums.begin(), std::plus());
  });
  return sums;
}

void PolicyCounter::count_chunk(const Dataset& dataset, RowRange rows, std::span<const uint8_t> classes,
                                Counters& counters) const {
  const std::vector<uint32_t> leaves = router_.route_rows(dataset, rows);
  for (size_t offset = 0; offset < leaves.size(); ++offset) {
    if (classes[offset] != kFilteredRowClass) ++counters[leaves[offset] * class_count_ + classes[offset]];
  }
  for (size_t cutoff_index = 0; cutoff_index < policy_.settings.cutoffs.size(); ++cutoff_index) {
    visit_numbers(dataset, policy_.settings.cutoffs[cutoff_index].score, rows, [&](size_t offset, double score) {
      if (classes[offset] == kFilteredRowClass || std::isnan(score)) return;
      const RuleBins& rule = rules_[router_.get_rule_index(cutoff_index, leaves[offset])];
      ++counters[(rule.first_cell + find_bin(rule.edges, score)) * class_count_ + classes[offset]];
    });
  }
}

CountSpan PolicyCounter::get_leaf_counts(const Counters& counters, size_t node_index) const {
  return std::span(counters).subspan(node_index * class_count_, class_count_);
}

CountSpan PolicyCounter::get_bin_counts(const Counters& counters, size_t rule_index, size_t bin) const {
  return std::span(counters).subspan((rules_[rule_index].first_cell + bin) * class_count_, class_count_);
}

}  // namespace exactsplit
