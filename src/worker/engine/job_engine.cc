#include "worker/engine/job_engine.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "common/hash.h"
#include "common/io_task_runner.h"
#include "common/release.h"
#include "common/stopwatch.h"
#include "input/csv/temporary_file_pool.h"
#include "input/io/file_memo.h"
#include "net/peer/transport.h"
#include "worker/engine/crash_reporter.h"
#include "worker/engine/job_host.h"
#include "worker/engine/job_scanner.h"
#include "worker/job_store/job_store.h"
#include "worker/membership/worker_directory.h"
#include "worker/runtime/log.h"

namespace exactsplit {

// Routes events to the job hosts on the event loop, and publishes their progress to other threads.
class JobEngine::Implementation {
 public:
  Implementation(EngineOptions options, EngineServices services)
      : resources{std::move(options), services},
        crash_reporter_([this](const ReadingScope& scope) { report_crash(scope); }),
        scanner_(
            services, resources.options.identity, resources.memory_budget, resources.inventory_claims,
            [this](const JobRecord& record) { adopt_job(record.id, record.checksum, /*is_new=*/false); },
            [this](const std::vector<std::string>& job_ids) { stop_finished_waiting_jobs(job_ids); }) {
    TemporaryFilePool::get_instance().set_disk_limit(resources.options.disk_limit);
    file_memo_memory_limit = resources.options.memory_limit;
    limit_io_thread_memory(resources.options.memory_limit);
    resources.event_loop.start([this](double elapsed) {
      resources.blocked_input_monitor.handle_tick(
          std::ranges::any_of(hosts_, [](const auto& entry) { return entry.second->awaits_late_reply(); }));
      admission_queue_.advance_time(elapsed);
      if (!hosts_.empty()) resources.services.worker_directory.mark_busy();
      if (resources.event_loop.has_waiting_call()) resources.services.worker_directory.request_self_check();
      for (auto entry = hosts_.begin(); entry != hosts_.end();) (entry++)->second->handle_tick(elapsed);
    });
  }

  ~Implementation() {
    resources.event_loop.post_event([this] { hosts_.clear(); });
    resources.event_loop.stop();
  }

  // The caller has found no outcome in the store.
  void adopt_job(const std::string& job_id, uint64_t record_checksum, bool is_new) {
    resources.event_loop.post_event([=, this] {
      const bool is_unknown = !resume_finished_job(job_id) && !hosts_.contains(job_id);
      discard_host_of_other_record(job_id, record_checksum);
      update_job(job_id, [&](Participant& participant) {
        if (is_new && is_unknown) hosts_.at(job_id)->bind_new_record(record_checksum);
        participant.adopt_job();
      });
    });
  }

  void stop_job(const std::string& job_id) {
    resources.event_loop.post_event([this, job_id] { update_job(job_id, &Participant::finish_job); });
  }

  void drain_jobs() {
    resources.event_loop.post_event([this] {
      is_draining_ = true;
      update_all_jobs(&Participant::drain_worker);
    });
  }

  // The remaining methods run on the event loop.

  void update_all_jobs(const std::function<void(Participant&)>& event) {
    for (auto entry = hosts_.begin(); entry != hosts_.end();) (entry++)->second->update_participant(event);
  }

  void dispatch_message(ReceivedMessage& received) {
    const std::string job_id = received.message.job_id();
    if (has_plan_before_restart(received.message) || has_plan_before_departure(received)) return;
    if (!hosts_.contains(job_id) && is_finished(job_id)) {
      if (received.message.has_heartbeat() || can_create_participant(received.message)) {
        answer_for_finished_job(std::move(received));
      }
    } else if (received.message.has_job_finished() && hosts_.contains(job_id) && is_resumed(job_id)) {
      stop_job_unless_unfinished(job_id);
    } else if (hosts_.contains(job_id) || can_create_participant(received.message)) {
      if (received.message.has_poll())
        discard_host_of_other_record(job_id, received.message.poll().job().record_checksum());
      update_job(job_id, [&](Participant& participant) {
        if (const Bytes& history = received.message.run_history(); !history.empty())
          hosts_.at(job_id)->adopt_earlier_history(history);
        participant.handle_message(std::move(received));
      });
    }
  }

  // Thread-safe.
  void send_job_finished(const WorkerIdentity& peer, const std::string& job_id) const {
    wire::Message message;
    message.mutable_job_finished();
    send_message(peer, job_id, std::move(message));
  }

