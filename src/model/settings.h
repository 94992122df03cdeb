#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/rational.h"
#include "model/class_layout.h"
#include "model/column_type.h"

namespace exactsplit {

inline constexpr uint32_t kMaxTreatmentCount = 64;
inline constexpr uint32_t kMaxClassCount = count_classes(kMaxTreatmentCount);
inline constexpr uint32_t kMaxTreeDepth = 20;
inline constexpr uint32_t kMaxRunnerUpCount = 16;
inline constexpr uint32_t kMaxStratumCount = 256;
inline constexpr uint32_t kMaxInValueCount = 1000;
inline constexpr uint32_t kMaxDesignEffect = 10'000'000;
inline constexpr uint32_t kLatestResultFormat = 3;

enum class Criterion { kEuclidean, kChiSquared, kKl, kPayoff, kGini, kDeltaDeltaP, kInteraction, kAuto };
enum class Selection { kAtOrBelow, kAbove };
enum class Objective { kVolume, kProfit, kUplift, kKs, kF1 };
enum class Scope { kGlobal, kLeaf };
enum class Comparison { kEqual, kNotEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual, kIn };

constexpr bool uses_interaction(Criterion criterion) {
  return criterion == Criterion::kInteraction || criterion == Criterion::kAuto;
}

// Return the names used in job files and policies.
std::string_view get_name(Criterion criterion);
std::string_view get_name(Selection selection);
std::string_view get_name(Objective objective);
std::string_view get_name(Scope scope);
std::string_view get_name(Comparison comparison);

struct LabelSettings {
  std::string column;
  std::array<std::string, 2> values = {"0", "1"};  // Normalized text: negative, positive.
};

struct TreatmentSettings {
  std::optional<std::string> column;          // Absent if the job has no treatment.
  std::vector<std::string> values = {"all"};  // Normalized text, control first.
  bool check_balance = true;
  std::optional<std::string> strata;          // The column within whose values the treatments were randomized.
  std::vector<std::string> check_columns;     // Checked for confounding, but never split on. In UTF-8 byte order.
  std::vector<std::string> after_columns;     // Recorded after the treatment, so never checked. In UTF-8 byte order.
  std::optional<std::string> subject_column;  // Rows with the same value in it may be dependent.
  // The factor on every variance (docs/subjects.md). It is no key of a job: a step computes it from subject_column.
  Rational design_effect = 1;
};

struct TreeSettings {
  Criterion criterion = Criterion::kGini;
  uint32_t max_depth = 6;
  uint64_t min_leaf_rows = 100;
  Rational min_z_score = 6;
  uint32_t runner_up_count = 0;
};

// Which rows of a node go to its left child.
struct SplitRule {
  std::string feature;
  std::optional<std::string> category;  // Present: left is x == category.
  double threshold = 0;                 // Otherwise: left is x <= threshold, which may be infinite.
  bool missing_goes_left = false;

  bool operator==(const SplitRule&) const = default;
};

// One entry of tree.fixed_splits.
struct FixedNode {
  std::optional<std::string> stratum;  // Present exactly if the job has strata.
  uint32_t id = 1;
  std::optional<SplitRule> rule;  // Absent in a leaf.
};

struct CutoffSettings {
  std::string name;
  std::string score;
  Selection select = Selection::kAbove;
  Objective objective = Objective::kVolume;
  Scope scope = Scope::kGlobal;
  std::optional<uint32_t> treatment;  // Index, at least 1. Absent: the best treatment.
  uint64_t min_selected_rows = 100;
  Rational min_selected_fraction = 0;
  Rational max_selected_fraction = 1;
  Rational min_positive_rate = 0;
  Rational max_positive_rate = 1;
  Rational min_z_score = 0;  // 0 in format 1, like rate_z_score.
  Rational rate_z_score = 0;

  [[nodiscard]] bool bounds_fraction() const { return min_selected_fraction > 0 || max_selected_fraction < 1; }
};

// From this magnitude on, several integers share one float64.
inline constexpr double kMinRoundedInteger = 0x1p53;

// Returns the value of a text that matches -?[0-9]+ and fits in 128 bits.
std::optional<__int128_t> parse_integer(std::string_view text);

// One comparison of input.filter. A row is counted if it passes all of them. A missing value passes none.
struct FilterCondition {
  std::string column;
  Comparison comparison = Comparison::kEqual;
  bool is_numeric = true;  // Selects how the column is read, and the operand.
  double number = 0;
  std::string text;
  // The operand, if it is a 64-bit integer of at least kMinRoundedInteger in magnitude. `number` is then its nearest
  // float64.
  std::optional<__int128_t> integer;
  // Only for kIn, which has no operand of its own: one kEqual condition for each value, with this column and
  // `is_numeric`. A row passes if it passes any of them.
  std::vector<FilterCondition> alternatives;

