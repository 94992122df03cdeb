#pragma once

#include "model/manifest.h"
#include "model/policy.h"

// Detect a policy that was edited by hand, and throw kRefused. A threshold that was moved to another edge leaves no
// trace. Thread-safe.
namespace exactsplit {

// Checks that the counts add up, and recomputes each gain, treatment and cutoff value from them.
void check_policy_counts(const Policy& policy);

// Checks that each threshold and category is an edge of `manifest`, which has the digest policy.manifest.
void check_policy_edges(const Policy& policy, const Manifest& manifest);

}  // namespace exactsplit
