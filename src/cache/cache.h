#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "cache/buffer.h"
#include "cache/memory_limit.h"

namespace exactsplit {

class DiskTier;

struct CacheOptions {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;          // 0 disables spilling.
  std::filesystem::path directory;  // Created when first needed. The spill file in it is unlinked.
};

struct CacheStatistics {
  uint64_t memory_bytes = 0;  // Entries, erased entries that are still referenced, and reservations.
  uint64_t reserved_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t memory_hit_count = 0;
  uint64_t disk_hit_count = 0;
  uint64_t miss_count = 0;
  uint64_t eviction_count = 0;
};

// The memory and disk budget of one worker, and the recomputable data that fills it. Jobs use it through a JobCache.
//
// To make room, the cache evicts, in this order:
//   1. entries of finished jobs, least recently used first. Those that were used during a job that still runs may keep
//      a quarter of the capacity, so a series of small jobs finds its entries while a large job fills the cache;
//   2. buffers of the running job that holds most, for a job that holds less;
//   3. for an object or a reservation, the rest of 1, and then the buffers of running jobs, newest first. The
//      requesting job's own buffers then move to disk if their SpillPolicy allows that;
//   4. objects of the running job that holds most, for a job that holds less. Up to half the capacity, those yield only
//      to an object or a reservation.
// Results (insert_result) are evicted least recently used first: before 1 while they exceed a third of the capacity,
// and else after 3, for an object or a reservation.
// Otherwise the new entry is not kept, so a job that cycles over 3x the capacity keeps a stable third. A referenced
// entry is never evicted. Thread-safe. Must outlive everything that is obtained from it.
class Cache {
 public:
  explicit Cache(const CacheOptions& options);
  ~Cache();

  [[nodiscard]] CacheStatistics get_statistics() const;
  // Returns the sum of JobCache::get_committed_bytes.
  [[nodiscard]] uint64_t get_committed_bytes() const;

  [[nodiscard]] DiskTier& get_disk_tier();

  // Frees `size_bytes` of unused pages and then of entries, and limits the entries to their remaining size. They keep
  // an eighth of the capacity. Reservations are not limited.
  void lower_entry_limit(uint64_t size_bytes);
  void raise_entry_limit(uint64_t size_bytes);

 private:
  friend class JobCache;
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Each scope has its own keys.
enum class CacheScope {
  kWorker,  // Shared with concurrent and later jobs, so the key must determine the content.
  kJob,     // Visible only through one JobCache, and erased with it.
};

struct CacheKey {
  std::string name;  // Begin it with a prefix that identifies the type of the entry, such as "bins/".
  CacheScope scope = CacheScope::kWorker;
};

enum class SpillPolicy {
  kNever,
  kAllowed,
  kAlways,  // Also written to disk if it is kept in memory, so that it survives an eviction by another job.
};

template <typename Object>
struct SizedObject {
  std::shared_ptr<Object> object;
  uint64_t size_bytes = 0;
};

// Memory that the caller allocates itself. It is charged to the budget until the last copy is destroyed.
class Reservation {
 public:
  Reservation() = default;
  explicit Reservation(std::shared_ptr<void> charge) : charge_(std::move(charge)) {}

 private:
  std::shared_ptr<void> charge_;
};

// Memory that one task allocates itself, and whose size follows the input's content, such as a Parquet page.
struct InputMemoryRequest {
  uint64_t size_bytes = 0;
  uint64_t max_size_bytes = 0;  // What this or a similar task may request on a larger worker, if that is more.
  std::string_view subject;     // See create_state_refusal.
  std::string_view remedy;
};

// One running job's access to the Cache. Any entry may be missing at any time. Returned pointers stay valid while they
// are held, also after the JobCache is destroyed. Thread-safe. Disk errors are misses, never exceptions.
class JobCache {
 public:
  explicit JobCache(Cache& cache);
  ~JobCache();
  JobCache(const JobCache&) = delete;
  JobCache& operator=(const JobCache&) = delete;

