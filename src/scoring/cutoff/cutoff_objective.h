#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/rational.h"
#include "model/settings.h"
#include "scoring/class_counts.h"

// The exact value and feasibility of one selection of a cutoff. All functions are thread-safe.
namespace exactsplit {

struct ObjectiveValue {
  Rational value;
  std::optional<uint32_t> treatment;  // Only for `uplift`: the first treatment that attains `value`.
};

// Returns the objective of a selection, whatever the constraints, or nothing if it is undefined. The empty selection
// has the value 0. An uplift is undefined without the evidence of cutoff.min_z_score.
std::optional<ObjectiveValue> compute_objective(const Settings& settings, const CutoffSettings& cutoff,
                                                CountSpan scope_counts, CountSpan selected_counts);

// Requires a positive rate of at least `z_score` standard errors from `limit`, on either side.
class RateMargin {
 public:
  RateMargin(const Rational& limit, const Rational& z_score, const Rational& design_effect);

  [[nodiscard]] bool accepts_selection(uint64_t row_count, uint64_t positive_count) const;

 private:
  Rational limit_;
  Rational squared_margin_;  // For one row.
  double estimated_limit_;
  double estimated_squared_margin_;
};

// A cutoff's min_selected_rows and its fraction and rate constraints, prepared for the selections of one scope.
class SelectionConstraints {
 public:
  // `cutoff` must outlive this object.
  SelectionConstraints(const CutoffSettings& cutoff, uint64_t scope_row_count, const Rational& design_effect);

  [[nodiscard]] uint64_t get_max_row_count() const { return max_row_count_; }
  [[nodiscard]] bool accepts_selection(uint64_t row_count, uint64_t positive_count) const;

 private:
  const CutoffSettings& cutoff_;
  uint64_t min_row_count_;
  uint64_t max_row_count_;
  bool has_min_rate_;
  bool has_max_rate_;
  std::vector<RateMargin> rate_margins_;
};

}  // namespace exactsplit
