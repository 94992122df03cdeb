#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "cache/cache.h"
#include "input/row_identity.h"
#include "step/job_context.h"

// Reuse of cached data after the files or the workers have changed (journal/cache-affinity.md).
namespace exactsplit {

// Rows that a shard shares with an earlier shard, its source.
struct ShardOverlap {
  RowRange rows;
  std::shared_ptr<const RowIdentity> source;  // Null for rows that must be read from the input.
  uint64_t source_offset = 0;                 // Of rows.begin.
  bool is_from_other_job = false;
};

// The shards for which a worker has recently cached data. Any of that data may have been evicted. Thread-safe.
class ShardHistory {
 public:
  // Returns the worker's history, which is a cache entry and so starts again if it is evicted.
  static std::shared_ptr<ShardHistory> get_instance(JobCache& cache);
  // The same, or null instead of a new one.
  static std::shared_ptr<ShardHistory> find_instance(JobCache& cache);

  // Records the shards that a plan has given to this worker.
  void record_assignment(const JobContext& context, std::span<const RowRange> shards);
  // Returns the shards of the latest assignment of the inventory, if there is one.
  [[nodiscard]] std::vector<RowRange> list_assigned_shards(const std::string& inventory_digest) const;
  [[nodiscard]] bool has_assignment() const;
  // Returns the rows of the latest assignment that has any in `dataset`.
  [[nodiscard]] RangeSet find_assigned_rows(const Dataset& dataset) const;

  // Records `shard`, and returns its overlaps with other shards, those of the latest source first.
  std::vector<ShardOverlap> record_shard(const JobContext& context, RowRange shard);

 private:
  struct Assignment {
    std::string inventory_digest;
    std::vector<RowRange> shards;
    std::vector<std::shared_ptr<const RowIdentity>> identities;
  };

  struct Shard {
    std::shared_ptr<const RowIdentity> identity;
    std::string first_job_id;
  };

  // Requires mutex_.
  void add_shard(const JobContext& context, const std::shared_ptr<const RowIdentity>& identity);

  mutable std::mutex mutex_;
  std::deque<Assignment> assignments_;  // The latest first, and one for each inventory.
  std::deque<Shard> shards_;            // The latest first.
  size_t segment_count_ = 0;            // Of shards_.
};

// Returns the result of ShardHistory::record_shard, which it calls once for each job and shard.
std::shared_ptr<const std::vector<ShardOverlap>> get_shard_overlaps(const JobContext& context, RowRange shard);

// Splits `shard` into ascending parts. A part has a source if there is one for which `is_cached` holds.
std::vector<ShardOverlap> split_by_source(const JobContext& context, RowRange shard,
                                          const std::function<bool(const RowIdentity&)>& is_cached);

}  // namespace exactsplit
