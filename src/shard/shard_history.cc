#include "shard/shard_history.h"

#include <algorithm>
#include <tuple>

#include "input/dataset.h"

namespace exactsplit {
namespace {

constexpr const char* kHistoryKey = "shard_history";
// These bound the history to a few MB, beside one segment for each file of the latest assignment.
constexpr size_t kMaxShardCount = 1024;
constexpr size_t kMaxSegmentCount = size_t{1} << 15;
constexpr size_t kMaxAssignmentCount = 16;

}  // namespace

std::shared_ptr<ShardHistory> ShardHistory::get_instance(JobCache& cache) {
  return cache.find_or_create_object<ShardHistory>({kHistoryKey}, []() -> SizedObject<ShardHistory> {
    return {std::make_shared<ShardHistory>(), sizeof(ShardHistory)};
  });
}

std::shared_ptr<ShardHistory> ShardHistory::find_instance(JobCache& cache) {
  return cache.find_object<ShardHistory>({kHistoryKey});
}

ShardHistory::Assignments ShardHistory::copy_assignments() const {
  const std::lock_guard lock(mutex_);
  return assignments_;
}

void ShardHistory::record_assignment(const JobContext& context, std::span<const RowRange> shards) {
  shards = shards.first(std::min(shards.size(), kMaxShardCount));
  Assignment latest{context.dataset->get_numbering_digest(), {shards.begin(), shards.end()}};
  for (const RowRange shard : shards) latest.identities.push_back(context.dataset->identify_rows(shard));
  const auto get_key = [](const Assignment& entry) { return std::tie(entry.numbering_digest, entry.shards); };
  const std::lock_guard lock(mutex_);
  const auto known =
      std::ranges::find_if(assignments_, [&](auto& other) { return get_key(*other) == get_key(latest); });
  if (known != assignments_.end()) {
    std::rotate(assignments_.begin(), known, known + 1);
    return;
  }
  assignments_.insert(assignments_.begin(), std::make_shared<Assignment>(std::move(latest)));
  size_t kept_count = 0;
  for (size_t segment_count = 0;
       kept_count < std::min(assignments_.size(), kMaxAssignmentCount) && segment_count <= kMaxSegmentCount;
       ++kept_count) {
    for (const auto& identity : assignments_[kept_count]->identities) segment_count += identity->segments.size();
  }
  assignments_.resize(kept_count);
}

std::vector<RowRange> ShardHistory::list_assigned_shards(const std::string& numbering_digest) const {
  const std::lock_guard lock(mutex_);
  const auto assignment = std::ranges::find(assignments_, numbering_digest, &Assignment::numbering_digest);
  return assignment != assignments_.end() ? (*assignment)->shards : std::vector<RowRange>();
}

RangeSet ShardHistory::find_assigned_rows(const Dataset& dataset) const {
  RangeSet rows;
  for (const auto& assignment : copy_assignments()) {
    for (const auto& identity : assignment->identities) rows.insert(dataset.find_rows(*identity));
    if (!rows.empty()) break;
  }
  return rows;
}

}  // namespace exactsplit