  // Keeps workers of different releases out of one plan: each declines the other's polls as a draining worker does.
  // Returns whether to dispatch `received`. Thread-safe.
  bool filter_by_release(ReceivedMessage& received) const {
    wire::Message& message = received.message;
    if (message.release() == get_release() || message.has_job_finished()) return true;
    if (message.has_poll())
      send_message(received.sender, message.job_id(), create_declining_reply(message.poll().poll_id()));
    if (!message.has_poll_reply()) return false;
    *message.mutable_poll_reply() = create_declining_reply(message.poll_reply().poll_id()).poll_reply();
    return true;
  }

  EngineResources resources;
  std::mutex progress_mutex;
  std::condition_variable job_ended;
  std::map<std::string, JobProgress> progress_by_job;
  uint64_t adopted_plan_count = 0;

 private:
  enum class StoredState { kUnknown, kUnfinished, kFinished };

  struct Departure {
    uint64_t epoch = 0;  // Of a plan without this worker.
    uint64_t begun_plan_digest = 0;
    Stopwatch age;
  };

  struct Restart {
    uint64_t epoch = 0;
    Stopwatch age;
  };

  static constexpr size_t kMaxFinishedJobCount = 1024;

  static wire::Message create_declining_reply(uint64_t poll_id) {
    wire::Message message;
    message.mutable_poll_reply()->set_poll_id(poll_id);
    message.mutable_poll_reply()->set_status(wire::PollReply::DRAINING);
    return message;
  }

  void send_message(const WorkerIdentity& peer, const std::string& job_id, wire::Message message) const {
    message.set_job_id(job_id);
    message.set_release(get_release());
    resources.services.transport.send_frame(peer, Channel::kControl, message.SerializeAsString(), {});
  }

  [[nodiscard]] bool is_finished(const std::string& job_id) const {
    return std::ranges::find(finished_job_ids_, job_id) != finished_job_ids_.end();
  }

  [[nodiscard]] bool is_resumed(const std::string& job_id) const {
    return std::ranges::find(resumed_job_ids_, job_id) != resumed_job_ids_.end();
  }

  // Returns whether the job counted as finished.
  bool resume_finished_job(const std::string& job_id) {
    if (std::erase(finished_job_ids_, job_id) == 0) return false;
    if (!is_resumed(job_id)) resumed_job_ids_.push_front(job_id);
    if (resumed_job_ids_.size() > kMaxFinishedJobCount) resumed_job_ids_.pop_back();
    return true;
  }

  // The sender of job_finished may have another store, whose job has the same id.
  void stop_job_unless_unfinished(const std::string& job_id) {
    resources.event_loop.run_blocking([this, job_id] {
      if (load_stored_state(job_id) != StoredState::kUnfinished) stop_job(job_id);
    });
  }

  // A job behind others rarely reads its outcome. This worker's reply to its next poll tells its proposer. Thread-safe.
  void stop_finished_waiting_jobs(const std::vector<std::string>& unfinished_job_ids) {
    resources.event_loop.post_event(
        [this, listed_ids = std::set(unfinished_job_ids.begin(), unfinished_job_ids.end())] {
          std::vector<std::string> job_ids = admission_queue_.list_waiting_jobs();
          std::erase_if(job_ids, [&](const std::string& job_id) { return listed_ids.contains(job_id); });
          if (job_ids.empty()) return;
          resources.event_loop.run_blocking([this, job_ids = std::move(job_ids)] {
            for (const std::string& job_id : job_ids) {
              if (load_stored_state(job_id) == StoredState::kFinished) stop_job(job_id);
            }
          });
        });
  }

  [[nodiscard]] bool exceeds_failure_timeout(const Stopwatch& age) const {
    return age.get_seconds() > std::chrono::duration<double>(resources.options.failure_timeout).count();
  }

  // Such a plan would make a new host a member of an epoch that has ended. A restart is remembered only for the failure
  // timeout, because epochs repeat after a restore of the store.
  bool has_plan_before_restart(const wire::Message& message) {
    if (!message.has_sync() && !message.has_plan_announcement()) return false;
    std::erase_if(restarts_by_job_, [&](const auto& entry) { return exceeds_failure_timeout(entry.second.age); });
    const auto entry = restarts_by_job_.find(message.job_id());
    return entry != restarts_by_job_.end() && message.epoch() < entry->second.epoch;
  }

