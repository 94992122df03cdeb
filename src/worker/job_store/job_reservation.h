#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

namespace exactsplit {

class Store;
struct JobRecord;

inline constexpr size_t kMaxUnfinishedJobCount = 256;
// A job's group is its submitter and its priority. So that no group locks out another, a group may have this many
// unfinished jobs even in a full pool, until that has twice its limit.
inline constexpr size_t kGuaranteedJobCount = 8;

// Counts a submission toward its pool's limit of unfinished jobs until it has an index entry. Each submission stores
// "reservations/POOL_ID,JOB_ID,GROUP_CHECKSUM-RANDOM" before it counts, so the later of two concurrent ones counts the
// other. Methods block, and throw as Store does.
class JobReservation {
 public:
  // Returns null if the job has no readable record. Must be thread-safe.
  using RecordReader = std::function<std::shared_ptr<const JobRecord>(const std::string& job_id)>;

  // `store` must outlive the reservation.
  JobReservation(Store& store, std::string pool_id, const JobRecord& record, RecordReader read_record);
  JobReservation(const JobReservation&) = delete;
  JobReservation& operator=(const JobReservation&) = delete;
  ~JobReservation() { remove_object(); }

  // Calls `prepare_job` once, and throws kUnavailable if the job is new and the pool is full. Unless the pool was
  // nearly empty, `prepare_job` follows that check.
  void check_capacity(const std::function<void()>& prepare_job);

 private:
  void put_object();
  void remove_object();
  // Returns the groups of the pool's other reservations by job id, and removes those that a crash has left.
  [[nodiscard]] std::map<std::string, std::string> list_other_jobs() const;
  [[nodiscard]] std::set<std::string> list_unfinished_jobs() const;
  // Returns whether fewer than `limit` of `job_ids` may be in this job's group.
  [[nodiscard]] bool has_fewer_in_group(const std::set<std::string>& job_ids, size_t limit) const;
  void wait_for_capacity();

  Store& store_;
  const std::string pool_id_;
  const std::string job_id_;
  const std::string group_;
  const RecordReader read_record_;
  const std::string prefix_;
  std::string key_;  // Empty while no object is stored.
  size_t initial_job_count_ = 0;
};

}  // namespace exactsplit
