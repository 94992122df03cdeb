#include "worker/engine/error_policy.h"

#include "worker/process/log.h"

namespace exactsplit {
namespace {

constexpr uint32_t kMaxInternalErrorCount = 3;
// Rows that this worker failed to read are offered again after this time.
constexpr double kReadRetrySeconds = 5;

}  // namespace

bool ErrorPolicy::record_error(const Error& error) {
  last_error_ = error;
  if (!is_job_refusal(error)) log_warning(job_id_, "{}", error.what());
  if (error.get_kind() == ErrorKind::kInternal) return ++internal_error_count_ < kMaxInternalErrorCount;
  return is_unavailability(error);
}

bool ErrorPolicy::record_failed_epoch(uint64_t epoch) { return std::exchange(failed_epoch_, epoch) != epoch; }

void ErrorPolicy::record_unreadable_rows(RowRange rows) {
  unreadable_rows_.insert(rows);
  since_read_failure_.restart();
}

const RangeSet& ErrorPolicy::get_unreadable_rows() {
  if (since_read_failure_.get_seconds() > kReadRetrySeconds) unreadable_rows_ = {};
  return unreadable_rows_;
}

}  // namespace exactsplit
