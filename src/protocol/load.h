#pragma once

#include <span>
#include <vector>

#include "protocol/actions.h"
#include "protocol/timeouts.h"

namespace exactsplit {

// Sums a member's compute time over groups of consecutive tiles. All members compute the same tiles, so equal buckets
// compare their speeds even though tiles differ in cost. Not thread-safe.
class LoadMeter {
 public:
  LoadMeter(StepToken token, size_t tile_count);

  // Records the time of the tile at `position` among the tiles of this epoch. Call it once for each position.
  void record_tile(size_t position, Seconds seconds);
  [[nodiscard]] wire::Load get_load() const;

 private:
  struct Bucket {
    size_t pending_tile_count = 0;
    Seconds seconds = 0;
  };

  StepToken token_;
  size_t bucket_size_;
  std::vector<Bucket> buckets_;
};

// Returns each member's time for the latest buckets that all have finished, divided by the median member's. Returns
// nothing unless all `loads` are of one step and epoch, and those buckets took the slowest member `window` or more.
// A member whose load differs between the two halves of that time gets 1: a short stall is no evidence of its rate.
std::vector<double> compute_relative_loads(std::span<const wire::Load* const> loads, Seconds window);

// A member with this relative load is evicted, because even its share of the merging would delay the job.
inline constexpr double kEvictionLoad = 4;

// Returns the relative load from which moving rows is worth a new epoch and the loss of their cached bins.
double compute_rebalance_load(const Plan& plan);

}  // namespace exactsplit
