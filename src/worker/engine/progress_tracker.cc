#include "worker/engine/progress_tracker.h"

#include "jobs/apply/output_directory.h"
#include "worker/runtime/log.h"

namespace exactsplit {

void ProgressTracker::begin_planning() {
  if (!participant_.get_state().is_member()) report_.begin_phase("planning");
}

void ProgressTracker::begin_epoch(const BeginEpoch& action) {
  const wire::Plan& plan = action.plan->get_content();
  log_info(loader_.get_job_id(), "epoch={} begins with worker_count={}, slot={}: {}", plan.epoch(),
           action.plan->get_member_count(), action.slot, plan.reason());
  if (!report_.has_plan()) report_.begin_phase("load");
  report_.record_plan(action.plan);
  initial_activity_count_ = 0;
}

void ProgressTracker::adopt_earlier_history(ByteView history) {
  report_.adopt_earlier_history(history);
  if (!layout_.phase.empty()) begin_step_phase(0);
}

// A joining member prepares the job's first step before it learns the decisions, and that step does not run again.
void ProgressTracker::begin_step_phase(double elapsed_seconds) {
  if (step_index_ != 0 || report_.get_phase() == "load") report_.begin_phase(layout_.phase, elapsed_seconds);
}

void ProgressTracker::begin_preparation(StepToken token) {
  preparation_stopwatch_.emplace();
  recorder_.begin_step(token.epoch, token.step_index);
}

void ProgressTracker::begin_step(StepToken token, const StepLayout& layout) {
  // A phase includes the preparation of its steps. The first step's is the phase "load".
  const double elapsed_seconds =
      preparation_stopwatch_ && !layout_.tiles.empty() ? preparation_stopwatch_->get_seconds() : 0;
  recorder_.set_phase(layout.phase);
  preparation_stopwatch_.reset();
  layout_ = layout;
  step_index_ = token.step_index;
  begin_step_phase(elapsed_seconds);
  finished_tile_count_ = 0;
  initial_activity_count_ = participant_.get_activity_count();
  log_debug(loader_.get_job_id(), "step_index={} begins: phase={}, tile_count={}, row_group_width={}", token.step_index,
            layout_.phase, layout_.tiles.size(), participant_.get_state().plan->get_row_groups().get_width());
}

void ProgressTracker::observe_participant() {
  const TileReducer* reducer = participant_.get_reducer();
  if (reducer != nullptr) finished_tile_count_ = layout_.tiles.size() - reducer->get_unacknowledged_count();
  if (!participant_.get_state().is_member()) return;
  const bool needs_credit = reducer != nullptr && reducer->has_tiles_beyond_window();
  const Activity reason = needs_credit ? Activity::kCreditWait : Activity::kPeerWait;
  recorder_.set_wait_reason(preparation_stopwatch_ ? Activity::kPrepare : reason);
}

std::optional<double> ProgressTracker::find_fraction() const {
  if (layout_.phase.empty()) return std::nullopt;
  const double step_fraction =
      static_cast<double>(finished_tile_count_) / static_cast<double>(std::max<size_t>(1, layout_.tiles.size()));
  return std::lerp(layout_.progress_begin, layout_.progress_end, step_fraction);
}

std::optional<JobProgress> ProgressTracker::get_progress(const std::optional<Error>& last_error) const {
  const ParticipantState& state = participant_.get_state();
  if (!state.is_member() && !participant_.is_leaving() && participant_.get_proposer().is_idle()) return std::nullopt;
  // While a step is being prepared, the counts are those of the previous one. Clients compare them within a step_index.
  const uint64_t step_index = layout_.phase.empty() ? state.history.get_step_index() : step_index_;
  JobProgress progress{.state = "running",
                       .phase = report_.get_phase(),
                       .fraction = find_fraction().value_or(0),
                       .step_index = step_index,
                       .finished_tile_count = finished_tile_count_,
                       .tile_count = layout_.tiles.size(),
                       .activity_count = participant_.get_activity_count() - initial_activity_count_,
                       .epoch = state.get_epoch(),
                       .worker_count = state.plan ? state.plan->get_member_count() : 0,
                       .row_count = state.plan ? state.plan->get_content().job().row_count() : 0,
                       .record = loader_.get_definition().find_record()};
  const PlanBlocker& blocker = participant_.get_proposer().get_blocker();
  const std::string stalled_address = participant_.find_stalled_member();
  progress.needs_self_check =
      blocker.kind == PlanBlocker::Kind::kStoreUnavailable || stalled_address == state.options.identity.api_address;
  switch (blocker.kind) {
    case PlanBlocker::Kind::kNone:
      progress.detail = participant_.describe_stall();
      if (progress.detail.empty() && state.is_member() && state.options.is_outranked())
        progress.detail = "jobs of a higher priority use the threads";
      return progress;
    case PlanBlocker::Kind::kWorkersBusy:
      progress.detail = kBusyWorkersDetail;
      if (blocker.is_proposer_busy) progress.detail += "; its file list has no room";
      if (state.plan && state.plan->get_content().is_requeued())
        progress.detail += "; it is suspended, because " + state.plan->get_content().reason();
      progress.worker_count = 0;
      progress.queue_position = blocker.queue.position;
      progress.seconds_left = blocker.queue.seconds_left.value_or(0);
      break;
    case PlanBlocker::Kind::kWorkersTooSmall:
      progress.detail = "waiting for a worker with more memory: " + state.memory_survey.get_refusal()->message();
      break;
    case PlanBlocker::Kind::kStoreUnavailable:
      if (last_error) progress.detail = last_error->what();
      break;
    case PlanBlocker::Kind::kNoMajority:
      progress.detail =
          fmt::format("worker {} reaches no majority of the job's workers", state.options.identity.api_address);
      break;
    case PlanBlocker::Kind::kRowsUnreachable:
      if (last_error && is_output_error(*last_error)) {
        progress.detail = last_error->what();
        break;
      }
      progress.detail =
          "no reachable worker can read " + loader_.get_dataset_loader().describe_rows(blocker.unreachable_rows);
      if (progress.detail.find("local://") != std::string::npos)
        progress.detail += "; a file that was changed or copied since needs a new `exactsplit inventory`";
      if (last_error) progress.detail += fmt::format("; last error: {}", last_error->what());
      if (const auto& refusal = state.memory_survey.get_refusal())
        progress.detail += "; a worker has declined: " + refusal->message();
      break;
  }
  const bool follows_error =
      blocker.kind == PlanBlocker::Kind::kStoreUnavailable || blocker.kind == PlanBlocker::Kind::kRowsUnreachable;
  if (follows_error && last_error) progress.cause = last_error->get_cause();
  const bool is_queued =
      blocker.kind == PlanBlocker::Kind::kWorkersBusy || blocker.kind == PlanBlocker::Kind::kWorkersTooSmall;
  progress.state = is_queued ? "queued" : "waiting";
  return progress;
}

}  // namespace exactsplit
