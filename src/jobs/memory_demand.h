#pragma once

#include "model/manifest.h"
#include "step/job_context.h"

// A job's state is the memory that each of its workers needs however few rows it has: the parameters, the bin edges,
// one histogram and the policy.
namespace exactsplit {

// What determines the size of the state.
struct MemoryDemand {
  uint64_t edge_count = 0;     // Of the columns whose edges are known.
  uint32_t max_bin_count = 0;  // Of those columns.
  uint64_t unfrozen_column_count = 0;
  // Whether a column needs more than the first round of freezing, which suffices for few distinct values.
  bool has_quantile_search = false;
  uint64_t node_count = 0;
  bool has_cutoffs = false;  // Whether the policy also has the cutoffs of those nodes.

  void add_column(const ManifestColumn& column);
};

// Returns the demand of a job that has run no step.
MemoryDemand create_initial_demand(const std::string& kind, const Job& job);

// The memory that the search for one edge takes while its column is being frozen.
uint64_t get_bytes_per_freeze_target(const JobContext& context);

// Returns the greatest size that the state of a job can reach on any data of `row_count` rows.
uint64_t estimate_max_state_bytes(const std::string& kind, const nlohmann::json& parameters, const Job& job,
                                  uint64_t row_count);

// Each of these replaces the job's charge to the cache, which lasts until the job ends. They throw kRefused, naming a
// sufficient --memory-limit, if the state does not fit in a member's cache.
void reserve_job_memory(const JobContext& context, const MemoryDemand& demand);
// Charges the manifest and `node_count` nodes. That also covers the search of their leaves, and adding the children.
void reserve_tree_memory(const JobContext& context, const Manifest& manifest, uint64_t node_count);
// Charges the manifest and the whole policy of a finished tree.
void reserve_policy_memory(const JobContext& context, const Manifest& manifest, uint64_t node_count);

}  // namespace exactsplit