  [[nodiscard]] bool is_expired(const Departure& departure) const {
    const Timeouts timeouts{std::chrono::duration<double>(resources.options.failure_timeout).count()};
    return departure.age.get_seconds() > timeouts.get_standby_timeout();
  }

  // A late copy of an old plan would make an evicted worker begin that epoch again, and its peers would answer with
  // more plans. Epochs repeat after a restore of the store, but a poll then creates the host, and the plan is new.
  [[nodiscard]] bool has_plan_before_departure(const ReceivedMessage& received) const {
    const wire::Message& message = received.message;
    if (!message.has_sync() && !message.has_plan_announcement()) return false;
    const auto entry = departures_by_job_.find(message.job_id());
    if (entry == departures_by_job_.end() || is_expired(entry->second) || message.epoch() > entry->second.epoch)
      return false;
    return !hosts_.contains(message.job_id()) || compute_checksum(received.payload) == entry->second.begun_plan_digest;
  }

  // The sender is late, or else the store was restored from a backup that lacks the outcome. If the store lacks the
  // record, the sender may have another store, so this worker only declines its polls, as it does if the lookup fails.
  // Messages that arrive during the lookup share its result.
  void answer_for_finished_job(ReceivedMessage received) {
    const std::string job_id = received.message.job_id();
    std::vector<ReceivedMessage>& messages = late_messages_[job_id];
    messages.push_back(std::move(received));
    if (messages.size() > 1) return;
    resources.event_loop.run_blocking([this, job_id] {
      resources.event_loop.post_event([this, job_id, stored_state = load_stored_state(job_id)] {
        const bool must_resume = stored_state == StoredState::kUnfinished;
        if (must_resume) resume_finished_job(job_id);
        const auto entry = late_messages_.extract(job_id);
        for (ReceivedMessage& message : entry.mapped()) {
          if (must_resume) {
            dispatch_message(message);
          } else if (stored_state == StoredState::kFinished) {
            send_job_finished(message.sender, job_id);
          } else if (message.message.has_poll()) {
            send_message(message.sender, job_id, create_declining_reply(message.message.poll().poll_id()));
          }
        }
      });
    });
  }

  // Blocks. Returns kUnknown if the store lacks the record, or if a read fails.
  [[nodiscard]] StoredState load_stored_state(const std::string& job_id) const {
    try {
      const auto record = resources.services.job_store.load_record(job_id, RecordContent::kWithoutDocuments);
      if (!record) return StoredState::kUnknown;
      return resources.services.job_store.has_outcome(*record) ? StoredState::kFinished : StoredState::kUnfinished;
    } catch (const Error&) {
      return StoredState::kUnknown;
    }
  }

  void discard_host_of_other_record(const std::string& job_id, uint64_t record_checksum) {
    const auto entry = hosts_.find(job_id);
    if (entry != hosts_.end() && !entry->second->bind_record(record_checksum)) hosts_.erase(entry);
    resources.activity_archive.bind_record(job_id, record_checksum);
  }

  // Creates the job's host if it has none.
  void update_job(const std::string& job_id, const std::function<void(Participant&)>& event) {
    if (const auto entry = hosts_.find(job_id); entry != hosts_.end()) return entry->second->update_participant(event);
    if (is_finished(job_id)) return publish_progress(job_id, std::nullopt);
    hosts_[job_id] = std::make_shared<JobHost>(resources, admission_queue_, job_id,
                                               [this](const JobHost& host) { handle_update(host); });
    hosts_[job_id]->update_participant([&](Participant& participant) {
      event(participant);
      if (is_draining_) participant.drain_worker();
    });
  }

  // Gives freed memory to the first queued jobs without waiting for a tick.
  void admit_queued_jobs() {
    for (const std::string& job_id : admission_queue_.list_decidable_jobs()) {
      if (const auto entry = hosts_.find(job_id); entry != hosts_.end())
        entry->second->update_participant([](Participant&) {});
    }
  }