  // Returns `size` bytes, which are not charged until they are inserted. Large buffers reuse freed huge pages, so this
  // is also the cheapest scratch memory: it usually causes no page fault.
  [[nodiscard]] Buffer allocate_buffer(size_t size);

  // The same for scratch memory whose size does not follow a task's rows. The job must have reserved the size of one
  // such buffer. Further ones over kMaxUnchargedScratchBytes block until they can be charged, so a task may hold only
  // one.
  [[nodiscard]] Buffer allocate_scratch_buffer(size_t size);

  // Faults in one huge page for later buffers. Returns false instead once the worker has `total_bytes` of such pages,
  // or free ones for a quarter of its unused capacity.
  bool prefault_page(uint64_t total_bytes);

  // Keeps `buffer` in memory if there is room, or else writes it to disk in the background if `spill_policy` allows
  // that, blocking while the write queue is full. Does nothing if `key` exists. Returns the content in all cases.
  SharedBuffer insert_buffer(const CacheKey& key, Buffer buffer, SpillPolicy spill_policy);

  // Keeps `content` in memory if there is room, and never spills it. Returns the existing buffer if `key` has one.
  SharedBuffer keep_buffer(const CacheKey& key, const SharedBuffer& content);
  // The same, but evicts any unreferenced buffers for it, and returns null if that makes no room.
  SharedBuffer displace_buffers(const CacheKey& key, const SharedBuffer& content);

  // Returns the buffer from memory, or reads it from disk and verifies its checksum, or returns null.
  [[nodiscard]] SharedBuffer find_buffer(const CacheKey& key);

  // Starts to read the buffer in the background if it is on disk. Call it one task ahead of find_buffer.
  void prefetch_buffer(const CacheKey& key);

  [[nodiscard]] uint64_t get_capacity_bytes() const;

  // Runs `task`, which may block on I/O and must not throw, on one of the Cache's threads. It may outlive the JobCache.
  // The Cache's destructor waits for running tasks and discards the others. So may a process at its thread limit.
  void run_in_background(std::function<void()> task);

  // Returns the object of `key`. If there is none, `create` runs on the calling thread while concurrent callers with
  // the same key wait. Its exception reaches only its own caller. The object is returned even if it cannot be kept.
  // `create` may use the cache with other keys. All users of a key must name the same type, which may be const.
  template <typename Object>
  std::shared_ptr<Object> find_or_create_object(const CacheKey& key,
                                                const std::function<SizedObject<Object>()>& create) {
    return std::static_pointer_cast<Object>(find_or_create_untyped(key, [&create] {
      auto [object, size_bytes] = create();
      return SizedObject<void>{std::const_pointer_cast<std::remove_const_t<Object>>(std::move(object)), size_bytes};
    }));
  }

  // Keeps `result`, whose memory is mostly a Buffer, and which costs far more to recompute than bins. Returns
  // false if there is no room. Its destructor must not use the cache. find_object returns it.
  bool insert_result(const CacheKey& key, SizedObject<void> result);

  // Returns the object of `key`, or null. Does not wait for a creation.
  template <typename Object>
  [[nodiscard]] std::shared_ptr<Object> find_object(const CacheKey& key) {
    return std::static_pointer_cast<Object>(find_untyped(key));
  }

  // Returns whether `key` is in memory or on disk, without reading it. Like a find, it marks the entry as used.
  [[nodiscard]] bool contains_entry(const CacheKey& key);

  // Erase buffers and objects. The second erases all keys of prefix.scope whose name begins with prefix.name.
  void erase_entry(const CacheKey& key);
  void erase_entries_with_prefix(const CacheKey& prefix);

  // Return whether new buffers of `size_bytes` in total would now be kept in memory, or would fit on disk.
  [[nodiscard]] bool can_keep_in_memory(uint64_t size_bytes, bool evicts_running_jobs = true) const;
  [[nodiscard]] bool can_keep_on_disk(uint64_t size_bytes) const;

