#include "worker/engine/job_host.h"

#include "common/release.h"
#include "input/dataset.h"
#include "net/transport.h"
#include "worker/job_store/job_store.h"
#include "worker/process/log.h"

namespace exactsplit {
namespace {

constexpr uint32_t kMaxInternalErrorCount = 3;
// Rows that this worker failed to read are offered again after this time.
constexpr double kReadRetrySeconds = 5;
constexpr std::chrono::milliseconds kStoreRetryDelay{200};

Outcome create_outcome(StepExecutor& executor, const std::optional<Error>& error) {
  if (error) {
    return {.state = error->get_kind() == ErrorKind::kRefused ? OutcomeState::kRefused : OutcomeState::kFailed,
            .error = error->what()};
  }
  JobOutput output = executor.build_output();
  return {.state = OutcomeState::kSucceeded, .result = std::move(output.result), .details = std::move(output.details)};
}

// Converts a refusal by the store, such as HTTP status 403, to kUnavailable. It is no property of the job, so it must
// not replace the job's outcome.
auto call_retriable(const auto& store_call) {
  try {
    return store_call();
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    throw_unavailable("cannot save the outcome: {}", error.what());
  }
}

}  // namespace

JobHost::JobHost(EngineResources& resources, const std::string& job_id,
                 std::function<void(const JobHost&)> handle_update)
    : resources_(resources),
      handle_update_(std::move(handle_update)),
      loader_(std::make_shared<JobLoader>(resources, job_id)),
      participant_({.job_id = job_id,
                    .identity = resources.options.identity,
                    .radix = resources.options.reduction_radix,
                    .timeouts = {std::chrono::duration<double>(resources.options.failure_timeout).count()},
                    .collect_statistics = [this] { return collect_statistics(); }}) {}

JobHost::~JobHost() {
  if (executor_) executor_->cancel_tasks();
  TaskQueue& task_queue = loader_->get_task_queue();
  task_queue.cancel_loops();
  // Freeing the program's memory may take long, so a compute thread drops the last references.
  task_queue.submit_task(0, [loader = loader_, executor = std::move(executor_)] {});
}

void JobHost::update_participant(const std::function<void(Participant&)>& event) {
  const std::shared_ptr<JobHost> self = shared_from_this();
  try {
    event(participant_);
  } catch (const std::exception& exception) {
    if (record_error(convert_to_error(exception))) participant_.restart_epoch();
  }
  for (Action& action : participant_.take_actions()) {
    std::visit(
        [this]<typename Type>(Type& alternative) {
          if constexpr (requires { perform_action(alternative); }) {
            perform_action(std::move(alternative));
          } else {
            get_executor().start_action(std::move(alternative));
          }
        },
        action);
  }
  if (const TileReducer* reducer = participant_.get_reducer()) {
    finished_tile_count_ = layout_.tiles.size() - reducer->get_unacknowledged_count();
  }
  handle_update_(*this);
}

std::function<void(JobHost::Reply)> JobHost::create_reply_poster() {
  return [&event_loop = resources_.event_loop, weak_host = weak_from_this()](Reply reply) {
    event_loop.post_event([weak_host, reply = std::move(reply)] {
      if (const auto host = weak_host.lock()) host->update_participant(reply);
    });
  };
}

void JobHost::call_store(std::function<Reply(JobLoader&)> call, std::function<void(const Error&)> handle_error) {
  resources_.event_loop.run_blocking([loader = loader_, post_reply = create_reply_poster(), call = std::move(call),
                                      handle_error = std::move(handle_error)] {
    try {
      post_reply(call(*loader));
    } catch (const std::exception& exception) {
      const Error error = convert_to_error(exception);
      if (error.get_kind() != ErrorKind::kRefused) std::this_thread::sleep_for(kStoreRetryDelay);
      post_reply([handle_error, error](Participant&) { handle_error(error); });
    }
  });
}

StepExecutor& JobHost::get_executor() {
  if (executor_) return *executor_;
  const auto post_reply = create_reply_poster();
  ExecutorCallbacks callbacks{.post_reply = post_reply};
  callbacks.post_prepared_step = [this, post_reply](StepToken token, PreparedStep step) {
    post_reply([this, token, step = std::move(step)](Participant&) { handle_prepared_step(token, step); });
  };
  callbacks.post_error = [this, post_reply](StepToken token, const Error& error, RowRange shard) {
    post_reply([=, this](Participant&) { handle_task_error(token, error, shard); });
  };
  executor_ = std::make_shared<StepExecutor>(resources_, loader_, std::move(callbacks));
  return *executor_;
}

void JobHost::perform_action(SendMessage action) {
  if (action.peer == resources_.options.identity) {
    ReceivedMessage received{action.peer, std::move(action.message), std::move(action.payload)};
    create_reply_poster()([received](Participant& participant) { participant.handle_message(received); });
    return;
  }
  action.message.set_release(get_release());
  Bytes header = action.message.SerializeAsString();
  bytes_sent_ += header.size() + action.payload.size();
  ++messages_sent_;
  const Channel channel = is_bulk_message(action.message) ? Channel::kBulk : Channel::kControl;
  try {
    resources_.services.transport.send_frame(action.peer, channel, std::move(header), std::move(action.payload));
  } catch (const Error& error) {
    if (record_error(error)) participant_.restart_epoch();
  }
}

void JobHost::perform_action(const BeginEpoch& action) {
  const wire::Plan& plan = action.plan->get_content();
  log_info(get_job_id(), "epoch={} begins with worker_count={}, slot={}: {}", plan.epoch(),
           action.plan->get_member_count(), action.slot, plan.reason());
  if (!admission_)
    admission_ = resources_.memory_budget.admit_job(plan.job(), loader_->get_cache(), /*is_forced=*/true);
  if (layout_.tiles.empty()) report_.begin_phase("load");
  report_.record_plan(action.plan);
  initial_activity_count_ = 0;
  get_executor().start_action(action);
}

void JobHost::perform_action(const RequestAdmission& action) {
  if (!admission_)
    admission_ = resources_.memory_budget.admit_job(action.job, loader_->get_cache(), /*is_forced=*/false);
  if (since_read_failure_.get_seconds() > kReadRetrySeconds) unreadable_rows_ = {};
  const auto create_reply = [this](const RangeSet& rows) -> Reply {
    return [this, rows](Participant& participant) {
      if (!admission_) return participant.handle_admission(std::nullopt);
      participant.handle_admission(Admission{admission_->capacity, rows.compute_difference(unreadable_rows_)});
    };
  };
  if (!action.job.has_local_input()) return create_reply_poster()(create_reply(RangeSet({0, action.job.row_count()})));
  call_store(
      [=](JobLoader& loader) {
        return create_reply(loader.load_dataset(action.job.inventory_digest()).find_readable_rows());
      },
      [=, this](const Error& error) {
        record_error(error);
        create_reply({})(participant_);
      });
}

void JobHost::perform_action(const ReleaseAdmission& /*action*/) { admission_.reset(); }

void JobHost::perform_action(const LoadStoreSnapshot& action) {
  call_store(
      [action, this](JobLoader& loader) -> Reply {
        return [this, snapshot = loader.load_snapshot(action)](Participant& participant) {
          if (!participant.get_state().is_member()) report_.begin_phase("planning");
          participant.handle_snapshot(snapshot);
        };
      },
      [this](const Error& error) {
        record_error(error);
        participant_.handle_snapshot(std::nullopt);
      });
}

void JobHost::perform_action(const StorePlan& action) {
  call_store(
      [action](JobLoader& loader) -> Reply {
        return [plan = loader.get_recovery_store().store_plan(action.plan)](Participant& participant) {
          participant.handle_plan_stored(plan);
        };
      },
      [this](const Error& error) {
        record_error(error);
        participant_.handle_plan_stored(nullptr);
      });
}

void JobHost::perform_action(const StoreCheckpoints& action) {
  call_store(
      [action, plan = participant_.get_state().plan,
       &job_store = resources_.services.job_store](JobLoader& loader) -> Reply {
        loader.get_recovery_store().store_checkpoints(*plan, action.decisions);
        // The job may have ended meanwhile, or been cancelled by a worker that failed before it told the members.
        if (!job_store.load_outcome(loader.get_job_id())) return [](Participant&) {};
        job_store.schedule_cleanup(loader.get_job_id());
        return &Participant::finish_job;
      },
      [this](const Error& error) { log_warning(get_job_id(), "checkpoint skipped: {}", error.what()); });
}

void JobHost::perform_action(const RecordStatistics& action) { report_.record_statistics(action.members); }

void JobHost::perform_action(const StoreOutcome& action) {
  get_executor();
  call_store(
      [action, executor = executor_, report = report_, plan = participant_.get_state().plan,
       &job_store = resources_.services.job_store](JobLoader& loader) -> Reply {
        const auto record = call_retriable([&] { return loader.load_record(); });
        loader.set_write_pending(true);
        Outcome outcome;
        try {
          outcome = create_outcome(*executor, action.error);
        } catch (const Error&) {
          // If the store accepts the plan again, the job's own output failed, which must not cost the worker its lease.
          if (plan) std::ignore = loader.get_recovery_store().store_plan(plan);
          loader.set_write_pending(false);
          throw;
        }
        if (plan) outcome.inventory_digest = plan->get_content().job().inventory_digest();
        outcome.run_report =
            report.build_document(static_cast<double>(get_unix_time_ms() - record->submission_time_ms) / 1000);
        const OutcomeState state =
            call_retriable([&] { return job_store.save_outcome(*record, std::move(outcome)); })->state;
        loader.set_write_pending(false);
        log_info(record->id, "outcome is durable: {}", get_state_name(state));
        return &Participant::finish_job;
      },
      [action, this](const Error& error) {
        if (record_error(error) || action.error) perform_action(action);
      });
}

bool JobHost::is_current(StepToken token) const {
  const ParticipantState& state = participant_.get_state();
  return token == StepToken{state.get_epoch(), state.history.get_step_index()};
}

void JobHost::handle_prepared_step(StepToken token, PreparedStep step) {
  if (!is_current(token)) return;
  if (step.layout.tiles.empty()) step.layout = {.phase = "save", .progress_begin = 1, .progress_end = 1};
  layout_ = step.layout;
  finished_tile_count_ = 0;
  initial_activity_count_ = participant_.get_activity_count();
  log_debug(get_job_id(), "step_index={} begins: phase={}, tile_count={}", token.step_index, layout_.phase,
            layout_.tiles.size());
  report_.begin_phase(layout_.phase);
  participant_.handle_step_prepared(token, std::move(step));
}

void JobHost::handle_task_error(StepToken token, const Error& error, RowRange shard) {
  if (error.get_kind() == ErrorKind::kUnavailable) {
    // A worker that cannot load the job cannot read any of its rows.
    unreadable_rows_.insert(shard.empty() ? RowRange{0, participant_.get_state().plan->get_content().job().row_count()}
                                          : shard);
    since_read_failure_.restart();
  }
  const bool is_first_error = is_current(token) && std::exchange(failed_epoch_, token.epoch) != token.epoch;
  if ((is_first_error || error.get_kind() == ErrorKind::kRefused) && record_error(error)) participant_.restart_epoch();
}

bool JobHost::record_error(const Error& error) {
  last_error_ = error.what();
  if (error.get_kind() != ErrorKind::kRefused) log_warning(get_job_id(), "{}", last_error_);
  if (error.get_kind() == ErrorKind::kUnavailable) return true;
  if (error.get_kind() == ErrorKind::kInternal && ++internal_error_count_ < kMaxInternalErrorCount) return true;
  participant_.fail_job(error);
  return false;
}

wire::MemberStatistics JobHost::collect_statistics() const {
  wire::MemberStatistics statistics = measure_process();
  statistics.set_process_cpu_seconds(statistics.process_cpu_seconds() - initial_cpu_seconds_);
  if (executor_) statistics.set_task_seconds(executor_->get_task_seconds());
  statistics.set_bytes_sent(bytes_sent_);
  statistics.set_messages_sent(messages_sent_);
  return statistics;
}

std::optional<JobProgress> JobHost::get_progress() const {
  const ParticipantState& state = participant_.get_state();
  if (!state.is_member() && participant_.get_proposer().is_idle()) return std::nullopt;
  const double step_fraction =
      static_cast<double>(finished_tile_count_) / static_cast<double>(std::max<size_t>(1, layout_.tiles.size()));
  JobProgress progress{.state = "running",
                       .phase = report_.get_phase(),
                       .fraction = std::lerp(layout_.progress_begin, layout_.progress_end, step_fraction),
                       .step_index = state.history.get_step_index(),
                       .finished_tile_count = finished_tile_count_,
                       .tile_count = layout_.tiles.size(),
                       .activity_count = participant_.get_activity_count() - initial_activity_count_,
                       .epoch = state.get_epoch(),
                       .worker_count = state.plan ? state.plan->get_member_count() : 0,
                       .row_count = state.plan ? state.plan->get_content().job().row_count() : 0};
  const PlanBlocker& blocker = participant_.get_proposer().get_blocker();
  switch (blocker.kind) {
    case PlanBlocker::Kind::kNone:
      return progress;
    case PlanBlocker::Kind::kWorkersBusy:
      progress.detail = "other jobs use the workers' memory";
      break;
    case PlanBlocker::Kind::kStoreUnavailable:
      progress.detail = last_error_;
      break;
    case PlanBlocker::Kind::kNoMajority:
      progress.detail =
          fmt::format("worker {} reaches no majority of the job's workers", state.options.identity.api_address);
      break;
    case PlanBlocker::Kind::kRowsUnreachable:
      progress.detail = "no reachable worker can read " + loader_->describe_rows(blocker.unreachable_rows);
      break;
  }
  progress.state = blocker.kind == PlanBlocker::Kind::kWorkersBusy ? "queued" : "waiting";
  return progress;
}

}  // namespace exactsplit
