#include "input/read_plan.h"

#include "input/io/read_pipeline.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxPlannedTaskCount = 4096;

}  // namespace

PlannedReads ReadPlan::start_task(uint64_t task_index) {
  if (!is_active_ && !dataset_.needs_fetch(list_reads_(task_index))) {
    skip_tasks({task_index, task_index + 1});
    return {};
  }
  is_active_ = true;
  ReadPipeline& pipeline = dataset_.get_read_pipeline();
  const std::lock_guard lock(planning_mutex_);
  const RangeSet skipped_tasks = copy_skipped_tasks();
  for (const Range& range : skipped_tasks.get_ranges()) {
    planned_tasks_.erase(planned_tasks_.lower_bound(range.begin), planned_tasks_.lower_bound(range.end));
  }
  const auto plan_next_task = [&] {
    const uint64_t index = next_task_index_++;
    if (!skipped_tasks.contains(index)) planned_tasks_[index] = dataset_.plan_reads(list_reads_(index));
  };
  while (next_task_index_ <= task_index) plan_next_task();
  auto entry = planned_tasks_.extract(task_index);
  PlannedReads reads = entry ? std::move(entry.mapped()) : dataset_.plan_reads(list_reads_(task_index));
  skip_tasks({task_index, task_index + 1});
  const uint64_t end_index = std::min(task_count_, task_index + kMaxPlannedTaskCount);
  while (next_task_index_ < end_index && pipeline.needs_more_reads(reads.positions.end)) plan_next_task();
  pipeline.prefetch_from(reads.positions.begin);
  // Another thread may start the next task at any time.
  pipeline.prefetch_from(reads.positions.end);
  return reads;
}

void ReadPlan::skip_tasks(Range task_indices) {
  const std::lock_guard lock(skip_mutex_);
  skipped_tasks_.insert(task_indices);
}

void ReadPlan::discard_planned_reads() {
  if (!is_active_.exchange(false)) return;
  const std::lock_guard lock(planning_mutex_);
  if (!planned_tasks_.empty()) next_task_index_ = planned_tasks_.begin()->first;
  planned_tasks_.clear();
}

RangeSet ReadPlan::copy_skipped_tasks() {
  const std::lock_guard lock(skip_mutex_);
  return skipped_tasks_;
}

}  // namespace exactsplit
