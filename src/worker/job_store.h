#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "worker/job_record.h"

namespace exactsplit {

class ObjectRelay;
class Store;

// Returns "jobs/<job_id>/", under which a job keeps its inventory pin, plans/, steps/ and crashes/.
std::string get_job_prefix(const std::string& job_id);

// The durable state of jobs: records, outcomes and one pool's index of unfinished jobs.
// Thread-safe. Methods block on the store and throw kUnavailable if it is unreachable; all are safe to retry.
class JobStore {
 public:
  // `store` and `object_relay` must outlive the JobStore.
  JobStore(Store& store, ObjectRelay& object_relay, const std::string& pool_id);

  // Makes the record and its index entry durable, in one round trip. Returns false if the same request was submitted
  // before. Throws kRefused if record.id belongs to a different request.
  bool submit_job(const JobRecord& record);

  // Returns null for an unknown job. Records are cached, and relayed from `upstream` if it is given.
  std::shared_ptr<const JobRecord> load_record(const std::string& job_id,
                                               const std::optional<WorkerIdentity>& upstream = std::nullopt);

  // Stores `outcome` with one put-if-absent and returns the job's durable outcome, which may be an earlier one.
  // Calls schedule_cleanup.
  std::shared_ptr<const Outcome> save_outcome(const JobRecord& record, Outcome outcome);

  // Returns the durable outcome, or null if the job has none.
  std::shared_ptr<const Outcome> load_outcome(const std::string& job_id);

  // Returns the ids of the pool's jobs that have a record and no outcome, the oldest first. Costs one listing and one
  // read for each entry. Schedules the cleanup of entries whose job has an outcome.
  std::vector<std::string> list_unfinished_jobs();

  // Removes the steps/ objects and the index entry of a job that has an outcome, in the background. Does not block.
  void schedule_cleanup(const std::string& job_id);
};

}  // namespace exactsplit
