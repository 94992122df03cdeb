#include "jobs/freeze/freezer.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "jobs/freeze/freeze_step.h"
#include "jobs/memory_demand.h"
#include "model/job.h"

namespace exactsplit {
namespace {

// Returns enough columns to occupy all threads and amortize a step's latency. The values of further columns would need
// new pages, instead of reusing those of finished columns.
uint64_t compute_saturating_column_count(const JobContext& context) {
  constexpr uint64_t kColumnsPerThread = 2;
  constexpr uint64_t kStepCellsPerThread = uint64_t{1} << 23;
  const ClusterShape& cluster = context.cluster;
  return cluster.thread_count *
         std::max(kColumnsPerThread * cluster.worker_count, kStepCellsPerThread / estimate_worker_row_count(context));
}

}  // namespace

size_t compute_max_active_column_count(const JobContext& context) {
  // Bound the size of a decision, and the search state that every worker holds.
  constexpr uint64_t kMaxSingleRoundTargets = uint64_t{1} << 23;
  constexpr uint64_t kMaxActiveTargets = uint64_t{1} << 20;

  const uint64_t max_bins = context.job->max_bins;
  const uint64_t affordable_target_count = context.cluster.cache_bytes / get_bytes_per_freeze_target(context);
  if (is_single_round_freeze(context)) {
    return std::max<uint64_t>(1, std::min(kMaxSingleRoundTargets, affordable_target_count) / max_bins);
  }

  const uint64_t target_count = std::min(kMaxActiveTargets, affordable_target_count);
  const uint64_t cached_value_count = context.cluster.cache_bytes * 3 / 4 / sizeof(double);
  return std::max<uint64_t>(1, std::min({cached_value_count / estimate_worker_row_count(context),
                                         target_count / max_bins, compute_saturating_column_count(context)}));
}

// A finished column is replaced at once, so a column that needs more rounds than the others adds no steps.
class Freezer::Implementation {
 public:
  Implementation(const JobContext& context, FrozenColumnCallback on_frozen_column)
      : context_(context),
        on_frozen_column_(std::move(on_frozen_column)),
        frozen_columns_(context.job->columns.size()) {}

  std::unique_ptr<Step> create_step(double progress_begin, double progress_end) {
    reserve_memory();
    StepLayout layout{.phase = "freeze"};
    layout.progress_begin = std::lerp(progress_begin, progress_end, compute_started_fraction());
    start_columns();
    layout.progress_end = std::lerp(progress_begin, progress_end, compute_started_fraction());
    return active_columns_.empty() ? nullptr : create_freeze_step(context_, active_columns_, std::move(layout));
  }

  void apply_decision(const ResultEntries& decision) {
    context_.task_runner->run_parallel(active_columns_.size(), [&](size_t index) {
      ActiveColumn& column = active_columns_[index];
      const auto entry = decision.find(column.column_index);
      if (entry == decision.end())
        throw_internal("cannot apply freeze decision: no entry for column_index={}", column.column_index);
      if (auto frozen_column = column.freezer->apply_decision(entry->second)) {
        frozen_columns_[column.column_index] = std::move(*frozen_column);
        column.freezer.reset();
      }
    });
    std::erase_if(active_columns_, [](const ActiveColumn& column) { return !column.freezer; });
  }

  Manifest take_manifest() { return create_manifest(std::move(frozen_columns_)); }

 private:
  void reserve_memory() {
    MemoryDemand demand{
        .unfrozen_column_count = frozen_columns_.size() - started_column_count_ + active_columns_.size(),
        .has_quantile_search = !active_columns_.empty()};
    for (const ManifestColumn& column : frozen_columns_) demand.add_column(column);
    if (demand.unfrozen_column_count > 0) reserve_job_memory(context_, demand);
  }

  void start_columns() {
    const size_t max_count = compute_max_active_column_count(context_);
    while (active_columns_.size() < max_count && started_column_count_ < frozen_columns_.size()) {
      const JobColumn& column = context_.job->columns[started_column_count_];
      auto freezer = column.kind == ColumnKind::kNumeric
                         ? create_numeric_freezer(context_, column.name, on_frozen_column_)
                         : create_categorical_freezer(context_, column.name);
      active_columns_.push_back({started_column_count_++, std::move(freezer)});
    }
  }

  [[nodiscard]] double compute_started_fraction() const {
    return started_column_count_ / std::max(1.0, static_cast<double>(frozen_columns_.size()));
  }

  const JobContext& context_;
  const FrozenColumnCallback on_frozen_column_;
  std::vector<ManifestColumn> frozen_columns_;
  std::vector<ActiveColumn> active_columns_;
  uint32_t started_column_count_ = 0;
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