  // Charges `size_bytes`, evicting entries as needed. Returns nothing if that cannot make enough room.
  [[nodiscard]] std::optional<Reservation> try_reserve(uint64_t size_bytes);
  // Like try_reserve, for a buffer that the caller keeps. The evicted entries' pages stay mapped for reuse.
  [[nodiscard]] std::optional<Reservation> try_charge_buffer(const Buffer& buffer);

  // Replaces the charge for memory that the job cannot do without. It evicts any unreferenced entry, and exceeds the
  // capacity if that is not enough. The charge ends with the JobCache.
  void resize_state_reservation(uint64_t size_bytes);

  // Returns whether `size_bytes` fit beside the present states of all jobs and requests.
  [[nodiscard]] bool has_room_for_state(uint64_t size_bytes) const;

  // Call it before reserve_state.
  void set_state_overhead(const StateOverhead& overhead);

  // Calls resize_state_reservation for `size_bytes` and the overhead. Throws create_state_refusal instead if the cache
  // cannot hold them. `max_size_bytes` is what the state may grow to.
  void reserve_state(uint64_t size_bytes, uint64_t max_size_bytes);

  // Makes later calls of reserve_state charge at least `size_bytes`. That refuses no job.
  void set_min_state_bytes(uint64_t size_bytes) { min_state_bytes_ = size_bytes; }

  // Promises `size_bytes` to this job, of which `state_bytes` are for reserve_state. Cached data uses them meanwhile.
  // Returns false if all commitments would exceed compute_max_committed_bytes. A state that grows beyond `state_bytes`
  // extends the commitment, or else reserve_state throws an error with the cause kMemoryLimit.
  [[nodiscard]] bool try_commit_memory(uint64_t size_bytes, uint64_t state_bytes);
  // Reduces the commitment to the present state, which a blocked task may keep for long after its job has ended.
  void release_commitment();
  [[nodiscard]] uint64_t get_committed_bytes() const { return committed_bytes_; }
  // Returns the greatest size that reserve_state has denied, or 0.
  [[nodiscard]] uint64_t get_denied_state_bytes() const { return denied_state_bytes_; }

  // Throws create_state_refusal if the cache cannot hold the request beside the job's state.
  void check_input_memory(const InputMemoryRequest& request);

  // Checks the request, and blocks until it is charged beside those of other threads. A thread that already holds such
  // a charge does not wait. Destroy the result on the same thread, and before the JobCache.
  [[nodiscard]] Reservation reserve_input_memory(const InputMemoryRequest& request);

  // Returns what reserve_state has last charged, without StateOverhead::worker_bytes.
  [[nodiscard]] uint64_t get_state_bytes() const;

 private:
  std::shared_ptr<void> find_untyped(const CacheKey& key);
  std::shared_ptr<void> find_or_create_untyped(const CacheKey& key, const std::function<SizedObject<void>()>& create);
  [[nodiscard]] std::string qualify_key(const CacheKey& key) const;
  // Returns false if the commitment would grow without room. Requires state_mutex_.
  bool try_resize_commitment(uint64_t size_bytes);

  Cache::Implementation& cache_;
  uint64_t job_number_;
  std::atomic<uint64_t> state_bytes_ = 0;
  std::atomic<uint64_t> committed_bytes_ = 0;
  std::atomic<uint64_t> min_state_bytes_ = 0;
  std::atomic<uint64_t> denied_state_bytes_ = 0;
  mutable std::mutex state_mutex_;
  StateOverhead overhead_;
  // The commitment is the first, plus the greater of the other two.
  uint64_t fixed_bytes_ = 0;
  uint64_t guaranteed_state_bytes_ = 0;
  uint64_t requested_state_bytes_ = 0;
  // These two include overhead_.file_list_bytes.
  uint64_t current_state_bytes_ = 0;
  uint64_t max_state_bytes_ = 0;
};

}  // namespace exactsplit
