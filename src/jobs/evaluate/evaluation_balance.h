#pragma once

#include <map>
#include <optional>

#include "jobs/decision_counts.h"
#include "jobs/evaluate/column_binner.h"
#include "jobs/inspect/schema_step.h"
#include "model/column.h"
#include "step/summary_step.h"

// The confounding check of an evaluation. A `context` must outlive its step.
namespace exactsplit {

// By name. A policy does not record the kind of a feature without a split, so that of stored text is at first unknown.
using BalanceColumns = std::map<std::string, std::optional<ColumnKind>>;

// Returns the split features, scores and filter columns, and those of the policy's other features and filter columns
// that all files have.
BalanceColumns list_balance_columns(const JobContext& context, const Policy& policy, const InputSchema& schema);

// Returns the step that counts the non-numeric cells of the `columns` of unknown kind, or null if there are none.
std::unique_ptr<Step> create_column_kind_step(const JobContext& context, const BalanceColumns& columns,
                                              ProgressRange progress);
void apply_column_kind_decision(const ResultEntries& decision, BalanceColumns& columns);

// Returns the step that finds the most confounded column of each stratum, or null if there are no `binners`. `policy`
// must have the stratum of every row.
std::unique_ptr<Step> create_column_balance_step(const JobContext& context, const Policy& policy,
                                                 std::vector<ColumnBinner> binners, ProgressRange progress);
// Throws kRefused if there is one.
void check_column_balance_decision(const Policy& policy, const ResultEntries& decision);

// Throws kRefused if the treatment is confounded with the leaves of a stratum, or with the selection of a cutoff within
// its scope.
void check_decision_balance(const Policy& policy, const DecisionCounts& counts);

}  // namespace exactsplit
