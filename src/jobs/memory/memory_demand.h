#pragma once

#include "jobs/memory/policy_memory.h"
#include "model/job.h"
#include "model/manifest.h"
#include "scoring/stratum.h"
#include "step/job_context.h"

// A job's state is the memory that each of its workers needs however few rows it has: the parameters, the columns,
// the bin edges and categories, one histogram and the policy.
namespace exactsplit {

// What determines the size of the state.
struct MemoryDemand {
  uint64_t edge_count = 0;     // Of the columns whose edges are known.
  uint32_t max_bin_count = 0;  // Of those columns.
  uint64_t category_count = 0;
  uint64_t category_text_bytes = 0;
  uint64_t unfrozen_column_count = 0;
  uint64_t unfrozen_categorical_count = 0;  // The part of unfrozen_column_count.
  // Whether a column needs more than the first round of freezing, which suffices for few distinct values.
  bool has_quantile_search = false;
  uint64_t node_count = 0;
  bool has_cutoffs = false;  // Whether the policy also has the cutoffs of those nodes.
  PolicyTextSizes text_sizes;

  void add_column(const ManifestColumn& column);
};

// Returns the demand of a job that has run no step.
MemoryDemand create_initial_demand(const std::string& kind, const Job& job);

// Returns whether numeric columns are frozen in one round, which caches nothing. That is so for inputs that usually fit
// in one shard. It does not depend on the actual shards, because a decision must be the same under every plan.
bool is_single_round_freeze(const JobContext& context);

// The memory that the search for one edge takes while its column is being frozen.
uint64_t get_bytes_per_freeze_target(const JobContext& context);

// Returns the memory that a worker needs for `category_count` categories whose texts have `text_bytes` in total.
uint64_t estimate_category_memory(uint64_t category_count, uint64_t text_bytes);
// The length that is assumed for categories that have not been read.
inline constexpr uint64_t kAssumedCategoryBytes = 40;

// Returns the size of the state before the first step.
uint64_t estimate_min_state_bytes(const std::string& kind, const nlohmann::json& parameters, const Job& job,
                                  uint64_t row_count);
// Returns the greatest size that the state of a job can reach on any data of `row_count` rows, unless its categories
// or strata are longer than kAssumedCategoryBytes.
uint64_t estimate_max_state_bytes(const std::string& kind, const nlohmann::json& parameters, const Job& job,
                                  uint64_t row_count);
// Returns the same if the categorical columns have few values, and the tree has at most 10 levels. `manifest_bytes` is
// the encoded size of the cited manifest, or 0.
uint64_t estimate_expected_state_bytes(const std::string& kind, const nlohmann::json& parameters, const Job& job,
                                       uint64_t row_count, uint64_t manifest_bytes);

// The row count that is assumed for input that has not been pinned.
inline constexpr uint64_t kAssumedRowCount = uint64_t{1} << 32;

// Describes a job whose lists are too long to hold.
struct JobBounds {
  Job job;  // Has only the feature and the cutoff with the longest names, and no columns.
  uint64_t row_count = kAssumedRowCount;
  uint64_t column_count = 0;
  uint64_t categorical_count = 0;
  uint64_t cutoff_count = 0;
  uint64_t leaf_cutoff_count = 0;  // The part of cutoff_count.
};

// Bounds the estimate_max_state_bytes of such a job, without its parameters.
uint64_t estimate_bounded_state_bytes(const std::string& kind, const JobBounds& bounds);

// Each of these replaces the job's charge to the cache, which lasts until the job ends. They throw kRefused, naming a
// sufficient --memory-limit, if the state does not fit in this worker's cache.
void reserve_job_memory(const JobContext& context, const MemoryDemand& demand);
// Charges the manifest and `node_count` nodes. That also covers the search of their leaves, and adding the children.
void reserve_tree_memory(const JobContext& context, const Manifest& manifest, uint64_t node_count,
                         StratumSpan strata = {});
// Charges the manifest and the whole policy of a finished tree.
void reserve_policy_memory(const JobContext& context, const Manifest& manifest, uint64_t node_count,
                           StratumSpan strata);

// Returns the estimate_json_memory of policies above which no job fits in a cache of `cache_bytes`.
uint64_t compute_max_policy_bytes(uint64_t cache_bytes);

}  // namespace exactsplit
