#include "jobs/memory_demand.h"

#include <algorithm>

#include "cache/memory_limit.h"
#include "encoding/histogram_view.h"
#include "input/dataset.h"
#include "jobs/freeze/column_freezer.h"
#include "model/job.h"

namespace exactsplit {
namespace {

// The edge, the decisions that it came from, and its encoding.
constexpr uint64_t kBytesPerEdge = 16;
constexpr uint64_t kNegligibleBytes = kMebibyte;

uint32_t get_max_edge_count(const JobContext& context) {
  return std::min<uint64_t>(context.job->max_bins, context.dataset->get_row_count());
}

// Dense 64-bit counts, and as much for each nonzero count in the encoded partial sums of their tile.
uint64_t estimate_histogram_bytes(const JobContext& context, const MemoryDemand& demand) {
  if (context.kind == "freeze") return 0;
  const uint64_t cell_count =
      HistogramShape{context.job->settings.get_class_count(), demand.max_bin_count}.get_cell_count();
  return (cell_count + std::min(cell_count, context.dataset->get_row_count())) * sizeof(uint64_t);
}

uint64_t estimate_freeze_bytes(const JobContext& context, const MemoryDemand& demand) {
  const uint64_t size_bytes = get_max_edge_count(context) * get_bytes_per_freeze_target(context);
  return demand.has_quantile_search && size_bytes > kMaxUnchargedScratchBytes ? size_bytes : 0;
}

uint64_t estimate_reserved_bytes(const JobContext& context, const MemoryDemand& demand) {
  return demand.edge_count * kBytesPerEdge +
         std::max(estimate_histogram_bytes(context, demand), estimate_freeze_bytes(context, demand));
}

// A quarter remains for partial sums and the state of a shard.
uint64_t estimate_cache_bytes(const JobContext& context, const MemoryDemand& demand) {
  return estimate_reserved_bytes(context, demand) / 3 * 4;
}

// Assumes that each unfrozen column gets as many edges as a numeric one can have.
MemoryDemand project_final_demand(const JobContext& context, MemoryDemand demand) {
  if (demand.unfrozen_column_count == 0) return demand;
  demand.edge_count += demand.unfrozen_column_count * get_max_edge_count(context);
  demand.max_bin_count = std::max(demand.max_bin_count, get_max_edge_count(context) + 2);
  demand.has_quantile_search = true;
  return demand;
}

}  // namespace

void MemoryDemand::add_column(const ManifestColumn& column) {
  edge_count += column.get_edge_count();
  max_bin_count = std::max(max_bin_count, column.get_bin_count());
}

uint64_t get_bytes_per_freeze_target(const JobContext& context) { return is_single_round_freeze(context) ? 128 : 512; }

std::optional<Reservation> reserve_job_memory(const JobContext& context, const MemoryDemand& demand) {
  if (estimate_cache_bytes(context, demand) > std::max(context.cluster.cache_bytes, kNegligibleBytes)) {
    const uint64_t memory_limit =
        compute_sufficient_memory_limit(estimate_cache_bytes(context, project_final_demand(context, demand)));
    throw_refused(
        "cannot run the job within the workers' memory: its bin edges and histograms need --memory-limit {}MiB on each "
        "worker; raise the limit, or use fewer features, bins or treatments",
        memory_limit / kMebibyte);
  }
  return context.cache->try_reserve(estimate_reserved_bytes(context, demand));
}

}  // namespace exactsplit
