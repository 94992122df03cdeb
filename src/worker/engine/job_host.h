#pragma once

#include <memory>
#include <optional>
#include <string>

#include "worker/engine/message_sender.h"
#include "worker/engine/step_executor.h"
#include "worker/engine/store_action_runner.h"

namespace exactsplit {

// Runs one job's Participant, and gives each of its actions to the part that performs it. All methods run on the event
// loop.
class JobHost : public std::enable_shared_from_this<JobHost> {
 public:
  // `handle_update` is called after each update. It may discard the host, whose pending replies are then dropped.
  JobHost(EngineResources& resources, AdmissionQueue& admission_queue, const std::string& job_id,
          std::function<void(const JobHost&)> handle_update);
  ~JobHost();

  // Gives the participant an event, and performs the actions that follow from it.
  void update_participant(const std::function<void(Participant&)>& event);

  void adopt_earlier_history(ByteView history) { progress_.adopt_earlier_history(history); }
  void handle_tick(Seconds elapsed);

  // See JobDefinition::bind_record.
  bool bind_record(uint64_t record_checksum) { return loader_->get_definition().bind_record(record_checksum); }
  void bind_new_record(uint64_t record_checksum) {
    loader_->get_snapshot_loader().bind_new_record(record_checksum);
    is_first_run_ = true;
  }

  [[nodiscard]] const std::string& get_job_id() const { return loader_->get_job_id(); }
  [[nodiscard]] Participant::Status get_status() const {
    return is_obsolete_ ? Participant::Status::kDetached : participant_.get_status();
  }
  // Returns whether this worker must adopt the job again after it has discarded this host.
  [[nodiscard]] bool needs_adoption() const {
    return participant_.is_leaving() && participant_.get_state().must_resume_job();
  }
  // Returns JobSummary::restart_epoch of the latest known plan, or 0.
  [[nodiscard]] uint64_t get_restart_epoch() const { return participant_.get_state().get_restart_epoch(); }
  // Returns the epoch of the latest known plan if that omits this worker, or else 0.
  [[nodiscard]] uint64_t get_departure_epoch() const {
    return participant_.is_leaving() && !needs_adoption() ? participant_.get_state().get_epoch() : 0;
  }
  // Of the last plan with this worker as a member, or 0.
  [[nodiscard]] uint64_t get_begun_plan_digest() const { return begun_plan_digest_; }
  // Returns nothing if this worker neither plans the job nor is a member.
  [[nodiscard]] std::optional<JobProgress> get_progress() const;

  // Returns whether a compute thread is blocked until another member answers.
  [[nodiscard]] bool awaits_late_reply() const;

 private:
  std::function<void(Reply)> create_reply_poster();
  StepExecutor& get_executor();
  // Returns whether the participant's plan descends from the same first plan as its earlier ones. If the store has lost
  // a job's plans, a new first plan may have other rows or step layouts, to which earlier decisions do not apply.
  bool check_plan_lineage();

  // store_runner_ and executor_ perform the other actions.
  void perform_action(SendMessage action) { sender_.send_message(std::move(action), progress_.get_report()); }
  void perform_action(const BeginEpoch& action);
  void perform_action(PrepareStep action);
  void perform_action(const RequestAdmission& action) { admission_.request_admission(action); }
  void perform_action(const ReleaseAdmission& /*action*/) { admission_.get_ticket().release_admission(); }
  void perform_action(const RecordStatistics& action) { progress_.record_statistics(action); }
  void perform_action(const StoreOutcome& action);

  void handle_prepared_step(StepToken token, PreparedStep step);
  [[nodiscard]] ExchangeWait get_exchange_wait() const;
  [[nodiscard]] wire::MemberStatistics collect_statistics() const;

  std::function<void(const JobHost&)> handle_update_;
  std::shared_ptr<JobLoader> loader_;
  std::shared_ptr<StepExecutor> executor_;
  Participant participant_;
  HostContext context_;
  JobErrorHandler error_handler_{context_};
  AdmissionResponder admission_;
  MessageSender sender_{context_, error_handler_};
  ProgressTracker progress_{participant_, *loader_};
  StoreActionRunner store_runner_{context_, error_handler_, admission_, progress_};

  PlanPointer checked_plan_;
  uint64_t begun_plan_digest_ = 0;
  bool is_obsolete_ = false;
  bool is_first_run_ = false;
  double initial_cpu_seconds_ = measure_process().process_cpu_seconds();
};

}  // namespace exactsplit
