#pragma once

#include <optional>

#include "cache/cache.h"
#include "model/manifest.h"
#include "step/job_context.h"

namespace exactsplit {

// What determines the memory that each worker of a job needs however few rows it has.
struct MemoryDemand {
  uint64_t edge_count = 0;     // Of the columns whose edges are known.
  uint32_t max_bin_count = 0;  // Of those columns.
  uint64_t unfrozen_column_count = 0;
  // Whether a column needs more than the first round of freezing, which suffices for few distinct values.
  bool has_quantile_search = false;

  void add_column(const ManifestColumn& column);
};

// The memory that the search for one edge takes while its column is being frozen.
uint64_t get_bytes_per_freeze_target(const JobContext& context);

// Charges the edges to the cache, and one dense histogram or one column that is being frozen. Returns nothing if other
// jobs leave no room. Throws kRefused, naming a sufficient --memory-limit, if they do not fit in the cluster's smallest
// cache.
std::optional<Reservation> reserve_job_memory(const JobContext& context, const MemoryDemand& demand);

}  // namespace exactsplit
