#include "worker/job_store/job_reservation.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <thread>
#include <utility>

#include "common/error.h"
#include "common/hash.h"
#include "common/io_task_runner.h"
#include "store/concurrent_calls.h"
#include "store/store.h"
#include "worker/job_store/job_index.h"
#include "worker/runtime/log.h"
#include "worker/runtime/periodic_task.h"

namespace exactsplit {
namespace {

constexpr std::chrono::minutes kReservationTimeout{1};
constexpr int kMaxAttemptCount = 6;
constexpr std::chrono::milliseconds kRetryDelay{100};
constexpr size_t kMaxNearlyEmptyCount = kMaxUnfinishedJobCount / 8;
constexpr size_t kMaxOverfullCount = 2 * kMaxUnfinishedJobCount;

std::string format_group(const JobRecord& record) {
  return fmt::format("{:016x}", compute_checksum(record.submitter, static_cast<uint64_t>(record.priority)));
}

}  // namespace

JobReservation::JobReservation(Store& store, std::string pool_id, const JobRecord& record, RecordReader read_record)
    : store_(store),
      pool_id_(std::move(pool_id)),
      job_id_(record.id),
      group_(format_group(record)),
      read_record_(std::move(read_record)),
      prefix_("reservations/" + pool_id_ + ",") {
  try {
    run_concurrently([this] { put_object(); }, [this] { initial_job_count_ = list_unfinished_jobs().size(); });
  } catch (const std::exception&) {
    remove_object();
    throw;
  }
}

void JobReservation::put_object() {
  std::string key = prefix_ + job_id_ + "," + group_ + "-" + encode_hex(generate_random_bytes(8));
  store_.overwrite(key, "");
  key_ = std::move(key);
}

void JobReservation::remove_object() {
  try {
    if (!key_.empty()) store_.remove(key_);
  } catch (const std::exception& error) {
    log_debug({}, "cannot remove key={}: {}", key_, error.what());
  }
  key_.clear();
}

void JobReservation::check_capacity(const std::function<void()>& prepare_job) {
  if (initial_job_count_ > kMaxNearlyEmptyCount) {
    wait_for_capacity();
    return prepare_job();
  }
  // Concurrent listings miss a submission that ends between them. Later submissions count this one, so the limit
  // holds unless earlier ones for 7/8 of it end in that interval.
  size_t reserved_count = 0;
  size_t unfinished_count = 0;
  run_concurrently([&] { reserved_count = list_other_jobs().size(); },
                   [&] { unfinished_count = list_unfinished_jobs().size(); }, prepare_job);
  if (reserved_count + unfinished_count > kMaxNearlyEmptyCount) wait_for_capacity();
}

void JobReservation::wait_for_capacity() {
  for (int attempt = 1;; ++attempt) {
    // A reservation ends after its entry is stored, so this order of listings finds one of them.
    std::map<std::string, std::string> reserved_groups = list_other_jobs();
    std::set<std::string> unfinished_ids = list_unfinished_jobs();
    unfinished_ids.erase(job_id_);
    std::erase_if(reserved_groups,
                  [&](const auto& entry) { return entry.first == job_id_ || unfinished_ids.contains(entry.first); });
    const size_t job_count = reserved_groups.size() + unfinished_ids.size();
    if (job_count < kMaxUnfinishedJobCount || store_.contains(kRecordPrefix + job_id_)) return;
    const size_t rival_count = std::ranges::count(reserved_groups | std::views::values, group_);
    if (job_count < kMaxOverfullCount && rival_count < kGuaranteedJobCount &&
        has_fewer_in_group(unfinished_ids, kGuaranteedJobCount - rival_count))
      return;
    if (unfinished_ids.size() >= kMaxUnfinishedJobCount || attempt == kMaxAttemptCount) {
      throw_unavailable("cannot submit the job: unfinished_job_count={}, limit={}; retry later or cancel jobs",
                        job_count, kMaxUnfinishedJobCount);
    }
    // Concurrent submissions compete for the remaining capacity, and all of them may have counted each other.
    remove_object();
    std::this_thread::sleep_for(draw_delay({}, attempt * kRetryDelay));
    put_object();
  }
}

bool JobReservation::has_fewer_in_group(const std::set<std::string>& job_ids, size_t limit) const {
  const std::vector ids(job_ids.begin(), job_ids.end());
  std::atomic<size_t> job_count = 0;
  IoTaskRunner().run_parallel(ids.size(), [&](size_t index) {
    if (job_count >= limit) return;
    if (const auto record = read_record_(ids[index]); !record || format_group(*record) == group_) ++job_count;
  });
  return job_count < limit;
}

std::set<std::string> JobReservation::list_unfinished_jobs() const {
  std::set<std::string> job_ids;
  for (IndexEntry& entry : list_index_entries(store_, pool_id_)) job_ids.insert(std::move(entry.job_id));
  return job_ids;
}

std::map<std::string, std::string> JobReservation::list_other_jobs() const {
  const std::vector<StoreEntry> entries = store_.probe_prefix(prefix_);
  const auto own_entry = std::ranges::find(entries, key_, &StoreEntry::key);
  if (own_entry == entries.end()) throw_unavailable("cannot submit the job: the store has lost key={}", key_);
  std::map<std::string, std::string> groups;
  for (const StoreEntry& entry : entries) {
    if (std::chrono::abs(own_entry->modification_time - entry.modification_time) > kReservationTimeout) {
      store_.remove(entry.key);
    } else if (entry.key != key_) {
      const size_t id_end = entry.key.rfind(',');
      groups[entry.key.substr(prefix_.size(), id_end - prefix_.size())] = entry.key.substr(id_end + 1, group_.size());
    }
  }
  return groups;
}

}  // namespace exactsplit
