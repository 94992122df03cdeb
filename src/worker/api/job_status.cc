#include "worker/api/job_status.h"

#include <algorithm>
#include <future>
#include <random>
#include <thread>

#include "common/error_json.h"
#include "common/io_task_runner.h"
#include "worker/api/handler.h"
#include "worker/engine/remote_progress.h"
#include "worker/job_store/job_store.h"
#include "worker/job_store/store_check.h"
#include "worker/membership/pool_liveness.h"
#include "worker/membership/worker_directory.h"
#include "worker/relay/peer_client.h"
#include "worker/runtime/log.h"
#include "worker/runtime/not_found_error.h"

namespace exactsplit {

namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

// The store is read at least this often, because the watched worker may be cut off from the one that saves.
constexpr milliseconds kOutcomeCheckInterval{1000};
// Bounds of the exponential backoff while no worker reports progress.
constexpr milliseconds kMinRetryDelay{5};
constexpr milliseconds kMaxRetryDelay{250};
// A request that waits also waits this long for a save on this worker, whose outcome it then need not read back.
constexpr milliseconds kSaveTimeout{1500};
// A worker that is asked for the progress may answer this late, so a paused one does not delay the status further.
constexpr milliseconds kPeerTimeout{1000};
// If the first such worker is this late, the others are asked too.
constexpr milliseconds kHedgingDelay{200};
constexpr milliseconds kMaxListingAge{5000};
constexpr size_t kMaxCandidateCount = 3;

// Waits until this worker stops running the job, or for `timeout`, and returns its progress then.
std::optional<JobProgress> watch_local_job(ApiContext& context, const std::string& job_id, milliseconds timeout) {
  context.engine.wait_for_job(job_id, timeout);
  return context.engine.get_progress(job_id);
}

struct PeerReply {
  std::optional<JobProgress> progress;
  bool is_silent = false;
};

// Follows one job for one request, on this worker or on another that runs it. Not thread-safe.
class JobWatcher {
 public:
  JobWatcher(ApiContext& context, const JobRecord& record) : context_(context), record_(record) {}

  // Returns the progress after `timeout`. Returns nothing, and earlier, if the job ended or no worker reports on it.
  std::optional<JobProgress> watch_job(milliseconds timeout) {
    if (context_.engine.get_progress(record_.id)) return watch_own_member(timeout);
    silent_address_.clear();
    if (context_.services.job_store.has_outcome(record_)) return std::nullopt;
    if (candidates_.empty()) candidates_ = find_candidates();
    std::optional<JobProgress> progress = candidates_.empty() ? std::nullopt : watch_candidates(timeout);
    if (!progress) candidates_.clear();
    return progress;
  }

  // Returns the status document for the last result of watch_job.
  [[nodiscard]] nlohmann::json describe_status(const std::optional<JobProgress>& progress) const {
    nlohmann::json status = describe_unfinished_job(record_, progress);
    if (progress) return status;
    auto& detail = status.at("progress").at("detail").get_ref<std::string&>();
    if (!silent_address_.empty()) detail += fmt::format("; worker {} does not answer", silent_address_);
    if (is_of_other_temporary_pool())
      detail += "; if its temporary workers were killed, `exactsplit result` without --cluster resumes it";
    return status;
  }

  // No worker joins the pool of temporary workers that were killed with their command. So the temporary worker of a
  // later command runs the job for which that command waits.
  void adopt_abandoned_job() const {
    if (!context_.options.is_temporary || !is_of_other_temporary_pool() ||
        !has_pool_expired(context_.services.store, record_.pool_id, context_.services.job_store.get_pool_id(),
                          context_.options.identity))
      return;
    context_.engine.start_job(record_.id, record_.checksum, /*is_new=*/false);
  }

 private:
  [[nodiscard]] bool is_of_other_temporary_pool() const {
    return is_temporary_pool(record_.pool_id) && record_.pool_id != context_.services.job_store.get_pool_id();
  }

