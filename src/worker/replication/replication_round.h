#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "input/inventory/input_file.h"
#include "worker/inventory/inspection_transport.h"
#include "worker/replication/copy_placement.h"
#include "worker/replication/replication_requests.h"

namespace exactsplit {

// What outlasts the rounds of one replication. Other threads may use its atomic members.
struct ReplicationState {
  InspectionDeadline deadline = std::chrono::steady_clock::time_point::max();  // Requests fail after it.
  std::atomic<bool> is_copying = false;
  std::atomic<uint64_t> copied_file_count = 0;
  std::atomic<uint64_t> copied_bytes = 0;
  std::atomic<uint64_t> total_bytes = 0;            // With those that remain.
  std::map<std::string, std::string> write_errors;  // By the address of a worker that receives no more.
  std::map<std::pair<std::string, std::string>, std::string> corrupt_copies;  // Errors, by URI and status.
  std::string last_error;                                                     // That a later round may not have.
  size_t round_index = 0;
};

// One survey of the workers, and one attempt to create the missing copies. Call the methods in order.
class ReplicationRound {
 public:
  // The arguments must outlive the object. `files` are the local:// files of an inventory. `holder_statuses` has for
  // each the statuses of the intact copies that the previous round has found, and receives those of this round.
  ReplicationRound(const InspectionPool& pool, std::vector<PinnedVersion>& files,
                   std::vector<std::vector<std::string>>& holder_statuses, ReplicationState& state);

  // Finds the intact copies, and replaces the version of each file that has one by its content digest. Returns false if
  // that digest may identify further copies, so that a new round must begin.
  bool survey_workers();

  // Returns the number of copies to create, which is 0 only if each file has `copy_count`. Throws kRefused if the
  // workers cannot hold them, or if the only missing ones are of files whose copies all differ from the pinned content.
  // Throws kUnavailable instead if a worker has not answered, or if a file has no reachable copy. The
  // copies of the other files are created first.
  size_t plan_copies(size_t copy_count, uint32_t reduction_radix);

  // Records failures in the state.
  void create_copies();

 private:
  void survey_worker(size_t worker_index, size_t first_file_index, const EncodedInspection<SurveyRequest>& request);
  void describe_directories();
  void add_surveyed_path(size_t worker_index, const SurveyedPath& path);
  // Throws kUnavailable if no worker has read a copy of a file, intact or not.
  void check_all_files_reachable() const;
  [[noreturn]] void throw_shortage(const std::string& message) const;
  [[noreturn]] void throw_too_few_holders(size_t file_index, size_t copy_count) const;
  [[nodiscard]] std::vector<std::vector<Transfer>> list_transfers() const;
  // Returns whether the worker should receive more.
  bool send_transfers(size_t worker_index, const CopyRequest& request);

  const InspectionPool& pool_;
  std::vector<PinnedVersion>& files_;
  ReplicationState& state_;
  const std::vector<WorkerIdentity> workers_;
  std::mutex mutex_;  // Guards `state_` while requests run.
  bool has_failed_survey_ = false;
  std::map<size_t, std::vector<std::string>> mismatches_;  // By file index: the copies that have other content.
  // For each worker. A directory that several share is represented by the first of them.
  std::vector<Survey> surveys_;
  std::vector<std::string> exclusion_reasons_;
  std::vector<PlacementDirectory> directories_;
  // For each file.
  std::vector<PlacementFile> placements_;
  std::vector<std::vector<std::string>>& holder_statuses_;
  std::vector<std::vector<size_t>> targets_;
};

}  // namespace exactsplit
