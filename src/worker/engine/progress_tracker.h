#pragma once

#include <optional>

#include "protocol/participant.h"
#include "worker/engine/job_loader.h"
#include "worker/engine/run_report.h"

namespace exactsplit {

// Derives one job's status, run report and waits from what its participant does. Not thread-safe.
class ProgressTracker {
 public:
  // `participant` and `loader` must outlive the tracker.
  ProgressTracker(const Participant& participant, JobLoader& loader)
      : participant_(participant), loader_(loader), recorder_(loader.get_task_queue().get_recorder()) {}
  ~ProgressTracker() { recorder_.set_wait_reason(std::nullopt); }

  void begin_planning();
  void begin_epoch(const BeginEpoch& action);
  void begin_preparation(StepToken token);
  void begin_step(StepToken token, const StepLayout& layout);
  // Call it after each of the participant's events.
  void observe_participant();
  void adopt_earlier_history(ByteView history);
  void record_statistics(const RecordStatistics& action) { report_.record_statistics(action.summary, action.members); }

  // Returns nothing until a step has begun.
  [[nodiscard]] std::optional<double> find_fraction() const;
  // Returns nothing if this worker neither plans the job nor is a member.
  [[nodiscard]] std::optional<JobProgress> get_progress(const std::optional<Error>& last_error) const;
  [[nodiscard]] const RunReport& get_report() const { return report_; }

 private:
  void begin_step_phase(double elapsed_seconds);

  const Participant& participant_;
  JobLoader& loader_;
  ActivityRecorder& recorder_;
  RunReport report_;
  std::optional<Stopwatch> preparation_stopwatch_;  // Set while a step is being prepared.
  StepLayout layout_;
  uint32_t step_index_ = 0;  // Of layout_.
  uint64_t finished_tile_count_ = 0;
  uint64_t initial_activity_count_ = 0;  // When the step began in this epoch.
};

}  // namespace exactsplit
