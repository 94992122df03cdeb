#include "worker/engine/inventory_claims.h"

#include <algorithm>
#include <charconv>
#include <thread>

#include "worker/engine/recovery_store.h"
#include "worker/engine/remote_progress.h"
#include "worker/job_store/job_store.h"
#include "worker/membership/worker_directory.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

// In failure timeouts. Above the pauses of a healthy attempt, and well below the recovery bound of 20.
constexpr int kProgressTimeoutFactor = 5;

std::string get_claim_prefix(const JobRecord& record) {
  return fmt::format("{}steps/inventory-{:016x}-", get_job_prefix(record.id), record.checksum);
}

std::string get_claim_key(const JobRecord& record, uint64_t index) {
  return fmt::format("{}{:010}", get_claim_prefix(record), index);
}

uint64_t parse_number_or_zero(std::string_view text) {
  uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// Returns nothing if `holder` is unreachable, or does not plan the job.
std::optional<JobProgress> fetch_holder_progress(const EngineServices& services, const std::string& job_id,
                                                 Incarnation holder) {
  for (const std::chrono::milliseconds max_age : {std::chrono::seconds(60), std::chrono::seconds(0)}) {
    const std::vector<WorkerIdentity> workers = services.worker_directory.list_workers(max_age);
    const auto worker = std::ranges::find(workers, holder, &WorkerIdentity::incarnation);
    if (worker == workers.end()) continue;
    try {
      return fetch_job_progress(services.peer_client, *worker, job_id);
    } catch (const Error& error) {
      log_debug(job_id, "cannot get the inventory's progress from worker={}: {}", worker->api_address, error.what());
      break;
    }
  }
  return std::nullopt;
}

}  // namespace

InventoryClaims::Claim InventoryClaims::load_latest_claim(const JobRecord& record) const {
  const std::string prefix = get_claim_prefix(record);
  const std::vector<StoreEntry> entries = services_.store.probe_prefix(prefix);
  if (entries.empty()) return {.holder = record.acceptor};
  const std::string& key = entries.back().key;
  return {.index = parse_number_or_zero(std::string_view(key).substr(prefix.size())),
          .holder = parse_number_or_zero(read_intact_object(services_.store, key).value_or(""))};
}

bool InventoryClaims::try_store_claim(const JobRecord& record, uint64_t index) const {
  Store& store = services_.store;
  if (!store.put_without_barrier(get_claim_key(record, index), std::to_string(options_.identity.incarnation)))
    return false;
  // Claims change hands for as long as the input is unavailable. A slower rival must still find its key taken.
  constexpr uint64_t kKeptClaimCount = 8;
  try {
    if (index > kKeptClaimCount) store.remove(get_claim_key(record, index - kKeptClaimCount));
  } catch (const Error& error) {
    log_debug(record.id, "cannot remove an earlier claim of the inventory: {}", error.what());
  }
  return true;
}

bool InventoryClaims::is_advancing(const std::string& job_id, const Claim& claim,
                                   const std::optional<JobProgress>& progress) {
  if (!progress || progress->phase != "inventory") return false;
  const uint64_t activity_count = progress->activity_count;
  // Without an attempt, the holder is about to begin one, or else it has failed or waits for memory.
  if (activity_count == 0 && progress->state != "running") return false;
  const std::scoped_lock lock(mutex_);
  Observation& observation = observations_by_job_[job_id];
  if (claim.index != observation.claim_index || activity_count > observation.activity_count)
    observation = {.claim_index = claim.index, .activity_count = activity_count};
  return std::chrono::steady_clock::now() - observation.progress_time <
         kProgressTimeoutFactor * options_.failure_timeout;
}

// Hundreds of workers may have adopted the job of a lost acceptor, so later ranks poll less often.
void InventoryClaims::wait_for_next_poll(TaskRunner& task_runner) const {
  constexpr size_t kMaxIntervalCount = 30;
  const auto interval = std::min<std::chrono::milliseconds>(options_.failure_timeout / 3, std::chrono::seconds(1));
  const size_t rank = services_.worker_directory.get_rank().value_or(0);
  for (size_t count = std::min(1 + rank / 4, kMaxIntervalCount) * services_.store.get_backoff_factor(); count > 0;
       --count) {
    std::this_thread::sleep_for(interval);
    task_runner.run_parallel(1, [](size_t) {});
  }
}

bool InventoryClaims::wait_for_claim(const JobRecord& record, TaskRunner& task_runner) {
  while (!services_.store.probe_object(get_pin_key(record))) {
    const Claim claim = load_latest_claim(record);
    if (claim.holder == options_.identity.incarnation) break;
    if (!is_advancing(record.id, claim, fetch_holder_progress(services_, record.id, claim.holder))) {
      // The holder also stops if the job is cancelled or refused.
      if (services_.job_store.load_outcome(record)) return false;
      if (try_store_claim(record, claim.index + 1)) {
        log_info(record.id, "taking the inventory with claim_index={}: the last holder makes no progress",
                 claim.index + 1);
        break;
      }
    }
    wait_for_next_poll(task_runner);
  }
  const std::scoped_lock lock(mutex_);
  observations_by_job_.erase(record.id);
  return true;
}

std::shared_ptr<InventoryActivity> InventoryClaims::begin_attempt(const std::string& job_id, TaskRunner& task_runner) {
  auto activity = std::make_shared<InventoryActivity>(task_runner);
  const std::scoped_lock lock(mutex_);
  std::erase_if(activities_by_job_, [](const auto& entry) { return entry.second.expired(); });
  activities_by_job_[job_id] = activity;
  return activity;
}

uint64_t InventoryClaims::get_activity_count(const std::string& job_id) const {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = activities_by_job_.find(job_id); entry != activities_by_job_.end()) {
    if (const auto activity = entry->second.lock()) return activity->get_activity_count();
  }
  const auto entry = observations_by_job_.find(job_id);
  return entry == observations_by_job_.end() ? 0 : entry->second.activity_count;
}

void InventoryClaims::retain_jobs(const std::vector<std::string>& job_ids) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(observations_by_job_, [&](const auto& entry) { return std::ranges::count(job_ids, entry.first) == 0; });
}

}  // namespace exactsplit