  void handle_update(const JobHost& host) {
    const bool is_active = host.get_status() == Participant::Status::kActive;
    publish_progress(host.get_job_id(), is_active ? host.get_progress() : std::nullopt);
    if (!is_active && host.get_restart_epoch() != 0)
      restarts_by_job_.try_emplace(host.get_job_id(), Restart{.epoch = host.get_restart_epoch()});
    if (host.get_status() == Participant::Status::kDetached && host.get_departure_epoch() != 0) {
      std::erase_if(departures_by_job_, [this](const auto& entry) { return is_expired(entry.second); });
      Departure& departure = departures_by_job_[host.get_job_id()];
      const uint64_t digest = host.get_begun_plan_digest();
      departure = {host.get_departure_epoch(), digest != 0 ? digest : departure.begun_plan_digest};
    }
    if (!is_active) resources.event_loop.post_event([this] { admit_queued_jobs(); });
    if (host.get_status() == Participant::Status::kDetached && host.needs_adoption())
      adopt_job(host.get_job_id(), /*record_checksum=*/0, /*is_new=*/false);
    if (is_active || hosts_.erase(host.get_job_id()) == 0) return;
    if (host.get_status() != Participant::Status::kFinished) return;
    finished_job_ids_.push_front(host.get_job_id());
    if (finished_job_ids_.size() > kMaxFinishedJobCount) finished_job_ids_.pop_back();
  }

  void publish_progress(const std::string& job_id, std::optional<JobProgress> progress) {
    const std::lock_guard lock(progress_mutex);
    if (progress) {
      if (progress->needs_self_check) resources.services.worker_directory.request_self_check();
      JobProgress& published = progress_by_job[job_id];
      if (progress->epoch != published.epoch) ++adopted_plan_count;
      published = std::move(*progress);
    } else if (progress_by_job.erase(job_id) != 0) {
      job_ended.notify_all();
    }
  }

  void report_crash(const ReadingScope& scope) const {
    if (scope.get_rows().size() == 0) {
      log_error(scope.get_job_id(), "crashed while building the inventory, at uri={:?}", scope.get_uri());
    } else {
      log_error(scope.get_job_id(), "crashed while reading rows {}", RangeSet(scope.get_rows()).to_string());
    }
    try {
      RecoveryStore(resources.services.store, scope.get_job_id(), scope.get_record_checksum())
          .store_crash(resources.options.identity, start_time_ms_, scope.get_rows(), scope.get_uri(),
                       scope.get_file_version());
    } catch (const Error& error) {
      log_error(scope.get_job_id(), "cannot record the crash: {}", error.what());
    }
  }

