#pragma once

#include <set>
#include <string>

namespace exactsplit {

class Store;

// Counts a submission toward its pool's limit of unfinished jobs until it has an index entry. Each submission stores
// "reservations/POOL_ID,JOB_ID,RANDOM" before it counts, so the later of two concurrent ones counts the other.
class JobReservation {
 public:
  // Blocks, and throws as Store does. `store` must outlive the reservation.
  JobReservation(Store& store, const std::string& pool_id, const std::string& job_id);
  JobReservation(const JobReservation&) = delete;
  JobReservation& operator=(const JobReservation&) = delete;
  ~JobReservation();

  // Returns the job ids of the pool's other reservations, and removes those that a crash has left. Call it before
  // listing the index: a reservation ends after its entry is stored.
  [[nodiscard]] std::set<std::string> list_other_jobs() const;

 private:
  Store& store_;
  const std::string prefix_;
  const std::string key_;
};

}  // namespace exactsplit
