#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/worker_identity.h"
#include "worker/membership/lease.h"
#include "worker/runtime/periodic_task.h"

namespace exactsplit {

class Store;

// Keeps this worker's lease in the store and lists the workers of its pool whose leases are fresh. A background thread
// renews the lease, through store outages too, and removes expired leases. Thread-safe.
class WorkerDirectory {
 public:
  // `store` must outlive the directory. The worker becomes idle `idle_delay` after its start or after mark_busy.
  WorkerDirectory(Store& store, const std::string& pool_id, WorkerIdentity identity,
                  std::chrono::milliseconds idle_delay = std::chrono::seconds(60));
  // Calls release_lease.
  ~WorkerDirectory();

  // Writes the lease and starts renewing it. Throws kUnavailable.
  void acquire_lease();

  // Stops renewing the lease and removes it, so that no new plan includes this worker.
  void release_lease();

  // Returns false if renewals have failed or stalled for the expiry age of a busy worker's lease. Does not block.
  [[nodiscard]] bool has_fresh_lease() const;
  // Returns whether the last successful renewal is older than the renewal interval. Does not block.
  [[nodiscard]] bool is_renewal_overdue() const;

  // An idle worker renews its lease rarely. Neither method blocks.
  void mark_busy();
  [[nodiscard]] bool is_idle() const;

  // For LeaseMonitor. Returns the other workers of this one's ring, in ring order, or none if the pool is too small for
  // idle leases. Does not block.
  [[nodiscard]] std::vector<WorkerIdentity> list_successors() const;
  // Returns whether this worker is busy, and has failed to replace its idle lease for a busy lease's expiry age.
  [[nodiscard]] bool has_stale_lease() const;
  // Returns whether this worker's renewals are late, or were so recently that others may not have renewed yet.
  [[nodiscard]] bool has_recent_outage() const { return get_outage_allowance().count() != 0; }
  void record_failed_probe();
  [[nodiscard]] bool has_recent_failed_probe() const;
  // Keeps the lease of a busy worker, which recovery counts toward a majority. Throws kUnavailable.
  void remove_idle_lease(const WorkerIdentity& identity);

  // Registers a durable write, which is pending until the result is destroyed. While one has been pending for longer
  // than `timeout`, the lease is not renewed, so that other workers resume this worker's jobs. Does not block.
  [[nodiscard]] std::shared_ptr<const void> register_pending_write(std::chrono::milliseconds timeout);

  // Suspends the renewals until this worker has read and listed the store, passed Store::check_failed_calls, and
  // started as many threads as a proposal needs. If it cannot, other workers resume its jobs, and new plans omit it.
  // Does not block.
  void request_self_check() { needs_self_check_ = true; }

  // Returns the live workers in order of api_address, from a listing that began at most `max_age` before the call.
  // Includes this worker while it holds its lease. Concurrent calls share a listing, which is expensive in a large
  // cluster: idle callers should scale `max_age` with get_worker_count(). Throws kUnavailable.
  std::vector<WorkerIdentity> list_workers(std::chrono::milliseconds max_age);

  // Returns those workers of the last such listing that had missed several renewals. Does not block.
  [[nodiscard]] std::set<Incarnation> list_overdue_workers() const;

  [[nodiscard]] const WorkerIdentity& get_identity() const { return identity_; }

  // Returns the other workers of the last complete listing, or else of the last sample. Does not block.
  [[nodiscard]] std::vector<WorkerIdentity> list_known_peers() const;

  // Returns the number of live workers, at least 1. In a large pool it may be estimated from a sample. Does not block.
  [[nodiscard]] size_t get_worker_count() const;

  // Returns the most workers that were listed, as far as they may have held their leases within the last `max_age`.
  // Does not block.
  [[nodiscard]] size_t get_recent_worker_count(std::chrono::duration<double> max_age) const;

  // Returns this worker's index among them, for staggering background work, or nothing before the first listing.
  // Estimated ranks are not unique, but some worker has a rank below 4. Does not block.
  [[nodiscard]] std::optional<size_t> get_rank() const;

  // Excludes a terminated incarnation from later results and removes its lease in the background. Does not block.
  // If the worker is alive after all (a firewall can refuse connections), it reappears with its next renewal.
  void remove_lease(const WorkerIdentity& identity);

  // Updates the pool's size and the rank from a sample of the leases. Returns false if the pool is too small for that.
  bool estimate_pool_size();

 private:
  using Clock = std::chrono::steady_clock;

  struct Termination {
    Clock::time_point time;
    // By lease name. The maximum while the removal is pending.
    std::map<std::string, Clock::time_point> removal_times;
    bool has_renewed = false;  // One of those names was listed after its removal, so the worker is alive.
  };

  // These return the delay until their next call.
  std::chrono::milliseconds renew_lease();
  std::chrono::milliseconds maintain_leases();

  bool has_overdue_write();
  // Throws if the check fails.
  void run_self_check();
  void record_renewal(const Lease& lease, const Lease& busy_lease);
  [[nodiscard]] std::chrono::milliseconds get_outage_allowance() const;
  [[nodiscard]] bool has_listing(Clock::time_point call_time, std::chrono::milliseconds max_age) const;
  // Lists the leases whose names start with `name_prefix`, and queues some obsolete ones for removal.
  std::vector<Lease> list_fresh_leases(const std::string& name_prefix);
  void refresh_listing();
  // Moves the leases of terminated workers to obsolete_names_. Requires mutex_.
  void schedule_removals();

  Store& store_;
  const std::string key_prefix_;
  const WorkerIdentity identity_;
  const std::chrono::milliseconds idle_delay_;
  std::atomic<Clock::time_point> idle_time_ = Clock::now() + idle_delay_;
  std::atomic<Clock::time_point> failed_probe_time_ = Clock::time_point::min();
  std::atomic<size_t> worker_count_ = 1;
  std::atomic<bool> holds_lease_ = false;
  std::atomic<bool> needs_self_check_ = false;
  std::atomic<bool> has_idle_key_ = false;  // Until the first attempt to remove it.

  // Used by one thread at a time: the renewal thread while it runs.
  std::chrono::milliseconds put_latency_{0};
  std::set<std::string> own_keys_;
  std::string last_key_;

  std::mutex listing_mutex_;                  // Held during a listing. Acquired before mutex_.
  Clock::time_point next_idle_listing_time_;  // Used by the maintenance thread.

  mutable std::mutex mutex_;               // Guards the members below. Never held during I/O.
  std::vector<Lease> fresh_leases_;        // Of the last complete listing.
  std::set<Incarnation> overdue_workers_;  // The same.
  size_t listed_count_ = 0;                // The same, with the terminated workers.
  std::vector<Lease> ring_leases_;         // Of the last listing, which may be a sample.
  std::vector<std::string> obsolete_names_;
  std::map<size_t, Clock::time_point> shrink_times_;  // When a listing last had fewer workers, by the previous count.
  std::optional<size_t> rank_;
  std::vector<std::weak_ptr<const Clock::time_point>> write_deadlines_;
  std::optional<Clock::time_point> listing_time_;
  LeaseClassifier lease_classifier_{identity_};
  std::map<Incarnation, Termination> terminations_;
  std::optional<Clock::time_point> renewal_deadline_;
  Clock::time_point lease_expiry_time_;
  Clock::duration outage_duration_{0};
  Clock::time_point outage_allowance_end_;

  PeriodicTask renewal_task_;
  PeriodicTask maintenance_task_;
};

}  // namespace exactsplit
