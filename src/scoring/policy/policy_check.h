#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "model/manifest.h"
#include "model/policy.h"

// Detect a policy that was edited by hand. The checks throw kRefused. Thread-safe.
namespace exactsplit {

// A policy that a job of a store computed.
struct PolicyEntry {
  std::string digest;
  std::string job_id;
};

// Returns the digest of `policy` without the rules of its splits and the thresholds of its cutoffs. These are the parts
// that the counts do not determine, so a policy has the same result before and after an edit of them.
std::string compute_counts_digest(Policy policy);

// Checks that the counts add up, and recomputes each gain, treatment and cutoff value from them.
void check_policy_counts(const Policy& policy);

// Checks that each threshold and category is an edge of `manifest`, which has the digest policy.manifest.
void check_policy_edges(const Policy& policy, const Manifest& manifest);

// The same, but an error names no edge, for a caller that may not read `manifest`.
void check_edges_of_hidden_manifest(const Policy& policy, const Manifest& manifest);

// Checks that `policy` is one of `entries`, which are those of a store with its counts digest, if there are any.
// Otherwise calls `check_edges`, which compares it with the manifest if that store has it.
void check_policy_origin(const Policy& policy, std::span<const PolicyEntry> entries,
                         const std::function<void()>& check_edges);

}  // namespace exactsplit