  // Returns `alternatives` for kIn, and otherwise this condition. The methods below apply only to those elements.
  [[nodiscard]] std::span<const FilterCondition> list_comparisons() const {
    return comparison == Comparison::kIn ? std::span(alternatives) : std::span(this, 1);
  }
  // Sets `number` and `integer`.
  void set_integer(__int128_t value);
  // Returns the operand of a numeric condition, as a policy prints it.
  [[nodiscard]] std::string format_operand() const;
  // Returns whether a value passes that has this `order` relative to the operand.
  [[nodiscard]] bool accepts_order(std::partial_ordering order) const;
  // For a numeric condition. NaN is missing.
  [[nodiscard]] bool accepts_number(double value) const;
  // For a text condition, in UTF-8 byte order. `value` is the trimmed text of the cell; empty is missing.
  [[nodiscard]] bool accepts_text(std::string_view value) const;
};

// What makes a job sum amounts and weights besides its counts (docs/amounts.md).
struct SumSettings {
  // Present if Settings::label names an `outcome` column, whose amount is y times this unit. Otherwise y is the label.
  std::optional<Rational> resolution;
  std::optional<std::string> weight_column;
  std::optional<std::string> propensity_column;
  Rational variance_prior = 0;  // The root's `a`. It is no key of a job: only the settings of a Stratum have it.
  // The job replays one of release 0.6.0, which passed that release's checks of weights and propensities.
  bool has_passed_checks = false;
  // Histograms sum k instead of w. It is no key of a job: only the step that bounds cutoffs' fractions has it.
  bool sums_sampling_weights = false;
};

enum class LimitKind { kShare, kCost, kRate };

// One entry of constraints.limits.
struct LimitSettings {
  LimitKind kind = LimitKind::kShare;
  std::vector<Rational> coefficients;  // By treatment: 1 if a share counts it, or its cost. Empty for kRate.
  Rational maximum = 0;
};

// The limits on a whole policy (docs/budgets.md).
struct ConstraintSettings {
  std::optional<std::string> score;  // Absent: leaves are selected whole.
  Selection select = Selection::kAbove;
  Rational min_z_score = 4;
  std::vector<LimitSettings> limits;
  std::optional<std::string> rate_column;  // Of the one limit of kind kRate.
};

// The part of a job that the policy repeats, with defaults filled in.
struct Settings {
  uint32_t format = 1;  // The result format. It is 3 only if a rule of that format applies to the job.
  LabelSettings label;
  TreatmentSettings treatment;
  // [treatment][label]. With sums, a row's payoff is linear in y, and these are its values at y = 0 and y = 1.
  std::vector<std::array<Rational, 2>> payoffs = {{0, 1}};
  std::vector<std::string> features;  // In UTF-8 byte order.
  uint64_t min_treatment_rows = 10;
  std::optional<TreeSettings> tree;
  std::vector<FixedNode> fixed_nodes;  // By stratum and id. Each has a parent with a rule, or is a root.
  std::vector<CutoffSettings> cutoffs;
  std::vector<FilterCondition> filter;
  // By column name or "*". Each list holds distinct normalized texts in byte order.
  std::map<std::string, std::vector<std::string>, std::less<>> missing_values;
  std::map<std::string, ColumnType, std::less<>> types;  // Only the declared ones.
  std::optional<SumSettings> sums;
  std::optional<ConstraintSettings> constraints;

  // Returns null if the node is not fixed. Takes O(log fixed_nodes) time.
  [[nodiscard]] const FixedNode* find_fixed_node(uint32_t id, const std::optional<std::string>& stratum) const;
  // Returns whether `column` is a feature, a score or the strata column.
  [[nodiscard]] bool is_value_column(std::string_view column) const;
  // Returns whether `column` is a value, checked, subject or filter column.
  [[nodiscard]] bool reads_column(std::string_view column) const;
  // Returns the column's entry of missing_values, or else, if is_value_column, the entry "*".
  [[nodiscard]] std::span<const std::string> get_missing_values(std::string_view column) const;
  // The kind of an undeclared column is kUndeclared.
  [[nodiscard]] const ColumnType& get_type(std::string_view column) const;
  [[nodiscard]] bool has_outcome() const { return sums && sums->resolution; }
  // Returns whether rows have other weights than 1.
  [[nodiscard]] bool has_weights() const { return sums && (sums->weight_column || sums->propensity_column); }
  // Returns whether the fraction of `cutoff` is a ratio of sums of the sampling weight k, which differs from w.
  [[nodiscard]] bool needs_sampling_weights(const CutoffSettings& cutoff) const {
    return format >= 3 && sums && sums->weight_column && sums->propensity_column && cutoff.bounds_fraction();
  }
  // Returns those of the outcome, weight and propensity columns that the job has.
  [[nodiscard]] std::vector<std::string> list_summed_columns() const;
  [[nodiscard]] uint32_t get_treatment_count() const { return static_cast<uint32_t>(treatment.values.size()); }
  [[nodiscard]] uint32_t get_class_count() const { return count_classes(get_treatment_count()); }
};

// Returns `policy_settings` with the types of a job that uses the policy. Throws kRefused for one that contradicts it.
// A date may have another format.
Settings add_job_types(Settings policy_settings, const Settings& job_settings);

}  // namespace exactsplit
