#include "protocol/membership/load.h"

#include <algorithm>
#include <limits>

namespace exactsplit {
namespace {

constexpr size_t kMaxBucketsPerStep = 256;
constexpr size_t kBucketsPerProbe = 12;
constexpr int kMaxReportedBucketCount = 384;
constexpr double kMinSlowBucketCount = 3;
// A member's relative load is at most this many times that of its median bucket.
constexpr double kMaxMeanToMedianRatio = 1.5;

// Returns the lower median of the positive values, or 0. Members without rows report 0.
double compute_median(std::vector<double> values) {
  std::erase(values, 0.0);
  if (values.empty()) return 0;
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

size_t compute_bucket_size(size_t tile_count) { return tile_count / kMaxBucketsPerStep + 1; }

struct MemberTimes {
  Seconds total = 0;
  Seconds median_total = 0;  // Of the same buckets.
  Seconds lag = 0;
  std::vector<double> bucket_ratios;
};

}  // namespace

bool is_load_probe(size_t position, size_t tile_count) {
  return position / compute_bucket_size(tile_count) % kBucketsPerProbe == 0;
}

void LoadMeter::begin_step(size_t tile_count) {
  bucket_size_ = compute_bucket_size(tile_count);
  buckets_.assign((tile_count + bucket_size_ - 1) / bucket_size_, {});
  finished_bucket_count_ = 0;
  for (size_t position = 0; position < tile_count; ++position) ++buckets_[position / bucket_size_].pending_tile_count;
}

void LoadMeter::record_tile(size_t position, std::optional<Seconds> seconds) {
  Bucket& bucket = buckets_[position / bucket_size_];
  --bucket.pending_tile_count;
  bucket.is_measured &= seconds.has_value();
  bucket.seconds = bucket.is_measured ? bucket.seconds + *seconds : 0;
  while (finished_bucket_count_ < buckets_.size() && buckets_[finished_bucket_count_].pending_tile_count == 0) {
    load_.add_bucket_seconds(static_cast<float>(buckets_[finished_bucket_count_++].seconds));
    if (load_.bucket_seconds_size() <= kMaxReportedBucketCount) continue;
    load_.mutable_bucket_seconds()->erase(load_.bucket_seconds().begin());
    load_.set_first_bucket_index(load_.first_bucket_index() + 1);
  }
}

std::vector<double> compute_relative_loads(std::span<const wire::Load* const> loads, Seconds min_lag) {
  Range common{0, loads.empty() ? 0 : std::numeric_limits<uint64_t>::max()};
  for (const wire::Load* load : loads) {
    if (load->epoch() != loads.front()->epoch()) return {};
    const uint64_t begin = load->first_bucket_index();
    common = {std::max(common.begin, begin), std::min(common.end, begin + load->bucket_seconds_size())};
  }
  std::vector<MemberTimes> members(loads.size());
  std::vector<double> values(loads.size());
  do {
    if (common.empty()) return {};
    --common.end;
    std::ranges::transform(loads, values.begin(), [&common](const wire::Load* load) {
      return load->bucket_seconds(static_cast<int>(common.end - load->first_bucket_index()));
    });
    const Seconds median = compute_median(values);
    for (size_t index = 0; median > 0 && index < loads.size(); ++index) {
      if (values[index] == 0) continue;
      members[index].median_total += median;
      members[index].total += values[index];
      members[index].lag += std::min(values[index] - median, min_lag / (kMinSlowBucketCount - 0.5));
      members[index].bucket_ratios.push_back(values[index] / median);
    }
  } while (std::ranges::max_element(members, {}, &MemberTimes::lag)->lag < min_lag);
  std::ranges::transform(members, values.begin(), [min_lag](const MemberTimes& member) {
    if (member.lag < min_lag / 2) return 0.0;
    return std::min(member.total / member.median_total, kMaxMeanToMedianRatio * compute_median(member.bucket_ratios));
  });
  return values;
}

double compute_latest_relative_load(const wire::Load& own, std::span<const wire::Load* const> peers) {
  int index = own.bucket_seconds_size() - 1;
  while (index >= 0 && own.bucket_seconds(index) == 0) --index;
  if (index < 0) return 0;
  std::vector<double> values;
  for (const wire::Load* peer : peers) {
    const int64_t peer_index = int64_t{own.first_bucket_index()} + index - peer->first_bucket_index();
    if (peer->epoch() != own.epoch() || peer_index < 0 || peer_index >= peer->bucket_seconds_size()) continue;
    values.push_back(peer->bucket_seconds(static_cast<int>(peer_index)));
  }
  const Seconds median = compute_median(std::move(values));
  return median == 0 ? 0 : own.bucket_seconds(index) / median;
}

}  // namespace exactsplit