  // Only a proposer knows that no worker can read some rows, and the members ask the root to propose.
  std::optional<JobProgress> watch_own_member(milliseconds timeout) {
    std::optional<JobProgress> progress = watch_local_job(context_, record_.id, timeout);
    if (!progress || progress->state != "running" || !progress->has_read_failure) return progress;
    const std::vector<WorkerIdentity> members = context_.engine.load_members(record_);
    if (members.empty() || members.front() == context_.options.identity) return progress;
    const std::optional<JobProgress> root_progress = ask_worker(members.front(), {}, kPeerTimeout).progress;
    return root_progress && root_progress->state == "waiting" ? root_progress : progress;
  }

  // Returns the plan's root and random other members, or before the first plan the inventory's holder and the acceptor.
  std::vector<WorkerIdentity> find_candidates() {
    std::vector<WorkerIdentity> workers = context_.engine.load_responsible_peers(record_, kMaxListingAge);
    if (workers.size() > kMaxCandidateCount) {
      std::shuffle(workers.begin() + 1, workers.end(), std::minstd_rand(std::random_device()()));
      workers.resize(kMaxCandidateCount);
    }
    return workers;
  }

  // Moves the candidate that reports progress to the front, so that the next call waits on it.
  std::optional<JobProgress> watch_candidates(milliseconds timeout) {
    // The call is deferred at the process's thread limit.
    const std::shared_future first_reply = std::async(std::launch::async | std::launch::deferred, [&] {
      return ask_worker(candidates_.front(), timeout, kPeerTimeout);
    });
    std::vector<PeerReply> replies(candidates_.size());
    const Clock::time_point hedging_time = Clock::now() + timeout + kHedgingDelay;
    if (candidates_.size() > 1 &&
        (first_reply.wait_until(hedging_time) == std::future_status::timeout ||
         (!first_reply.get().progress && !context_.services.job_store.has_outcome(record_)))) {
      IoTaskRunner().run_parallel(candidates_.size() - 1, [&](size_t index) {
        replies[index + 1] = ask_worker(candidates_[index + 1], {}, kPeerTimeout - kHedgingDelay);
      });
    }
    replies.front() = first_reply.get();
    for (size_t index = 0; index < replies.size(); ++index) {
      if (replies[index].is_silent && silent_address_.empty()) silent_address_ = candidates_[index].api_address;
      if (!replies[index].progress) continue;
      std::swap(candidates_.front(), candidates_[index]);
      return replies[index].progress;
    }
    return std::nullopt;
  }

  [[nodiscard]] PeerReply ask_worker(const WorkerIdentity& worker, milliseconds wait_time, milliseconds timeout) const {
    try {
      return {fetch_job_progress(context_.peer_client.limit_timeout(timeout), worker, record_.id, wait_time)};
    } catch (const Error& error) {
      log_debug(record_.id, "cannot get progress from worker={}: {}", worker.api_address, error.what());
      return {.is_silent = true};
    }
  }

  ApiContext& context_;
  const JobRecord& record_;
  std::vector<WorkerIdentity> candidates_;
  std::string silent_address_;  // Of a candidate that has not answered the last request.
};

// A job that no worker runs may have lost its entry in a restore. This is sooner than the next rebuild of the index.
void restore_index_entry(ApiContext& context, const JobRecord& record) {
  try {
    context.services.job_store.restore_index_entry(record);
  } catch (const Error& error) {
    log_debug(record.id, "cannot restore the index entry: {}", error.what());
  }
}

HttpResponse get_progress(ApiContext& context, const HttpRequest& request) {
  const milliseconds timeout(get_query_integer(request, {"wait_ms", 0, 0, kOutcomeCheckInterval.count()}));
  const auto progress = watch_local_job(context, request.path_parameters.at("job_id"), timeout);
  return create_json_response(progress ? encode_progress(*progress) : nlohmann::json());
}

}  // namespace

