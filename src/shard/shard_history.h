#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "cache/cache.h"
#include "input/cells/row_identity.h"
#include "step/job_context.h"

namespace exactsplit {

// The shards for which a worker has recently cached data, so that later plans give it the same rows
// (journal/cache-affinity.md). Any of that data may have been evicted. Thread-safe.
class ShardHistory {
 public:
  // Returns the worker's history, which is a cache entry and so starts again if it is evicted.
  static std::shared_ptr<ShardHistory> get_instance(JobCache& cache);
  // The same, or null instead of a new one.
  static std::shared_ptr<ShardHistory> find_instance(JobCache& cache);

  // Records the shards that a plan has given to this worker, or the first of very many.
  void record_assignment(const JobContext& context, std::span<const RowRange> shards);
  // Returns the shards of the latest assignment of the inventory, if there is one.
  [[nodiscard]] std::vector<RowRange> list_assigned_shards(const std::string& numbering_digest) const;
  // Returns the rows of the latest assignment that has any in `dataset`.
  [[nodiscard]] RangeSet find_assigned_rows(const Dataset& dataset) const;

 private:
  struct Assignment {
    std::string numbering_digest;
    std::vector<RowRange> shards;
    std::vector<std::shared_ptr<const RowIdentity>> identities;
  };
  using Assignments = std::vector<std::shared_ptr<const Assignment>>;

  [[nodiscard]] Assignments copy_assignments() const;

  mutable std::mutex mutex_;
  Assignments assignments_;  // Distinct, and the latest first.
};

}  // namespace exactsplit
