#include "worker/engine/job_host.h"

#include <algorithm>

#include "input/inventory/blocked_paths.h"
#include "jobs/apply/output_directory.h"
#include "worker/engine/file_list_runner.h"
#include "worker/membership/worker_directory.h"
#include "worker/relay/object_relay.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

std::optional<wire::MemoryRefusal> find_memory_refusal(const MemoryBudget& budget, const wire::JobSummary& job) {
  const std::optional<Error> error = budget.find_refusal(job);
  return error ? std::optional(budget.encode_refusal(*error, job)) : std::nullopt;
}

}  // namespace

JobHost::JobHost(EngineResources& resources, AdmissionQueue& admission_queue, const std::string& job_id,
                 std::function<void(const JobHost&)> handle_update)
    : handle_update_(std::move(handle_update)),
      loader_(std::make_shared<JobLoader>(resources, job_id)),
      participant_(
          {.job_id = job_id,
           .identity = resources.options.identity,
           .radix = resources.options.reduction_radix,
           .thread_count = resources.memory_budget.get_thread_count(),
           .shard_rows = resources.memory_budget.get_shard_rows(),
           .timeouts = {std::chrono::duration<double>(resources.options.failure_timeout).count()},
           .collect_statistics = [this] { return collect_statistics(); },
           .is_scan_busy = [this] { return loader_->get_task_queue().is_scan_busy(); },
           .get_speed = [&resources] { return resources.speed_recorder.get_speed(); },
           .cache_bytes = resources.memory_budget.get_cache_bytes(),
           .find_memory_refusal = std::bind_front(find_memory_refusal, std::cref(resources.memory_budget)),
           .is_store_available = [&resources] { return !resources.services.worker_directory.is_renewal_overdue(); },
           .is_outranked =
               [this, &resources] { return loader_->get_task_queue().is_outranked(resources.options.failure_timeout); },
           .get_exchange_wait = [this] { return get_exchange_wait(); },
           .requests_suspension =
               [this, &admission_queue] {
                 return error_handler_.has_output_error() && !admission_queue.list_waiting_jobs().empty();
               },
           .get_queue_status = [this] { return admission_.get_ticket().get_status(); },
           .list_cached_workers = [&resources] { return resources.worker_list_cache.list_workers(); },
           .count_recent_workers =
               [&resources] {
                 return resources.services.worker_directory.get_recent_worker_count(
                     get_stall_timeout(resources.options));
               },
           .describe_rows =
               [this](const RangeSet& rows) { return loader_->get_dataset_loader().describe_rows(rows); }}),
      context_{resources, loader_, participant_, [this] { return create_reply_poster(); }},
      admission_(context_, admission_queue, error_handler_) {}

JobHost::~JobHost() {
  if (executor_) executor_->cancel_tasks();
  TaskQueue& task_queue = loader_->get_task_queue();
  context_.resources.job_classifier.remove_job(task_queue);
  task_queue.cancel_loops();
  // Freeing the program's memory may take long, so a compute thread drops the last references.
  task_queue.submit_task(0, [loader = loader_, executor = std::move(executor_)] {});
}

void JobHost::update_participant(const std::function<void(Participant&)>& event) {
  const std::shared_ptr<JobHost> self = shared_from_this();
  try {
    event(participant_);
  } catch (const std::exception& exception) {
    error_handler_.fail_epoch(convert_to_error(exception));
  }
  is_obsolete_ = is_obsolete_ || !check_plan_lineage();
  if (is_obsolete_) {
    // The proposer of a restart tells the former members.
    for (Action& action : needs_adoption() ? participant_.take_actions() : ActionQueue()) {
      auto* send = std::get_if<SendMessage>(&action);
      if (send != nullptr && send->message.has_plan_announcement()) perform_action(std::move(*send));
    }
    return handle_update_(*this);
  }
  for (Action& action : participant_.take_actions()) {
    std::visit(
        [this]<typename Type>(Type& alternative) {
          if constexpr (requires { perform_action(alternative); }) {
            perform_action(std::move(alternative));
          } else if constexpr (requires { store_runner_.perform_action(alternative); }) {
            store_runner_.perform_action(alternative);
          } else {
            get_executor().start_action(std::move(alternative));
          }
        },
        action);
  }
  admission_.answer_decided_poll();
  progress_.observe_participant();
  handle_update_(*this);
}

bool JobHost::awaits_late_reply() const { return executor_ && executor_->get_exchange().awaits_late_reply(); }

ExchangeWait JobHost::get_exchange_wait() const {
  if (executor_ && executor_->get_exchange().has_blocked_handler()) return ExchangeWait::kOwnHandler;
  return awaits_late_reply() ? ExchangeWait::kPeer : ExchangeWait::kNone;
}