void refuse_removed_job(const std::string& job_id, const Outcome* outcome) {
  if (outcome != nullptr && outcome->is_tombstone)
    throw NotFoundError(fmt::format("cannot find job_id={}: {}", job_id, outcome->error));
}

nlohmann::json describe_job(const JobRecord& record, const Outcome* outcome) {
  refuse_removed_job(record.id, outcome);
  nlohmann::json status{{"id", record.id},
                        {"kind", record.kind},
                        {"priority", get_priority_name(record.priority)},
                        {"request_id", record.request_id},
                        {"submitter", record.submitter},
                        {"submission_time_ms", record.submission_time_ms},
                        {"state", outcome != nullptr ? get_state_name(outcome->state) : "running"}};
  if (outcome == nullptr) return status;
  status["completion_time_ms"] = outcome->completion_time_ms;
  if (outcome->state == OutcomeState::kSucceeded) {
    status["result_digest"] = outcome->result_digest;
    status["details"] = outcome->details;
  } else {
    status["error"] = outcome->error;
    status["cause"] = outcome->cause;
  }
  return status;
}

nlohmann::json describe_unfinished_job(const JobRecord& record, const std::optional<JobProgress>& progress) {
  nlohmann::json status = describe_job(record, nullptr);
  status["progress"] =
      encode_progress(progress.value_or(JobProgress{.state = "queued", .detail = "no reachable worker runs the job"}));
  status["state"] = status["progress"]["state"];
  status["progress"].erase("state");
  return status;
}

nlohmann::json describe_current_state(ApiContext& context, const JobRecord& record) {
  JobStore& job_store = context.services.job_store;
  if (const auto outcome = job_store.load_outcome(record)) return describe_job(record, outcome.get());
  std::optional<JobProgress> progress;
  JobWatcher watcher(context, record);
  try {
    progress = watcher.watch_job({});
  } catch (const Error& error) {
    log_debug(record.id, "cannot find the job's workers: {}", error.what());
  }
  const auto outcome = progress ? nullptr : job_store.load_outcome(record);
  return outcome ? describe_job(record, outcome.get()) : watcher.describe_status(progress);
}

nlohmann::json wait_for_status(ApiContext& context, const JobRecord& record, milliseconds timeout,
                               const std::function<bool()>& is_client_closed) {
  JobStore& job_store = context.services.job_store;
  const Clock::time_point start_time = Clock::now();
  const Clock::time_point deadline = start_time + timeout;
  const auto limit_delay = [deadline](milliseconds delay) {
    return std::clamp(std::chrono::ceil<milliseconds>(deadline - Clock::now()), milliseconds(0), delay);
  };
  JobWatcher watcher(context, record);
  for (milliseconds retry_delay = kMinRetryDelay;;) {
    const std::optional<JobProgress> progress = watcher.watch_job(limit_delay(kOutcomeCheckInterval));
    if (timeout.count() != 0 && progress && progress->state == "running" && progress->phase == "save")
      context.engine.wait_for_job(record.id, kSaveTimeout);
    auto outcome = job_store.find_own_outcome(record, start_time);
    if (!outcome) outcome = job_store.load_outcome(record);
    if (outcome) return describe_job(record, outcome.get());
    if (Clock::now() >= deadline || context.state == WorkerState::kStopping || is_client_closed()) {
      if (!progress) restore_index_entry(context, record);
      return watcher.describe_status(progress);
    }
    if (!progress) watcher.adopt_abandoned_job();
    if (!progress) std::this_thread::sleep_for(limit_delay(retry_delay));
    retry_delay = progress ? kMinRetryDelay : std::min(2 * retry_delay, kMaxRetryDelay);
  }
}

void add_progress_route(HttpServer& server, ApiContext& context) {
  server.add_route({"GET", kProgressRoutePrefix + ":job_id", bind_handler(context, get_progress)});
}

}  // namespace exactsplit
