#include "jobs/memory/memory_demand.h"

#include <algorithm>

#include "cache/cache.h"
#include "cache/memory_limit.h"
#include "common/canonical_json.h"
#include "counting/statistic.h"
#include "input/dataset.h"
#include "input/paths/file_uri.h"
#include "model/job.h"
#include "model/json_memory.h"
#include "step/program_traits.h"

namespace exactsplit {
namespace {

// The edge, the decisions that it came from, and its encoding.
constexpr uint64_t kBytesPerEdge = 16;
constexpr uint64_t kBytesPerSingleRoundTarget = 128;
constexpr uint64_t kBytesPerSearchTarget = 512;
// Up to this size, sending a column's distinct values costs less than further rounds do.
constexpr uint64_t kMaxSmallColumnRows = uint64_t{1} << 16;
// A column has several names, a manifest entry, tiles and results. The process's memory covers the first columns.
constexpr uint64_t kBytesPerColumn = 3072;
constexpr uint64_t kUnchargedColumnCount = 4096;

// What is known of a job before it has a plan.
struct JobSize {
  const std::string& kind;
  const nlohmann::json& parameters;
  const Job& job;
  uint64_t row_count = 0;
  uint64_t bytes_per_freeze_target = kBytesPerSearchTarget;
  uint64_t max_category_count = kMaxEdgeCount;  // Of one column.

