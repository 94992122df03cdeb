#pragma once

#include <set>

#include "worker/engine/error_policy.h"
#include "worker/engine/host_context.h"

namespace exactsplit {

// Tells a job's participant what each of this worker's errors means. Runs on the event loop.
class JobErrorHandler {
 public:
  // `context` must outlive the handler.
  explicit JobErrorHandler(const HostContext& context) : context_(context), policy_(context.get_job_id()) {}

  // Fails the job, or leaves it to other workers, unless the error policy retries `error`. Returns whether a retry
  // follows.
  bool record_error(const Error& error);
  // The same, and the retry needs a new epoch.
  void fail_epoch(const Error& error);
  // `shard` is empty unless the task read rows.
  void handle_task_error(StepToken token, const Error& error, RowRange shard);

  [[nodiscard]] ErrorPolicy& get_policy() { return policy_; }
  [[nodiscard]] const ErrorPolicy& get_policy() const { return policy_; }
  [[nodiscard]] const std::optional<Error>& get_last_error() const { return policy_.get_last_error(); }
  [[nodiscard]] bool has_output_error() const;

 private:
  // Returns whether other workers should still try the rows of a task that exceeded this worker's disk limit.
  bool record_disk_refusal(uint64_t epoch, RowRange shard);

  const HostContext& context_;
  ErrorPolicy policy_;
  std::set<uint64_t> disk_refusal_epochs_;
};

}  // namespace exactsplit
