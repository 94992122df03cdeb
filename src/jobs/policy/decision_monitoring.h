#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>

#include "jobs/policy/decision_counts.h"

// Compares a policy's decisions on new rows with its training counts and constraints. Thread-safe.
namespace exactsplit {

// Returns the names of the fraction constraints that a selection violates, and with labels those of the rate
// constraints.
std::vector<std::string> list_violations(const CutoffSettings& cutoff, CountSpan scope_counts,
                                         CountSpan selected_counts);

// Returns the population stability index for the row counts of the same categories now and in training.
double compute_psi(std::span<const double> row_counts, std::span<const double> training_row_counts);

// Returns the population stability index that sampling noise alone rarely exceeds. Both row counts must be positive.
double compute_psi_noise_limit(double category_count, double row_count, double training_row_count);

// Returns the members "stability" and "violations" of docs/analysis.md.
nlohmann::json monitor_decisions(const Policy& policy, const PolicyRouter& router, const DecisionCounts& counts);

// Returns the usage of a share or cost limit. `sizes` are the rows that get each treatment, or their weights.
Rational compute_limit_usage(const LimitSettings& limit, std::span<const Rational> sizes);

// Adds a violation to the result of monitor_decisions if `usage` exceeds settings.constraints->limits[index].
void monitor_limit(const Settings& settings, size_t index, const Rational& usage, nlohmann::json& summary);

// Returns an object with the row count of each treatment's name.
nlohmann::json describe_treatment_row_counts(const Settings& settings, std::span<const uint64_t> row_counts);

// By index in policy.nodes: the rows that policy.allocation selects, and the other rows. A node with a split has zeros.
using AllocationCounts = std::vector<std::array<uint64_t, 2>>;

// Returns the counts that the policy records, as get_training_counts does.
AllocationCounts get_training_allocation_counts(const Policy& policy);

// Adds to the result of monitor_decisions the stability of the selection in the leaves that have a threshold, if any.
void monitor_thresholds(const Policy& policy, const AllocationCounts& counts, nlohmann::json& summary);

// Adds to the result of monitor_decisions the rows that get each treatment, and the violations of the share and cost
// limits of settings.constraints.
void monitor_limits(const Policy& policy, const AllocationCounts& counts, nlohmann::json& summary);

}  // namespace exactsplit
