#include "worker/job_store/submission_order.h"

#include <algorithm>
#include <atomic>
#include <charconv>
#include <map>
#include <ranges>

#include "common/io_task_runner.h"
#include "store/store.h"
#include "worker/job_store/job_record.h"
#include "worker/process/log.h"

namespace exactsplit {
namespace {

const std::string kSubmissionPrefix = "submissions/";

std::string get_submission_key(const std::string& job_id, int64_t submission_time_ms) {
  return fmt::format("{}{},{}", kSubmissionPrefix, submission_time_ms, job_id);
}

}  // namespace

std::multimap<std::string, int64_t> list_submission_times(Store& store) {
  std::multimap<std::string, int64_t> times;
  for (const StoreEntry& entry : store.probe_prefix(kSubmissionPrefix)) {
    const std::string_view name = std::string_view(entry.key).substr(kSubmissionPrefix.size());
    int64_t time_ms = 0;
    const auto [end, error] = std::from_chars(name.begin(), name.end(), time_ms);
    if (error == std::errc() && end != name.end()) times.emplace(std::string(end + 1, name.end()), time_ms);
  }
  return times;
}

void put_submission_time(Store& store, const std::string& job_id, int64_t submission_time_ms) {
  store.overwrite(get_submission_key(job_id, submission_time_ms), "");
}

std::vector<std::string> list_latest_jobs(
    Store& store, size_t limit, const std::function<std::optional<int64_t>(const std::string&)>& read_submission_time) {
  std::vector<std::pair<int64_t, std::string>> jobs;
  for (const StoreEntry& entry : store.list(kRecordPrefix)) {
    if (std::string job_id = entry.key.substr(kRecordPrefix.size()); is_job_id(job_id))
      jobs.emplace_back(entry.modification_time.time_since_epoch() / std::chrono::milliseconds(1), std::move(job_id));
  }
  const std::multimap<std::string, int64_t> cached_times = list_submission_times(store);
  std::atomic<bool> is_writable = true;
  IoTaskRunner().run_parallel(jobs.size(), [&](size_t index) {
    auto& [time_ms, job_id] = jobs[index];
    if (cached_times.count(job_id) == 1) {
      time_ms = cached_times.find(job_id)->second;
    } else if (const std::optional<int64_t> stored_time_ms = read_submission_time(job_id)) {
      time_ms = *stored_time_ms;
      try {
        if (is_writable && !cached_times.contains(job_id)) put_submission_time(store, job_id, time_ms);
      } catch (const Error& error) {
        is_writable = false;
        log_debug(job_id, "cannot cache submission_time_ms: {}", error.what());
      }
    }
  });
  std::ranges::sort(jobs, std::greater());
  const auto job_ids = jobs | std::views::take(limit) | std::views::values;
  return {job_ids.begin(), job_ids.end()};
}

}  // namespace exactsplit
