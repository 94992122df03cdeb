#include "input/read_plan.h"

#include <algorithm>
#include <optional>
#include <random>

#include "input/io/read_pipeline.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxPlannedTaskCount = 4096;
// Of more tasks, a sample shows the columns and the rows.
constexpr uint64_t kMaxDescribedTaskCount = uint64_t{1} << 17;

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
  if (!read_ahead_ && dataset_.is_remote()) describe_pass(skipped_tasks);
  std::optional<ReadAhead::PassScope> scope;
  if (read_ahead_) scope.emplace(*read_ahead_, pass_);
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

void ReadPlan::describe_pass(const RangeSet& skipped_tasks) {
  const uint64_t stride = task_count_ / kMaxDescribedTaskCount + 1;
  std::minstd_rand generator(stride);
  ColumnPass pass;
  std::vector<std::string> column_names;
  RangeSet rows;
  for (uint64_t first_index = 0; first_index < task_count_; first_index += stride) {
    const uint64_t index = first_index + generator() % stride;
    if (index >= task_count_ || skipped_tasks.contains(index)) continue;
    for (const ColumnRead& read : list_reads_(index)) {
      if (pass.column_names.insert(read.column_name).second) column_names.push_back(read.column_name);
      rows.insert(read.rows);
    }
  }
  for (const RowRange range : rows.get_ranges()) pass.block_row_count += range.size();
  pass.interleaved_row_count = std::min(pass.block_row_count, max_interleaved_row_count_);
  pass_ = std::move(pass);
  read_ahead_ = dataset_.get_read_pipeline().select_read_ahead(std::move(column_names));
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
