#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "encoding/histogram_view.h"
#include "model/column.h"
#include "scoring/class_counts.h"
#include "scoring/randomization/advice.h"
#include "scoring/randomization/outcome_levels.h"

// The check for a column that predicts both the treatment and the label. All functions are thread-safe.
namespace exactsplit {

inline constexpr std::string_view kBalanceCheckOption = "treatment.check_balance=false";

inline bool needs_confounding_check(const Settings& settings) {
  return settings.format >= 2 && settings.treatment.check_balance && settings.get_treatment_count() > 1;
}

// Returns the end of each group of a column's bins, which is the beginning of the next.
std::vector<uint32_t> list_group_ends(ColumnKind kind, uint32_t bin_count);

// Returns the counts of those groups of a column's bins that have rows.
std::vector<ClassCounts> group_bins(ColumnKind kind, HistogramView<const uint32_t> histogram);
std::vector<ClassCounts> group_bins(ColumnKind kind, HistogramView<const uint64_t> histogram);

// Returns whether the treatments' distributions over `groups` move an uplift by more than its standard error. Each
// group has rows and their sums. Treatments without rows are ignored, and the control must have
// some.
// If `has_amounts`, of which a few may be extreme, that error uses the groups' median variance if it is below the
// total one.
bool has_biased_uplift(std::span<const Totals> groups, const Rational& design_effect, bool has_amounts = false);

// Returns the excess of `groups`, which are level counts, if it is positive and has_biased_uplift. Groups and
// treatments without rows are ignored. Returns nothing if the control has no rows.
std::optional<Rational> compute_confounding_excess(std::span<const ClassCounts> groups, const Rational& design_effect,
                                                   const OutcomeLevels& levels = {});

// Returns a step result with the column's name, excess and `advice`, or nothing if the column passes the check.
std::optional<Bytes> create_confounding_entry(std::string_view column_name, std::span<const ClassCounts> groups,
                                              const Rational& design_effect);

// Returns the entry of a column with a positive `excess`.
Bytes encode_confounding_entry(std::string_view column_name, const Rational& excess, const RangeAdvice& advice = {});
// The result refers to `entry`.
std::string_view get_confounding_column(ByteView entry);

// Keeps the entry with the greater excess, or on a tie the first name. Throws kInternal for malformed bytes.
void merge_confounding_entry(ByteView entry, Bytes& merged);

// Throws kRefused, naming the entry's column, the `stratum` and the `option` that skips the check.
[[noreturn]] void throw_confounding_error(ByteView entry, std::string_view option = kBalanceCheckOption,
                                          const std::optional<std::string>& stratum = std::nullopt);

}  // namespace exactsplit
