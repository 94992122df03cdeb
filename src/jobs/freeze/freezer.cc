#include "jobs/freeze/freezer.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <vector>

#include "input/dataset.h"
#include "input/io/read_pipeline.h"
#include "jobs/freeze/freeze_step.h"
#include "jobs/memory/memory_demand.h"
#include "model/job.h"

namespace exactsplit {
namespace {

// Returns how many columns a step starts at most: enough to occupy all threads and to amortize the step's latency,
// which grows with the cluster. Further columns would need new pages, instead of reusing those of finished columns.
size_t compute_max_new_column_count(const JobContext& context) {
  // Bound the size of a decision.
  constexpr uint64_t kMaxSingleRoundTargets = uint64_t{1} << 23;
  constexpr uint64_t kMaxNewTargets = uint64_t{1} << 20;
  const uint64_t max_bins = context.job->max_bins;
  if (is_single_round_freeze(context)) return kMaxSingleRoundTargets / max_bins;

  const uint64_t cells_per_thread = uint64_t{should_hold_values(context) ? 3U : 12U} << 20;
  const auto latency_factor = static_cast<uint64_t>(3 * std::sqrt(context.cluster.worker_count)) - 2;
  const uint64_t cell_count = context.cluster.thread_count * cells_per_thread * latency_factor;
  return std::min(cell_count / estimate_worker_row_count(context) + 1, kMaxNewTargets / max_bins);
}

std::vector<uint32_t> sort_columns_by_storage_order(const JobContext& context) {
  std::vector<std::string> names(context.job->columns.size());
  std::ranges::transform(context.job->columns, names.begin(), &JobColumn::name);
  return context.dataset->sort_by_storage_order(names);
}

// A step reads few columns, so its requests also fetch those of the next steps. Returns null unless the input is on S3.
std::shared_ptr<ReadAhead> share_read_ahead(const JobContext& context, std::span<const uint32_t> column_order) {
  if (!context.dataset->is_remote()) return nullptr;
  std::vector<std::string> names;
  for (const uint32_t index : column_order) names.push_back(context.job->columns[index].name);
  return context.dataset->get_read_pipeline().share_read_ahead(std::move(names));
}

// Spreads the columns from `first_new_index` on evenly among the others, whose computation then overlaps their reads.
std::vector<ActiveColumn> interleave_new_columns(std::vector<ActiveColumn> columns, size_t first_new_index) {
  std::vector<ActiveColumn> interleaved(columns.size());
  size_t old_index = 0;
  size_t new_index = first_new_index;
  for (size_t index = 0; index < columns.size(); ++index) {
    const bool is_old = old_index < (index + 1) * first_new_index / columns.size();
    interleaved[index] = std::move(columns[is_old ? old_index++ : new_index++]);
  }
  return interleaved;
}

}  // namespace

// Each step starts some columns and continues all unfinished ones, so the rounds of a column add few steps.
class Freezer::Implementation {
 public:
  Implementation(const JobContext& context, FrozenColumnCallback on_frozen_column)
      : context_(context),
        on_frozen_column_(std::move(on_frozen_column)),
        column_order_(sort_columns_by_storage_order(context)),
        read_ahead_(share_read_ahead(context, column_order_)),
        frozen_columns_(context.job->columns.size()) {}

  std::unique_ptr<Step> create_step(double progress_begin, double progress_end) {
    reserve_memory();
    StepLayout layout{.phase = "freeze"};
    layout.progress_begin = std::lerp(progress_begin, progress_end, compute_started_fraction());
    const size_t first_new_index = active_columns_.size();
    start_columns();
    if (should_hold_values(context_))
      active_columns_ = interleave_new_columns(std::move(active_columns_), first_new_index);
    layout.progress_end = std::lerp(progress_begin, progress_end, compute_started_fraction());
    if (active_columns_.empty()) return nullptr;
    auto step = create_freeze_step(context_, active_columns_, tile_count_, std::move(layout));
    tile_count_ += step->get_layout().tiles.size();
    return step;
  }

