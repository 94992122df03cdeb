#pragma once

#include <memory>
#include <string>

#include "shard/shard_fingerprints.h"
#include "step/summary_step.h"

namespace exactsplit {

// Returns the step that sums the fingerprints of all shards. `fingerprints` must outlive it.
std::unique_ptr<SummaryStep> create_fingerprint_step(const ShardFingerprints& fingerprints, ProgressRange progress);

// Returns the data fingerprint in that step's decision, in hexadecimal.
std::string read_fingerprint_decision(const ResultEntries& decision);

}  // namespace exactsplit
