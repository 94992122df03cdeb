#pragma once

#include <cmath>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "input/dataset.h"
#include "model/json_field.h"
#include "model/policy.h"
#include "shard/row_classes.h"

namespace exactsplit {

class IntervalMatcher;

// How to read a text that may be another spelling of a split's category, or of a null.
enum class SpellingVariants { kRefuse, kDistinct };

// Reads the optional member "distinct_spellings" of a job's parameters. Throws kRefused.
SpellingVariants parse_spelling_variants(const JsonField& parameters);

// Returns the indices of the elements that are not kFilteredRowClass.
std::vector<uint32_t> list_unfiltered_offsets(std::span<const uint8_t> classes);

enum class ScoreResult : uint8_t { kNotSelected, kSelected, kMissing };

// Applies a policy's rules to raw values, without a manifest. Nodes are identified by their index in policy.nodes.
// Thread-safe.
class PolicyRouter {
 public:
  // `policy` comes from parse_policy. It and `store` must outlive the router.
  PolicyRouter(const Policy& policy, SpellingVariants spelling_variants, Store& store);
  // Such a router gives only the indices of nodes and rules, and must read no rows.
  explicit PolicyRouter(const Policy& policy);

  // Returns the node index of the root of each of `rows`, or 0 if it is filtered. Throws kRefused for a stratum that
  // the policy lacks. Requires treatment.strata.
  [[nodiscard]] std::vector<uint32_t> find_roots(const Dataset& dataset, RowRange rows,
                                                 std::span<const uint8_t> classes) const;

  // Returns the node index of the leaf of each of `rows`. Reads each feature once for each level that splits on it, and
  // throws as those reads do, or kRefused for a spelling variant or an unknown stratum. A row whose element of
  // `classes` is kFilteredRowClass gets the index 0. Unless `category_match_counts` is empty, adds to it the number of
  // rows that have each split's category, by node index.
  [[nodiscard]] std::vector<uint32_t> route_rows(const Dataset& dataset, RowRange rows,
                                                 std::span<const uint8_t> classes,
                                                 std::span<uint64_t> category_match_counts = {}) const;

  // Returns the column of each read of route_rows, and then the scores of the cutoffs and constraints.
  [[nodiscard]] std::vector<std::string> list_read_columns() const;
  // Returns only the latter.
  [[nodiscard]] std::vector<std::string> list_score_columns() const;

  [[nodiscard]] uint32_t get_root_index(uint32_t node_index) const { return root_indices_[node_index]; }
  // Returns the index in policy.cutoffs of the rule of settings.cutoffs[cutoff_index] for the rows of a leaf.
  [[nodiscard]] uint32_t get_rule_index(size_t cutoff_index, uint32_t leaf_node_index) const {
    return rule_indices_[cutoff_index][leaf_node_index];
  }
  // Returns the indices in policy.cutoffs of all rules of settings.cutoffs[cutoff_index].
  [[nodiscard]] Range get_rule_indices(size_t cutoff_index) const { return rule_ranges_[cutoff_index]; }

  // Applies settings.cutoffs[cutoff_index] to each of `rows`. `leaves` is the result of route_rows. Throws as Dataset's
  // reads do.
  [[nodiscard]] std::vector<ScoreResult> compare_scores(const Dataset& dataset, RowRange rows,
                                                        std::span<const uint8_t> classes, size_t cutoff_index,
                                                        std::span<const uint32_t> leaves) const;

  // Applies the thresholds of policy.allocation, as compare_scores does. A leaf without one selects every row.
  [[nodiscard]] std::vector<ScoreResult> compare_allocation_scores(const Dataset& dataset, RowRange rows,
                                                                   std::span<const uint8_t> classes,
                                                                   std::span<const uint32_t> leaves) const;

  // Returns the treatment of each of `rows`: that of policy.allocation, or else of its leaf.
  [[nodiscard]] std::vector<uint8_t> decide_treatments(const Dataset& dataset, RowRange rows,
                                                       std::span<const uint8_t> classes,
                                                       std::span<const uint32_t> leaves) const;

 private:
  // Depth, feature, and whether the feature is categorical.
  using PassKey = std::tuple<int, std::string, bool>;

  const Policy& policy_;
  SpellingVariants spelling_variants_;
  std::shared_ptr<IntervalMatcher> interval_matcher_;
  std::map<PassKey, std::vector<uint32_t>> nodes_by_pass_;
  std::map<std::string, std::vector<std::string_view>> unknown_null_tokens_;  // By categorical feature.
  std::vector<std::vector<uint32_t>> rule_indices_;
  std::vector<Range> rule_ranges_;
  std::vector<uint32_t> root_indices_;  // By node index.
};

// Returns whether `rule` selects a row with this `score`. NaN is a missing score.
inline bool selects_score(Selection selection, const PolicyCutoff& rule, double score) {
  if (rule.status != CutoffStatus::kSelected) return false;
  if (!rule.threshold) return !std::isnan(score);
  return selection == Selection::kAbove ? score > *rule.threshold : score <= *rule.threshold;
}

// Calls visit_value(offset among `rows`, value) for each row of a numeric column. Invalid cells of filtered rows are
// NaN.
template <typename Visitor>
void visit_numbers(const Dataset& dataset, const std::string& column_name, RowRange rows,
                   std::span<const uint8_t> classes, Visitor visit_value) {
  const auto consume_batch = [&](uint64_t offset, NumericBatch batch) {
    const auto visit_batch = [&](auto values) {
      for (size_t index = 0; index < values.size(); ++index) visit_value(offset + index, values[index]);
    };
    std::visit(visit_batch, batch);
  };
  dataset.read_numbers(column_name, rows, consume_batch, ignore_filtered_rows(classes));
}

}  // namespace exactsplit
