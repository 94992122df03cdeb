#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cache/adaptive_mutex.h"

namespace exactsplit {

// An entry of priority kResult belongs to no job.
enum class EntryPriority { kLow, kHigh, kResult };

// A job's request for space. Job numbers increase in the order in which the jobs start.
struct SpaceRequest {
  uint64_t job_number = 0;
  uint64_t size_bytes = 0;
  EntryPriority priority = EntryPriority::kLow;
  bool is_spillable = false;        // Whether take_evicted_entries may return the entry.
  bool is_mandatory = false;        // Whether any unreferenced entry is evicted, even if that cannot make enough room.
  bool evicts_running_jobs = true;  // Whether a job that holds more than the requester gives up entries.
  bool displaces_buffers = false;   // Whether any entry of low priority may be evicted, also for one of low priority.
};

struct EvictedEntry {
  std::string key;
  std::shared_ptr<void> value;  // No longer charged.
};

// The entries of one cache tier, under the eviction policy that cache/cache.h describes. A value is charged until it is
// erased and the last pointer that the table returned for it is destroyed. Thread-safe. Values are destroyed under the
// table's lock, so their destructors must not call it.
class EntryTable {
 public:
  explicit EntryTable(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // All other methods take the number of a job that has started and not finished.
  void start_job(uint64_t job_number);
  void finish_job(uint64_t job_number);

  // Returns the value of `key`, or null. An entry of a finished job is transferred to job `job_number`.
  std::shared_ptr<void> find_entry(uint64_t job_number, const std::string& key);

  // Returns the existing value of `key`, or else inserts and returns `value`, or returns null if there is no room.
  std::shared_ptr<void> insert_entry(const SpaceRequest& request, const std::string& key, std::shared_ptr<void> value);

  // Returns a pointer that holds a charge without an entry, or null if there is no room.
  std::shared_ptr<void> reserve_space(const SpaceRequest& request);

  // Replaces a mandatory charge of `previous_bytes` by one of `size_bytes`.
  void resize_reservation(uint64_t job_number, uint64_t previous_bytes, uint64_t size_bytes);

  // Returns the job's spillable entries that its own requests have evicted since the last call. Only requests of high
  // priority do so. Call it after each of them.
  std::vector<EvictedEntry> take_evicted_entries(uint64_t job_number);

  [[nodiscard]] bool can_make_room(const SpaceRequest& request) const;
  void erase_entry(const std::string& key);
  void erase_entries_with_prefix(const std::string& prefix);

  // Erases up to about `size_bytes` of the entries of finished jobs.
  void evict_finished_entries(uint64_t size_bytes);
  [[nodiscard]] uint64_t sum_finished_bytes() const;
  // Erases up to about `size_bytes` of the entries of running jobs, the largest job's first.
  void evict_running_entries(uint64_t size_bytes);

  // See Cache::lower_entry_limit. The limit is at least 16 MiB, and exempts high-priority entries of running jobs.
  void lower_entry_limit(uint64_t size_bytes);
  void raise_entry_limit(uint64_t size_bytes);

  // Takes effect at the next request.
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  [[nodiscard]] uint64_t get_used_bytes() const { return entry_bytes_ + reserved_bytes_; }
  [[nodiscard]] uint64_t get_reserved_bytes() const { return reserved_bytes_; }
  [[nodiscard]] uint64_t get_eviction_count() const { return eviction_count_; }

 private:
  struct Entry;
  class VictimSelection;

  // The entries that are attributed to one job. Each list is in eviction order: newest first, so that a repeated scan
  // finds a prefix of its entries and does not evict those that it is about to use.
  struct Owner {
    std::list<Entry> low_priority_entries;
    std::list<Entry> high_priority_entries;
    std::vector<EvictedEntry> evicted_entries;
    uint64_t size_bytes = 0;
    bool is_finished = false;
    uint64_t last_concurrent_job_number = 0;

    std::list<Entry>& get_entries(EntryPriority priority) {
      return priority == EntryPriority::kLow ? low_priority_entries : high_priority_entries;
    }
  };
  using OwnerIterator = std::list<Owner>::iterator;

  struct Entry {
    std::string key;
    std::shared_ptr<void> value;
    uint64_t size_bytes = 0;
    EntryPriority priority = EntryPriority::kLow;
    OwnerIterator owner;
    std::shared_ptr<void> spillable_value;  // `value` without its charge, or null.
  };
  using EntryIndex = std::map<std::string_view, std::list<Entry>::iterator>;

  [[nodiscard]] std::optional<std::vector<const Entry*>> select_victims(const SpaceRequest& request,
                                                                        bool is_entry) const;
  // Returns the largest first.
  [[nodiscard]] std::vector<const Owner*> sort_running_owners() const;
  void select_from_finished_jobs(VictimSelection& selection, uint64_t protected_bytes) const;
  bool make_room(const SpaceRequest& request, bool is_entry = false);
  EntryIndex::iterator remove_entry(EntryIndex::iterator position);
  void reduce_owner_size(OwnerIterator owner, uint64_t size_bytes);

  std::atomic<uint64_t> capacity_bytes_;
  uint64_t max_entry_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> entry_bytes_ = 0;
  std::atomic<uint64_t> reserved_bytes_ = 0;
  std::atomic<uint64_t> eviction_count_ = 0;
  mutable AdaptiveMutex mutex_;
  std::list<Owner> running_owners_;
  std::list<Owner> finished_owners_;   // In the order in which they finished. None is empty.
  std::list<Owner> result_owners_{1};  // The one owner of all results. Its list has the least recently used first.
  std::map<uint64_t, OwnerIterator> owners_by_job_number_;
  EntryIndex entries_by_key_;
  // The same entries. Keys share long prefixes, so a search of the ordered index takes microseconds.
  boost::unordered_flat_map<std::string_view, std::list<Entry>::iterator> hashed_entries_;
};

}  // namespace exactsplit
