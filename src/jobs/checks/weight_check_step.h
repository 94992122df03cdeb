#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "jobs/checks/column_scan_step.h"
#include "model/settings.h"
#include "model/sums.h"

// The propensity check of docs/amounts.md on the rows of an evaluation with sums. Thread-safe.
namespace exactsplit {

// Returns whether the treatments' weights depend on the `groups` of one stratum. It ignores treatments without rows.
bool are_weights_unbalanced(const Settings& settings, const std::vector<Totals>& groups);

// Throws kRefused. `grouping` is a text such as `column "age"`.
[[noreturn]] void throw_unbalanced_weights(const Settings& settings, std::string_view grouping,
                                           std::string_view advice = "");

// Returns the step that checks each column, or null if there is none. Its decision has an entry under the index of each
// column that fails. It skips the fine groupings of a randomization unit in `findings`. The job has weights, and the
// references must outlive the step.
std::unique_ptr<Step> create_weight_check_step(const JobContext& context, const ColumnScan& scan,
                                               ProgressRange progress, std::span<const ColumnFindings> findings = {});

// Lets later jobs on these rows skip the columns that have passed.
void keep_weight_check_decision(const JobContext& context, const ColumnScan& scan, const ResultEntries& decision);

}  // namespace exactsplit
