#pragma once

#include <optional>
#include <string>
#include <vector>

#include "jobs/policy/training_files.h"
#include "scoring/policy/policy_check.h"

// The store's index of the policies that its jobs computed, by compute_counts_digest. All functions block and throw as
// Store does.
namespace exactsplit {

class Store;

// The entry is durable after the store's next durable put, such as that of the job's outcome.
void put_policy_entry(Store& store, const std::string& counts_digest, const PolicyEntry& entry,
                      const std::optional<TrainingFiles>& files = std::nullopt);

// Returns the `files` of the entry. Those of release 0.6.0 and earlier have none.
std::optional<TrainingFiles> read_training_files(Store& store, const std::string& counts_digest,
                                                 const PolicyEntry& entry);

// Records that all results of earlier releases with `counts_digest` and `manifest_digest` have their entries.
void mark_policy_search(Store& store, const std::string& counts_digest, const std::string& manifest_digest);

// Records that the job of `entry` counted no other spelling of a manifest's interval as "any other text". A policy does
// not show that. Does nothing unless `policy` splits on an interval. Durable like put_policy_entry.
void mark_intervals_matched(Store& store, const Policy& policy, const PolicyEntry& entry);

// Returns whether mark_intervals_matched has recorded `policy`.
bool has_matched_intervals(Store& store, const Policy& policy);

struct PolicyListing {
  std::vector<PolicyEntry> entries;
  std::vector<std::string> searched_manifest_digests;  // Those of mark_policy_search.
};

// Costs one listing, which does not grow with the number of other jobs.
PolicyListing list_policy_entries(Store& store, const std::string& counts_digest);

}  // namespace exactsplit