  AdmissionQueue admission_queue_{resources.memory_budget,
                                  resources.cache,
                                  {std::chrono::duration<double>(resources.options.failure_timeout).count()}};
  std::map<std::string, std::shared_ptr<JobHost>> hosts_;
  std::deque<std::string> finished_job_ids_;  // The latest first. Late messages must not revive these jobs.
  std::deque<std::string> resumed_job_ids_;   // Former finished_job_ids_ for which the store had no outcome.
  std::map<std::string, std::vector<ReceivedMessage>> late_messages_;
  std::map<std::string, Restart> restarts_by_job_;
  std::map<std::string, Departure> departures_by_job_;
  bool is_draining_ = false;
  const int64_t start_time_ms_ = get_unix_time_ms();
  CrashReporter crash_reporter_;
  JobScanner scanner_;
};

JobEngine::JobEngine(EngineOptions options, EngineServices services)
    : implementation_(std::make_unique<Implementation>(std::move(options), services)) {}

JobEngine::~JobEngine() = default;

void JobEngine::start_job(const std::string& job_id, uint64_t record_checksum, bool is_new) {
  {
    const std::lock_guard lock(implementation_->progress_mutex);
    implementation_->progress_by_job.try_emplace(job_id, JobProgress{.state = "running", .phase = "inventory"});
  }
  implementation_->adopt_job(job_id, record_checksum, is_new);
}

void JobEngine::stop_job(const JobRecord& record) {
  implementation_->stop_job(record.id);
  // The members tell each other.
  constexpr size_t kMaxNotifiedCount = 32;
  // The acceptor of a queued job reads its outcome only rarely, and the inventory's holder only after its attempt.
  const std::vector<WorkerIdentity> members =
      load_responsible_peers(record, implementation_->resources.options.failure_timeout);
  for (size_t index = 0; index < members.size(); index += 1 + (members.size() - 1) / kMaxNotifiedCount) {
    implementation_->send_job_finished(members[index], record.id);
  }
}

std::optional<JobProgress> JobEngine::get_progress(const std::string& job_id) const {
  const std::lock_guard lock(implementation_->progress_mutex);
  const auto entry = implementation_->progress_by_job.find(job_id);
  if (entry == implementation_->progress_by_job.end()) return std::nullopt;
  JobProgress progress = entry->second;
  // An inventory has no tasks, and takes minutes if S3 throttles its requests.
  if (progress.phase == "inventory")
    progress.activity_count = implementation_->resources.inventory_claims.get_activity_count(job_id);
  return progress;
}

Timeline JobEngine::get_timeline(const std::string& job_id, uint64_t record_checksum) const {
  return implementation_->resources.activity_archive.get_timeline(job_id, record_checksum);
}

std::vector<WorkerIdentity> JobEngine::load_members(const JobRecord& record) const {
  const PlanPointer plan =
      RecoveryStore(implementation_->resources.services.store, record.id, record.checksum).load_latest_plan();
  return plan ? plan->list_members() : std::vector<WorkerIdentity>();
}

std::vector<WorkerIdentity> JobEngine::load_responsible_peers(const JobRecord& record,
                                                              std::chrono::milliseconds max_listing_age) const {
  const EngineResources& resources = implementation_->resources;
  std::vector<WorkerIdentity> workers = load_members(record);
  if (workers.empty()) {
    const Incarnation holder = resources.inventory_claims.load_latest_claim(record).holder;
    const auto is_holder = [holder](const WorkerIdentity& worker) { return worker.incarnation == holder; };
    workers = resources.services.worker_directory.list_workers(max_listing_age);
    std::erase_if(workers, [&](const WorkerIdentity& worker) {
      return !is_holder(worker) && worker.incarnation != record.acceptor;
    });
    std::ranges::partition(workers, is_holder);
  }
  std::erase(workers, resources.options.identity);
  return workers;
}

void JobEngine::wait_for_job(const std::string& job_id, std::chrono::milliseconds timeout) const {
  std::unique_lock lock(implementation_->progress_mutex);
  implementation_->job_ended.wait_for(lock, timeout,
                                      [&] { return !implementation_->progress_by_job.contains(job_id); });
}

void JobEngine::drain_jobs(std::chrono::milliseconds timeout) {
  implementation_->drain_jobs();
  std::unique_lock lock(implementation_->progress_mutex);
  implementation_->job_ended.wait_for(lock, timeout, [&] { return implementation_->progress_by_job.empty(); });
}

EngineStatistics JobEngine::get_statistics() const {
  const CacheStatistics cache = implementation_->resources.cache.get_statistics();
  const std::lock_guard lock(implementation_->progress_mutex);
  return {.active_job_count = implementation_->progress_by_job.size(),
          .adopted_plan_count = implementation_->adopted_plan_count,
          .cache_memory_bytes = cache.memory_bytes,
          .cache_disk_bytes = cache.disk_bytes + implementation_->resources.block_store.get_statistics().disk_bytes,
          .task_seconds = implementation_->resources.task_pool.get_task_seconds()};
}

BlockStore& JobEngine::get_block_store() { return implementation_->resources.block_store; }

std::shared_ptr<void> JobEngine::try_reserve_request_memory(uint64_t size_bytes) {
  EngineResources& resources = implementation_->resources;
  return resources.memory_budget.try_reserve_memory(size_bytes, resources.cache);
}

bool JobEngine::is_queue_full() const { return implementation_->resources.memory_budget.is_queue_full(); }

void JobEngine::handle_frame(const WorkerIdentity& sender, ByteView header, Bytes payload) {
  if (is_exchange_header(header))
    return implementation_->resources.exchange_dispatcher.handle_frame(sender, header, std::move(payload));
  ReceivedMessage received{.sender = sender, .payload = std::move(payload)};
  if (!received.message.ParseFromString(header)) {
    throw_internal("cannot decode a message of {} bytes from {}", header.size(), sender.api_address);
  }
  if (!implementation_->filter_by_release(received)) return;
  implementation_->resources.event_loop.post_event(
      [engine = implementation_.get(), received = std::move(received)]() mutable {
        engine->dispatch_message(received);
      });
}

void JobEngine::handle_connection_failure(const WorkerIdentity& peer, bool is_terminated, const std::string& error) {
  log_debug({}, "lost the link to {}: {}", peer.api_address, error);
  implementation_->resources.exchange_dispatcher.handle_connection_failure(peer.incarnation);
  if (is_terminated) implementation_->resources.services.worker_directory.remove_lease(peer);
  implementation_->resources.event_loop.post_event([engine = implementation_.get(), peer, is_terminated, error] {
    engine->update_all_jobs([&](Participant& participant) {
      participant.handle_connection_failure(peer.incarnation, is_terminated, error);
    });
  });
}

}  // namespace exactsplit
