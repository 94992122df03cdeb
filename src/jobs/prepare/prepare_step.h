#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "shard/bin_source.h"
#include "step/summary_step.h"

namespace exactsplit {

// What the first holders found when they finished each task. A worker that is lost later still counts.
struct PreparedTotals {
  uint64_t stored_bytes = 0;    // On their disks.
  uint64_t unstored_bytes = 0;  // Without room there.
  uint64_t new_bytes = 0;       // The part of both that this job has built or fetched.
  uint64_t uploaded_bytes = 0;
};

// Returns a step that gives the holders of each column group its blocks, and uploads them to `archive_uri` unless that
// is empty. `columns` is not empty, and in name order. The referenced objects must outlive the step.
std::unique_ptr<Step> create_prepare_step(const BinSource& source, const std::vector<const ManifestColumn*>& columns,
                                          const std::string& archive_uri, ProgressRange progress);

// Returns a step that gives the last `fraction` of the column groups to their second holders, and each member the score
// columns of its own rows, or null if there are neither.
std::unique_ptr<Step> create_second_copy_step(const BinSource& source,
                                              const std::vector<const ManifestColumn*>& columns, double fraction,
                                              ProgressRange progress);

PreparedTotals read_prepare_decision(const ResultEntries& decision);

}  // namespace exactsplit