  void apply_decision(const ResultEntries& decision) {
    // They keep their memory until all bins are inserted, which would otherwise take it from the next columns.
    std::vector<std::unique_ptr<ColumnFreezer>> finished_freezers(active_columns_.size());
    context_.task_runner->run_parallel(active_columns_.size(), [&](size_t index) {
      ActiveColumn& column = active_columns_[index];
      const auto entry = decision.find(column.column_index);
      if (entry == decision.end())
        throw_internal("cannot apply freeze decision: no entry for column_index={}", column.column_index);
      if (auto frozen_column = column.freezer->apply_decision(entry->second)) {
        frozen_columns_[column.column_index] = std::move(*frozen_column);
        finished_freezers[index] = std::move(column.freezer);
      }
    });
    std::erase_if(active_columns_, [](const ActiveColumn& column) { return !column.freezer; });
  }

  Manifest take_manifest() { return create_manifest(std::move(frozen_columns_)); }

 private:
  void reserve_memory() {
    MemoryDemand demand{.unfrozen_column_count =
                            frozen_columns_.size() - started_column_count_ + active_columns_.size()};
    for (const ActiveColumn& column : active_columns_)
      demand.has_quantile_search |= column.freezer->has_quantile_search();
    for (const ManifestColumn& column : frozen_columns_) demand.add_column(column);
    demand.unfrozen_categorical_count =
        std::ranges::count(context_.job->columns, ColumnKind::kCategorical, &JobColumn::kind) -
        std::ranges::count(frozen_columns_, ColumnKind::kCategorical, &ManifestColumn::kind);
    if (demand.unfrozen_column_count > 0) reserve_job_memory(context_, demand);
    demand_ = demand;
  }

  void reserve_categories(uint64_t category_count, uint64_t text_bytes) {
    const std::lock_guard lock(demand_mutex_);
    MemoryDemand demand = demand_;
    demand.category_count += category_count;
    demand.category_text_bytes += text_bytes;
    reserve_job_memory(context_, demand);
    demand_ = demand;
  }

  void start_columns() {
    // The rest of the cache holds the edges, the row classes and the queues of reads and writes.
    const uint64_t max_memory_bytes = context_.cluster.cache_bytes / 8 * 5;
    uint64_t memory_bytes = 0;
    for (const ActiveColumn& column : active_columns_) memory_bytes += column.freezer->estimate_memory_bytes();
    const size_t end = std::min(started_column_count_ + compute_max_new_column_count(context_), frozen_columns_.size());
    while (started_column_count_ < end) {
      const JobColumn& column = context_.job->columns[column_order_[started_column_count_]];
      auto freezer = column.kind == ColumnKind::kNumeric
                         ? create_numeric_freezer(context_, column.name, on_frozen_column_)
                         : create_categorical_freezer(context_, column.name, reserve_categories_);
      memory_bytes += freezer->estimate_memory_bytes();
      if (memory_bytes > max_memory_bytes && !active_columns_.empty()) return;
      active_columns_.push_back({started_column_count_++, std::move(freezer)});
    }
  }

  [[nodiscard]] double compute_started_fraction() const {
    return started_column_count_ / std::max(1.0, static_cast<double>(frozen_columns_.size()));
  }

  const JobContext& context_;
  const FrozenColumnCallback on_frozen_column_;
  const CategoryReserver reserve_categories_ = std::bind_front(&Implementation::reserve_categories, this);
  std::mutex demand_mutex_;
  MemoryDemand demand_;                       // Grows with the categories that the current step finds.
  const std::vector<uint32_t> column_order_;  // Indices into Job::columns.
  const std::shared_ptr<ReadAhead> read_ahead_;
  std::vector<ManifestColumn> frozen_columns_;
  std::vector<ActiveColumn> active_columns_;
  uint32_t started_column_count_ = 0;
  uint32_t tile_count_ = 0;  // Of all steps so far. Numbering the groups by it rotates the owners.
};

Freezer::Freezer(const JobContext& context, FrozenColumnCallback on_frozen_column)
    : implementation_(std::make_unique<Implementation>(context, std::move(on_frozen_column))) {}

Freezer::~Freezer() = default;

std::unique_ptr<Step> Freezer::create_step(double progress_begin, double progress_end) {
  return implementation_->create_step(progress_begin, progress_end);
}

void Freezer::apply_decision(const ResultEntries& decision) { implementation_->apply_decision(decision); }

Manifest Freezer::take_manifest() { return implementation_->take_manifest(); }

}  // namespace exactsplit
