#include "jobs/memory/policy_memory.h"

#include <algorithm>
#include <cmath>

#include "common/canonical_json.h"
#include "model/sums.h"
#include "scoring/budget/allocation.h"

namespace exactsplit {
namespace {

// Nodes or cutoff results.
struct RecordSet {
  uint64_t record_count = 0;
  uint64_t count_sum = 0;  // Bounds the sum of all their class counts.
  uint64_t name_size = 0;  // Of the feature's or cutoff's name, as JSON.
  uint64_t text_size = 0;  // Of the stratum and the category.
};

uint64_t compute_max_json_size(const std::vector<std::string>& names) {
  size_t max_size = 0;
  for (const std::string& name : names) max_size = std::max(max_size, quote_text(name).size());
  return max_size;
}

uint64_t get_max_tree_count(const Settings& settings) { return settings.treatment.strata ? kMaxStratumCount : 1; }

uint64_t estimate_record_memory(const Settings& settings, const RecordSet& records) {
  constexpr double kFixedTextBytes = 140;
  constexpr double kFixedObjectBytes = 480;  // The decision's entry, the program's record and the policy's.
  constexpr double kObjectBytesPerCount = 20;
  constexpr double kTextCopyCount = 3;                        // The policy, the outcome and the store's object.
  constexpr double kInputTextCopyCount = kTextCopyCount + 2;  // Also the record's own, and the counts' digest's.
  if (records.record_count == 0) return 0;
  const double class_count = settings.get_class_count();
  const auto record_count = static_cast<double>(records.record_count);
  // The logarithm is concave, so equal counts have the most digits. A count has two separators.
  const double count_text_bytes =
      3 + std::log10(1 + static_cast<double>(records.count_sum) / record_count / class_count);
  const auto name_bytes = static_cast<double>(records.name_size + compute_max_json_size(settings.treatment.values));
  // A treatment's five sums have about 25 characters each, and three copies as objects.
  const double sum_count = settings.sums ? kSumMembers.size() * settings.get_treatment_count() : 0;
  const double text_bytes =
      kFixedTextBytes + name_bytes + class_count * count_text_bytes + sum_count * (25 + sizeof(Int128));
  return std::llround(record_count *
                      (kFixedObjectBytes + kObjectBytesPerCount * class_count + kTextCopyCount * text_bytes +
                       kInputTextCopyCount * static_cast<double>(records.text_size)));
}

uint64_t estimate_allocation_memory(const Settings& settings, uint64_t row_count, uint64_t leaf_count,
                                    uint64_t stratum_size) {
  if (!settings.constraints || leaf_count == 0) return 0;
  constexpr uint64_t kBytesPerOption = 384;  // Its share of a selection's totals, as objects and in the decisions.
  constexpr uint64_t kBytesPerNumber = 160;  // As a rational and as an integer.
  const uint64_t selection_count = settings.constraints->score ? row_count : 2 * leaf_count;
  const uint64_t option_count =
      std::min<uint64_t>(kMaxBudgetOptionCount, selection_count * settings.get_treatment_count());
  return estimate_record_memory(settings,
                                {.record_count = leaf_count, .count_sum = row_count, .text_size = stratum_size}) +
         option_count * (kBytesPerOption + kBytesPerNumber * (settings.constraints->limits.size() + 1));
}

}  // namespace

uint64_t compute_max_node_count(const Settings& settings, uint64_t row_count) {
  const uint64_t tree_count = get_max_tree_count(settings);
  if (!settings.tree) return tree_count;
  const uint64_t min_treated_rows =
      settings.tree->criterion == Criterion::kGini || settings.treatment.strata ? 0 : settings.min_treatment_rows;
  const uint64_t min_leaf_rows =
      std::max({uint64_t{1}, settings.tree->min_leaf_rows, min_treated_rows * settings.get_treatment_count()});
  return tree_count + 2 * std::min((tree_count << settings.tree->max_depth) - tree_count, row_count / min_leaf_rows);
}

uint64_t estimate_tree_memory(const Settings& settings, uint64_t row_count, uint64_t node_count,
                              PolicyTextSizes texts) {
  if (node_count == 0) return 0;
  const uint64_t level_count = 1 + (settings.tree ? settings.tree->max_depth : 0);
  // A runner-up has two sets of counts, and only the upper half of the nodes have any.
  const uint64_t copy_count = 1 + (settings.tree ? settings.tree->runner_up_count : 0);
  // Half of the nodes have a split, and a runner-up has no stratum.
  const uint64_t text_size = texts.stratum_size / copy_count + texts.category_size / 2;
  return copy_count * estimate_record_memory(settings, {node_count, level_count * row_count,
                                                        compute_max_json_size(settings.features), text_size});
}

uint64_t estimate_cutoff_memory(const Settings& settings, uint64_t row_count, uint64_t node_count,
                                PolicyTextSizes texts) {
  const uint64_t tree_count = std::min(node_count, get_max_tree_count(settings));
  const uint64_t leaf_count = (node_count + tree_count) / 2;
  RecordSet records{.count_sum = row_count * settings.cutoffs.size(), .text_size = texts.stratum_size};
  for (const CutoffSettings& cutoff : settings.cutoffs) {
    records.record_count += cutoff.scope == Scope::kLeaf ? leaf_count : tree_count;
    records.name_size = std::max(records.name_size, quote_text(cutoff.name).size());
  }
  return estimate_record_memory(settings, records) +
         estimate_allocation_memory(settings, row_count, leaf_count, texts.stratum_size);
}

}  // namespace exactsplit
