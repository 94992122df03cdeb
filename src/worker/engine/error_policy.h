#pragma once

#include <cmath>
#include <optional>
#include <string>
#include <vector>

#include "common/error.h"
#include "common/range_set.h"
#include "common/stopwatch.h"

namespace exactsplit {

// Returns whether `error` is a property of this worker or of the moment, and not of the job. It is never an outcome.
inline bool is_unavailability(const Error& error) {
  return error.get_kind() == ErrorKind::kUnavailable || error.get_cause() == ErrorCause::kNewerFormat;
}

inline bool is_job_refusal(const Error& error) {
  return error.get_kind() == ErrorKind::kRefused && !is_unavailability(error);
}

// Decides which of one worker's errors in one job are retried, and which become the job's outcome. Not thread-safe.
class ErrorPolicy {
 public:
  explicit ErrorPolicy(std::string job_id) : job_id_(std::move(job_id)) {}

  // Logs `error` and returns whether to retry: not after a refusal or a repeated internal error.
  bool record_error(const Error& error);
  // Returns whether this is the first failure in `epoch`. All of an epoch's tasks may fail for one cause.
  bool record_failed_epoch(uint64_t epoch);
  // Notes that the worker has been given `shards`, which it then offers to keep.
  void begin_epoch(const std::vector<RowRange>& shards);
  // `failed_rows` are those of `shard` that caused its task's failure.
  void record_read_failure(RowRange shard, const RangeSet& failed_rows);
  // For a read failure that a retry would repeat. Other workers then try the failed rows first for the rest of the job.
  void disable_avoidance_timeout() { avoidance_seconds_ = HUGE_VAL; }
  // Updates the last error with the current one of an assigned local:// file. `error` is empty if all are present.
  void record_file_check(const std::optional<Error>& error);

  // Returns the rows of the latest begin_epoch.
  [[nodiscard]] const RangeSet& get_assigned_rows() const { return assigned_rows_; }
  // Returns the rows that this worker failed to read, unless the last failure is several seconds old.
  const RangeSet& get_unreadable_rows();
  // Returns the rows that other workers should try first. They include the unreadable ones, and last longer: at
  // least until a plan replaces the failed epoch.
  const RangeSet& get_avoided_rows();
  // Returns the rows that this worker had at any read failure. It may lack their files.
  [[nodiscard]] const RangeSet& get_suspect_rows() const { return suspect_rows_; }
  [[nodiscard]] const std::optional<Error>& get_last_error() const { return last_error_; }

 private:
  std::string job_id_;
  RangeSet assigned_rows_;
  RangeSet unreadable_rows_;
  RangeSet avoided_rows_;
  RangeSet suspect_rows_;
  double avoidance_seconds_ = 0;
  Stopwatch since_epoch_start_;
  Stopwatch since_read_failure_;
  uint32_t internal_error_count_ = 0;
  uint64_t failed_epoch_ = 0;
  bool awaits_plan_ = false;
  bool is_last_error_from_file_check_ = false;
  std::optional<Error> last_error_;
};

}  // namespace exactsplit
