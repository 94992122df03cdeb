#pragma once

#include <string>
#include <string_view>

#include "model/policy.h"

// Why a policy assigns each treatment, from its training counts. Each result is one line. Thread-safe.
namespace exactsplit {

inline constexpr std::string_view kNoEvidenceText = "No treatment has enough evidence, so every leaf gets the control.";
inline constexpr std::string_view kUpliftCutoffText =
    "Where this cutoff is used, it replaces the leaf's treatment: selected rows get its own, and all others the "
    "control.";

// Returns whether the policy has several treatments, and every leaf gets the control.
bool assigns_only_control(const Policy& policy);

// Returns a sentence with the z scores that the root and other nodes need to change their treatment.
std::string describe_required_evidence(const Policy& policy);

// Returns where the node's treatment was chosen, and why it was kept:
// `a replaced control in node 2 at z = 7.10; the best alternative here, b, has z = 1.20`. Requires several treatments.
std::string describe_evidence(const Policy& policy, const PolicyNode& node);

// Returns text such as ` instead of the leaf's a` if the treatment of `rule` differs from its leaf's, or else nothing.
std::string describe_replaced_treatment(const Policy& policy, const PolicyCutoff& rule);

// Returns the positive rate of the rows of `treatment` as a percentage, or "-" without such rows.
std::string format_positive_rate(const ClassCounts& counts, uint32_t treatment);

}  // namespace exactsplit
