#pragma once

#include <memory>
#include <span>
#include <vector>

#include "jobs/train/score_step.h"

namespace exactsplit {

// Returns the step that searches the job's cutoffs of `scope`, or null if there is none. `nodes` is the finished tree.
// The arguments must outlive the step.
std::unique_ptr<Step> create_cutoff_step(const JobContext& context, const Manifest& manifest,
                                         const NodeCounter& counter, std::span<const PolicyNode> nodes, Scope scope,
                                         ProgressRange progress);

// Returns the cutoff of one entry of that step's decision. Throws kRefused if it fails the balance check.
PolicyCutoff read_cutoff_entry(const Settings& settings, const Manifest& manifest, const PolicyNode& node,
                               uint32_t cutoff_index, ByteView entry);

}  // namespace exactsplit