  [[nodiscard]] uint32_t get_max_edge_count() const { return std::min<uint64_t>(job.max_bins, row_count); }
};

uint64_t estimate_histogram_bytes(const JobSize& size, const MemoryDemand& demand) {
  if (!get_program_traits(size.kind).counts_histograms) return 0;
  return create_statistic(size.job.settings)->estimate_merge_size(demand.max_bin_count, size.row_count);
}

uint64_t estimate_freeze_bytes(const JobSize& size, const MemoryDemand& demand) {
  const uint64_t size_bytes = size.get_max_edge_count() * size.bytes_per_freeze_target;
  return demand.has_quantile_search && size_bytes > kMaxUnchargedScratchBytes ? size_bytes : 0;
}

uint64_t estimate_state_bytes(const JobSize& size, const MemoryDemand& demand) {
  const Settings& settings = size.job.settings;
  const uint64_t copy_count = get_program_traits(size.kind).parameter_copy_count;
  const uint64_t column_count = std::max<uint64_t>(size.job.columns.size(), kUnchargedColumnCount);
  return copy_count * estimate_json_memory(size.parameters.dump()) + demand.edge_count * kBytesPerEdge +
         (column_count - kUnchargedColumnCount) * kBytesPerColumn +
         estimate_category_memory(demand.category_count, demand.category_text_bytes) +
         std::max(estimate_histogram_bytes(size, demand), estimate_freeze_bytes(size, demand)) +
         estimate_tree_memory(settings, size.row_count, demand.node_count, demand.text_sizes) +
         (demand.has_cutoffs ? estimate_cutoff_memory(settings, size.row_count, demand.node_count, demand.text_sizes)
                             : 0);
}

// Assumes that each unfrozen column gets as many edges or categories as it can have, and that an unfinished tree gets
// as many nodes as its settings allow.
MemoryDemand project_final_demand(const JobSize& size, MemoryDemand demand) {
  if (get_program_traits(size.kind).grows_policy && !demand.has_cutoffs) {
    demand.node_count = std::max(demand.node_count, compute_max_node_count(size.job.settings, size.row_count));
    demand.has_cutoffs = true;
    // A text that has not been read may have this length.
    if (demand.text_sizes.stratum_size == 0 && size.job.settings.treatment.strata)
      demand.text_sizes.stratum_size = kAssumedCategoryBytes;
    if (demand.unfrozen_categorical_count > 0)
      demand.text_sizes.category_size = std::max(demand.text_sizes.category_size, kAssumedCategoryBytes);
  }
  if (demand.unfrozen_column_count == 0) return demand;
  demand.edge_count += demand.unfrozen_column_count * size.get_max_edge_count();
  demand.max_bin_count = std::max(demand.max_bin_count, size.get_max_edge_count() + 2);
  demand.has_quantile_search = true;
  if (demand.unfrozen_categorical_count == 0) return demand;
  const uint32_t max_category_count = std::min(size.max_category_count, size.row_count);
  const uint64_t category_count = demand.unfrozen_categorical_count * max_category_count;
  const uint64_t mean_text_bytes = demand.category_text_bytes / std::max<uint64_t>(demand.category_count, 1) + 1;
  demand.edge_count += category_count;
  demand.category_count += category_count;
  demand.category_text_bytes += category_count * std::max(mean_text_bytes, kAssumedCategoryBytes);
  demand.max_bin_count = std::max(demand.max_bin_count, max_category_count + 2);
  return demand;
}

MemoryDemand create_column_demand(const std::string& kind, uint64_t column_count, uint64_t categorical_count) {
  if (!get_program_traits(kind).freezes_columns) return {};
  return {.unfrozen_column_count = column_count, .unfrozen_categorical_count = categorical_count};
}

void reserve_with_manifest(const JobContext& context, const Manifest& manifest, StratumSpan strata,
                           MemoryDemand demand) {
  for (const Stratum& stratum : strata) {
    if (!stratum.text) continue;
    demand.category_text_bytes += stratum.text->size();  // It has as many copies as a category.
    demand.text_sizes.stratum_size = std::max(demand.text_sizes.stratum_size, quote_text(*stratum.text).size());
  }
  for (const ManifestColumn* column : manifest.select_columns(context.job->columns)) demand.add_column(*column);
  reserve_job_memory(context, demand);
}

}  // namespace

void MemoryDemand::add_column(const ManifestColumn& column) {
  edge_count += column.get_edge_count();
  max_bin_count = std::max(max_bin_count, column.get_bin_count());
  category_count += column.categories.size();
  for (const std::string& category : column.categories) category_text_bytes += category.size();
  const auto longest = std::ranges::max_element(column.categories, {}, &std::string::size);
  if (longest != column.categories.end())
    text_sizes.category_size = std::max(text_sizes.category_size, quote_text(*longest).size());
}

uint64_t estimate_category_memory(uint64_t category_count, uint64_t text_bytes) {
  // The string. kBytesPerEdge covers the binner's slots.
  constexpr uint64_t kBytesPerCategory = 32;
  // Only texts of over 15 bytes have a heap block. Its overhead is phased in between mean lengths of 8 and 16 bytes.
  constexpr uint64_t kMaxHeapOverheadBytes = 32;
  constexpr uint64_t kInlineTextBytes = 8;
  const uint64_t excess_text_bytes = text_bytes - std::min(text_bytes, category_count * kInlineTextBytes);
  const uint64_t heap_overhead_bytes =
      kMaxHeapOverheadBytes * std::min(category_count, excess_text_bytes / kInlineTextBytes);
  // The manifest, the decision, the encoded manifest and the store's object.
  constexpr uint64_t kTextCopyCount = 4;
  return category_count * kBytesPerCategory + heap_overhead_bytes + text_bytes * kTextCopyCount;
}

uint64_t compute_max_policy_bytes(uint64_t cache_bytes) {
  return std::max(compute_max_state_bytes(cache_bytes), kMebibyte) / kDefaultParameterCopyCount;
}

MemoryDemand create_initial_demand(const std::string& kind, const Job& job) {
  const uint64_t categorical_count = std::ranges::count(job.columns, ColumnKind::kCategorical, &JobColumn::kind);
  return create_column_demand(kind, job.columns.size(), categorical_count);
}

uint64_t estimate_min_state_bytes(const std::string& kind, const nlohmann::json& parameters, const Job& job,
                                  uint64_t row_count) {
  return estimate_state_bytes({kind, parameters, job, row_count}, create_initial_demand(kind, job));
}

bool is_single_round_freeze(const JobContext& context) {
  // A job with local input adds every worker that starts. The others stay on their one worker.
  const bool has_one_member =
      context.cluster.worker_count == 1 && std::ranges::none_of(context.job->input.paths, is_local_uri);
  const uint64_t max_row_count = has_one_member ? context.cluster.shard_rows : kMaxSmallColumnRows;
  return context.dataset->get_row_count() <= max_row_count;
}

uint64_t get_bytes_per_freeze_target(const JobContext& context) {
  return is_single_round_freeze(context) ? kBytesPerSingleRoundTarget : kBytesPerSearchTarget;
}

uint64_t estimate_max_state_bytes(const std::string& kind, const nlohmann::json& parameters, const Job& job,
                                  uint64_t row_count) {
  const JobSize size{kind, parameters, job, row_count};
  return estimate_state_bytes(size, project_final_demand(size, create_initial_demand(kind, job)));
}

uint64_t estimate_expected_state_bytes(const std::string& kind, const nlohmann::json& parameters, const Job& job,
                                       uint64_t row_count, uint64_t manifest_bytes) {
  constexpr uint64_t kExpectedCategoryCount = 256;
  constexpr uint64_t kExpectedNodeCount = 2047;
  const JobSize size{kind, parameters, job, row_count, kBytesPerSearchTarget, kExpectedCategoryCount};
  MemoryDemand demand = project_final_demand(size, create_initial_demand(kind, job));
  demand.node_count = std::min(demand.node_count, kExpectedNodeCount);
  // A manifest is decoded before its categories are reserved, so it counts as if it held only short ones.
  constexpr uint64_t kEncodedCategoryBytes = 4;
  const uint64_t category_count =
      std::min(manifest_bytes / kEncodedCategoryBytes, demand.unfrozen_categorical_count * kMaxEdgeCount);
  demand.edge_count += category_count;
  demand.category_count += category_count;
  demand.category_text_bytes += category_count * kEncodedCategoryBytes;
  return std::min(estimate_state_bytes(size, demand), estimate_max_state_bytes(kind, parameters, job, row_count));
}

uint64_t estimate_bounded_state_bytes(const std::string& kind, const JobBounds& bounds) {
  const nlohmann::json parameters;
  const JobSize size{kind, parameters, bounds.job, bounds.row_count};
  const MemoryDemand demand =
      project_final_demand(size, create_column_demand(kind, bounds.column_count, bounds.categorical_count));
  const uint64_t size_bytes = estimate_state_bytes(size, demand) + bounds.column_count * kBytesPerColumn;
  if (!demand.has_cutoffs) return size_bytes;
  const auto estimate_one_cutoff = [&](Scope scope) {
    Settings settings = bounds.job.settings;
    settings.cutoffs.at(0).scope = scope;
    return estimate_cutoff_memory(settings, bounds.row_count, demand.node_count, demand.text_sizes);
  };
  return size_bytes + bounds.cutoff_count * estimate_one_cutoff(Scope::kGlobal) +
         bounds.leaf_cutoff_count * estimate_one_cutoff(Scope::kLeaf);
}

void reserve_job_memory(const JobContext& context, const MemoryDemand& demand) {
  const JobSize size{context.kind, context.parameters, *context.job, context.dataset->get_row_count(),
                     get_bytes_per_freeze_target(context)};
  context.cache->reserve_state(estimate_state_bytes(size, demand),
                               estimate_state_bytes(size, project_final_demand(size, demand)));
}

void reserve_tree_memory(const JobContext& context, const Manifest& manifest, uint64_t node_count, StratumSpan strata) {
  reserve_with_manifest(context, manifest, strata, {.node_count = node_count});
}

void reserve_policy_memory(const JobContext& context, const Manifest& manifest, uint64_t node_count,
                           StratumSpan strata) {
  reserve_with_manifest(context, manifest, strata, {.node_count = node_count, .has_cutoffs = true});
}

}  // namespace exactsplit