void JobHost::handle_tick(Seconds elapsed) {
  if (const JobCache& cache = loader_->get_cache();
      executor_ && !cache.has_room_for_state(cache.get_capacity_bytes() / 2))
    context_.resources.services.object_relay.evict_unused_objects();
  if (const std::optional<double> fraction = progress_.find_fraction())
    admission_.get_ticket().record_progress(*fraction);
  update_participant([this, elapsed](Participant& participant) {
    loader_->get_definition().update_blocked_uri(awaits_late_reply());
    if (admission_.get_ticket().is_preempted() && !participant.get_state().denied_state_bytes) {
      log_info(get_job_id(), "suspending the job, because an earlier one needs its memory");
      participant.requeue_job(0);
    }
    participant.handle_tick(elapsed);
  });
}

std::optional<JobProgress> JobHost::get_progress() const {
  std::optional<JobProgress> progress = progress_.get_progress(error_handler_.get_last_error());
  if (const std::optional<std::string> uri = loader_->get_definition().get_blocked_uri(); progress && uri) {
    progress->detail += fmt::format("{}on worker {}, {}", progress->detail.empty() ? "" : "; ",
                                    context_.resources.options.identity.api_address,
                                    describe_blocked_uri(*uri, context_.resources.options.failure_timeout));
  }
  if (progress && progress->state == "running")
    progress->seconds_left = admission_.get_ticket().get_seconds_left().value_or(0);
  if (progress) progress->has_read_failure = !error_handler_.get_policy().get_suspect_rows().empty();
  const std::optional<Error>& save_error = participant_.get_save_error();
  if (!progress || !save_error) return progress;
  progress->state = "waiting";
  progress->detail = save_error->what();
  progress->cause = save_error->get_cause();
  progress->needs_self_check |= !is_output_error(*save_error);
  return progress;
}

bool JobHost::check_plan_lineage() {
  const PlanPointer& plan = participant_.get_state().plan;
  if (plan == checked_plan_) return true;
  const PlanPointer previous_plan = std::exchange(checked_plan_, plan);
  return bind_record(plan->get_content().job().record_checksum()) &&
         (!previous_plan || format_lineage(*previous_plan) == format_lineage(*plan));
}

std::function<void(Reply)> JobHost::create_reply_poster() {
  return [&event_loop = context_.resources.event_loop, weak_host = weak_from_this()](Reply reply) {
    event_loop.post_event([weak_host, reply = std::move(reply)] {
      if (const auto host = weak_host.lock()) host->update_participant(reply);
    });
  };
}

StepExecutor& JobHost::get_executor() {
  if (executor_) return *executor_;
  const auto post_reply = create_reply_poster();
  ExecutorCallbacks callbacks{.post_reply = post_reply};
  callbacks.post_prepared_step = [this, post_reply](StepToken token, PreparedStep step) {
    post_reply([this, token, step = std::move(step)](Participant&) { handle_prepared_step(token, step); });
  };
  callbacks.post_error = [this, post_reply](StepToken token, const Error& error, RowRange shard) {
    post_reply([=, this](Participant&) { error_handler_.handle_task_error(token, error, shard); });
  };
  executor_ = std::make_shared<StepExecutor>(context_.resources, loader_, std::move(callbacks));
  return *executor_;
}

void JobHost::perform_action(const BeginEpoch& action) {
  if (action.plan->get_content().job().restart_epoch() != 0) loader_->get_dataset_loader().require_fresh_input();
  begun_plan_digest_ = action.plan->get_digest();
  progress_.begin_epoch(action);
  error_handler_.get_policy().begin_epoch(action.shards);
  admission_.get_ticket().force_admission(action.plan->get_content().job());
  loader_->get_dataset_loader().set_admitted(true);
  uint64_t shard_rows = 0;
  for (const RowRange& shard : action.shards) shard_rows = std::max(shard_rows, shard.size());
  context_.resources.job_classifier.set_job(loader_->get_task_queue(), action.plan->get_content().job(), shard_rows);
  get_executor().start_action(action);
}

void JobHost::perform_action(PrepareStep action) {
  progress_.begin_preparation(action.token);
  get_executor().start_action(std::move(action));
}

void JobHost::perform_action(const StoreOutcome& action) {
  get_executor();
  store_runner_.store_outcome(
      {action.error, executor_, participant_.get_state().plan, progress_.get_report(), is_first_run_});
}

void JobHost::handle_prepared_step(StepToken token, PreparedStep step) {
  if (!participant_.get_state().is_current(token)) return;
  if (step.layout.tiles.empty()) step.layout = {.phase = "save", .progress_begin = 1, .progress_end = 1};
  progress_.begin_step(token, step.layout);
  participant_.handle_step_prepared(token, std::move(step));
}

wire::MemberStatistics JobHost::collect_statistics() const {
  wire::MemberStatistics statistics = measure_process();
  statistics.set_process_cpu_seconds(statistics.process_cpu_seconds() - initial_cpu_seconds_);
  if (executor_) executor_->add_statistics(statistics);
  const std::vector<float> step_seconds = loader_->get_task_queue().get_recorder().get_step_seconds();
  statistics.mutable_step_seconds()->Add(step_seconds.begin(), step_seconds.end());
  sender_.add_statistics(statistics);
  return statistics;
}

}  // namespace exactsplit
