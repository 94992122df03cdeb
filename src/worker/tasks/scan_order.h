#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>

#include "protocol/core/step_layout.h"

namespace exactsplit {

// What a task is to the other jobs that read the same rows.
struct ScanTask {
  ScanPosition position;   // Without columns unless the task counts its member's blocks.
  bool is_helper = false;  // It only shortens a task that has started.
};

// One job's state in a ScanOrder. A shared_ptr must own it.
struct ScanParticipant : std::enable_shared_from_this<ScanParticipant> {
  std::atomic<uint64_t> scan_id = 0;                                     // 0 if the job belongs to no scan.
  std::optional<std::chrono::steady_clock::time_point> wait_start_time;  // Since when jobs behind it get its threads.
};

struct ScanCandidate {
  ScanParticipant* participant = nullptr;
  ScanTask task;  // The job's next one.
};

// Keeps a worker's jobs on the same rows at the same columns, so that they share blocks (journal/shared-scans.md). The
// job that is furthest behind goes first. That is one in a much smaller step, or else one that reads in storage order
// as a first pass does. Otherwise positions lie on a circle, because passes repeat, and it is the job after the largest
// gap. No thread idles for this order, so a job without a ready task delays no other. Not thread-safe.
class ScanOrder {
 public:
  using Clock = std::chrono::steady_clock;

  // A job leaves its threads to those that are behind it for at most `max_wait`, until they reach it.
  explicit ScanOrder(Clock::duration max_wait) : max_wait_(max_wait) {}

  // Returns the index of the candidate that gets a thread which is due to the first. All belong to one scan.
  [[nodiscard]] size_t select_candidate(std::span<const ScanCandidate> candidates, Clock::time_point now) const;

  // Returns whether another job has just started the same columns, and so loads their blocks.
  bool start_task(const ScanCandidate& candidate);
  void finish_task(const ScanCandidate& candidate);

 private:
  // The first of several jobs' tasks for the same columns.
  struct Load {
    uint64_t scan_id = 0;
    uint64_t columns_checksum = 0;
    std::weak_ptr<const ScanParticipant> leader;
    size_t running_count = 0;

    [[nodiscard]] bool is_led_by(const ScanCandidate& job) const { return leader.lock().get() == job.participant; }
  };

  // Returns the index in loads_.
  [[nodiscard]] std::optional<size_t> find_load(const ScanCandidate& candidate) const;
  // Returns whether the job has loaded its task's columns, or else the scan's latest ones.
  [[nodiscard]] bool is_leader(const ScanCandidate& candidate) const;

  const Clock::duration max_wait_;
  std::deque<Load> loads_;  // The latest first.
};

}  // namespace exactsplit
