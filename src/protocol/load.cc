#include "protocol/load.h"

#include <algorithm>

namespace exactsplit {
namespace {

constexpr size_t kMaxBucketCount = 128;
constexpr double kMaxSteadyRatio = 1.25;

// Returns the relative loads over the last buckets before `bucket_index` that took the slowest member `window`, and
// moves `bucket_index` to the first of them.
std::vector<double> compare_buckets(std::span<const wire::Load* const> loads, Seconds window, int& bucket_index) {
  std::vector<double> sums(loads.size());
  while (std::ranges::max(sums) < window) {
    if (--bucket_index < 0) return {};
    for (size_t index = 0; index < loads.size(); ++index) sums[index] += loads[index]->bucket_seconds(bucket_index);
  }
  std::vector<double> ordered = sums;
  std::erase(ordered, 0.0);  // Members without rows.
  std::ranges::sort(ordered);
  const double median = ordered[(ordered.size() - 1) / 2];
  for (double& sum : sums) sum /= median;
  return sums;
}

}  // namespace

LoadMeter::LoadMeter(StepToken token, size_t tile_count)
    : token_(token),
      bucket_size_(tile_count / kMaxBucketCount + 1),
      buckets_((tile_count + bucket_size_ - 1) / bucket_size_) {
  for (size_t position = 0; position < tile_count; ++position) ++buckets_[position / bucket_size_].pending_tile_count;
}

void LoadMeter::record_tile(size_t position, Seconds seconds) {
  Bucket& bucket = buckets_[position / bucket_size_];
  --bucket.pending_tile_count;
  bucket.seconds += seconds;
}

wire::Load LoadMeter::get_load() const {
  wire::Load load;
  load.set_epoch(token_.epoch);
  load.set_step_index(token_.step_index);
  for (const Bucket& bucket : buckets_) {
    if (bucket.pending_tile_count != 0) break;
    load.add_bucket_seconds(static_cast<float>(bucket.seconds));
  }
  return load;
}

std::vector<double> compute_relative_loads(std::span<const wire::Load* const> loads, Seconds window) {
  if (loads.empty()) return {};
  int bucket_index = loads.front()->bucket_seconds_size();
  for (const wire::Load* load : loads) {
    if (load->epoch() != loads.front()->epoch() || load->step_index() != loads.front()->step_index()) return {};
    bucket_index = std::min(bucket_index, load->bucket_seconds_size());
  }
  std::vector<double> relative_loads = compare_buckets(loads, window / 2, bucket_index);
  const std::vector<double> earlier_loads = compare_buckets(loads, window / 2, bucket_index);
  if (earlier_loads.empty()) return {};
  for (size_t index = 0; index < loads.size(); ++index) {
    const auto [low, high] = std::minmax({relative_loads[index], earlier_loads[index]});
    relative_loads[index] = low >= kEvictionLoad || high <= kMaxSteadyRatio * low ? (low + high) / 2 : 1;
  }
  return relative_loads;
}

double compute_rebalance_load(const Plan& plan) {
  // Workers on one host share its cores, so moving rows between them gains nothing.
  if (plan.get_colocated_count() == plan.get_member_count()) return kEvictionLoad;
  // The threshold rises with each rebalance, so that noise cannot move rows back and forth.
  return std::min(kEvictionLoad, 1.15 + 0.2 * plan.get_content().rebalance_count());
}

}  // namespace exactsplit
