#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/membership/plan.h"
#include "protocol/timeouts.h"

namespace exactsplit {

// Sums a member's compute time over groups of consecutive tiles, through all steps of one epoch. All members compute
// the same tiles, so equal buckets compare their speeds even though tiles differ in cost. Not thread-safe.
class LoadMeter {
 public:
  explicit LoadMeter(uint64_t epoch) { load_.set_epoch(epoch); }

  // Every tile of the previous step must have been recorded.
  void begin_step(size_t tile_count);
  // Records the time of the tile at `position` among those that the step computes. Call it once for each position.
  // `seconds` is empty if another member computed a part of the tile. Its bucket then reports 0.
  void record_tile(size_t position, std::optional<Seconds> seconds);
  // Returns the latest finished buckets.
  [[nodiscard]] const wire::Load& get_load() const { return load_; }

 private:
  struct Bucket {
    size_t pending_tile_count = 0;
    bool is_measured = true;
    Seconds seconds = 0;
  };

  wire::Load load_;
  size_t bucket_size_ = 1;
  std::vector<Bucket> buckets_;  // Of the current step.
  size_t finished_bucket_count_ = 0;
};

// Returns whether members keep the tile whole, so that stealing cannot hide that one is too slow for its share of the
// merging.
bool is_load_probe(size_t position, size_t tile_count);

// Finds the shortest run of the latest buckets that all members have finished in which one of them took `min_lag`
// longer than the median member. Returns each member's time in that run relative to the median's, or 0 if it lost less
// than half as much. Returns nothing if there is no such run, or if `loads` are of different epochs. Buckets of 0 are
// skipped. A single stall is no evidence of a member's rate.
std::vector<double> compute_relative_loads(std::span<const wire::Load* const> loads, Seconds min_lag);

// Returns the time of the latest measured bucket of `own` relative to the median of `peers`, or 0 if that is unknown.
double compute_latest_relative_load(const wire::Load& own, std::span<const wire::Load* const> peers);

// A member with this relative load is evicted, because even its share of the merging would delay the job.
inline constexpr double kEvictionLoad = 4;

}  // namespace exactsplit
