#include "shard/shard_history.h"

#include <algorithm>
#include <map>

#include "input/dataset.h"

namespace exactsplit {
namespace {

constexpr const char* kHistoryKey = "shard_history";
// These bound the history to a few MB, or to the latest assignment if that is larger.
constexpr size_t kMaxSegmentCount = size_t{1} << 15;
constexpr size_t kMaxAssignmentCount = 16;
// Each source costs a cache lookup for each column that the shard lacks.
constexpr size_t kMaxOverlapCount = 64;

// By file digest: the file's rows in the shard, and the dataset's number of the first of them.
using FileIndex = std::map<std::array<char, 32>, std::pair<Range, uint64_t>>;

void append_overlaps(const FileIndex& files, const ShardOverlap& prototype, std::vector<ShardOverlap>& overlaps) {
  uint64_t segment_offset = 0;
  for (const FileSegment& segment : prototype.source->segments) {
    const uint64_t offset = std::exchange(segment_offset, segment_offset + segment.rows.size());
    const auto file = files.find(segment.file_digest);
    if (file == files.end()) continue;
    const auto& [file_rows, first_row] = file->second;
    const Range common{std::max(file_rows.begin, segment.rows.begin), std::min(file_rows.end, segment.rows.end)};
    if (common.empty()) continue;
    ShardOverlap overlap = prototype;
    overlap.rows = {first_row + (common.begin - file_rows.begin), first_row + (common.end - file_rows.begin)};
    overlap.source_offset = offset + (common.begin - segment.rows.begin);
    if (!overlaps.empty() && overlaps.back().source == overlap.source &&
        overlaps.back().rows.end == overlap.rows.begin &&
        overlaps.back().source_offset + overlaps.back().rows.size() == overlap.source_offset) {
      overlaps.back().rows.end = overlap.rows.end;
    } else {
      overlaps.push_back(std::move(overlap));
    }
  }
}

}  // namespace

std::shared_ptr<ShardHistory> ShardHistory::get_instance(JobCache& cache) {
  return cache.find_or_create_object<ShardHistory>({kHistoryKey}, []() -> SizedObject<ShardHistory> {
    return {std::make_shared<ShardHistory>(), sizeof(ShardHistory)};
  });
}

std::shared_ptr<ShardHistory> ShardHistory::find_instance(JobCache& cache) {
  return cache.find_object<ShardHistory>({kHistoryKey});
}

void ShardHistory::add_shard(const JobContext& context, const std::shared_ptr<const RowIdentity>& identity) {
  const auto known =
      std::ranges::find_if(shards_, [&](const Shard& shard) { return shard.identity->digest == identity->digest; });
  if (known != shards_.end()) {
    std::rotate(shards_.begin(), known, known + 1);
    return;
  }
  shards_.push_front({identity, context.job_id});
  segment_count_ += identity->segments.size();
  // A shard counts as 16 segments, which bounds the search above.
  while (shards_.size() > 1 && segment_count_ + 16 * shards_.size() > kMaxSegmentCount) {
    segment_count_ -= shards_.back().identity->segments.size();
    shards_.pop_back();
  }
}

void ShardHistory::record_assignment(const JobContext& context, std::span<const RowRange> shards) {
  Assignment assignment{context.dataset->get_inventory_digest(), {shards.begin(), shards.end()}};
  for (const RowRange shard : shards) assignment.identities.push_back(context.dataset->identify_rows(shard));
  const std::lock_guard lock(mutex_);
  for (const auto& identity : assignment.identities) add_shard(context, identity);
  std::erase_if(assignments_,
                [&](const Assignment& other) { return other.inventory_digest == assignment.inventory_digest; });
  assignments_.push_front(std::move(assignment));
  size_t kept_count = 0;
  for (size_t segment_count = 0;
       kept_count < std::min(assignments_.size(), kMaxAssignmentCount) && segment_count <= kMaxSegmentCount;
       ++kept_count) {
    for (const auto& identity : assignments_[kept_count].identities) segment_count += identity->segments.size();
  }
  assignments_.resize(kept_count);
}

std::vector<RowRange> ShardHistory::list_assigned_shards(const std::string& inventory_digest) const {
  const std::lock_guard lock(mutex_);
  const auto assignment = std::ranges::find(assignments_, inventory_digest, &Assignment::inventory_digest);
  return assignment != assignments_.end() ? assignment->shards : std::vector<RowRange>();
}

bool ShardHistory::has_assignment() const {
  const std::lock_guard lock(mutex_);
  return !assignments_.empty();
}

RangeSet ShardHistory::find_assigned_rows(const Dataset& dataset) const {
  std::unique_lock lock(mutex_);
  const std::deque<Assignment> assignments = assignments_;
  lock.unlock();
  RangeSet rows;
  for (auto assignment = assignments.begin(); assignment != assignments.end() && rows.empty(); ++assignment) {
    for (const auto& identity : assignment->identities) rows.insert(dataset.find_rows(*identity));
  }
  return rows;
}

std::vector<ShardOverlap> ShardHistory::record_shard(const JobContext& context, RowRange shard) {
  const std::shared_ptr<const RowIdentity> identity = context.dataset->identify_rows(shard);
  FileIndex files;
  uint64_t row = shard.begin;
  for (const FileSegment& segment : identity->segments) {
    files.try_emplace(segment.file_digest, segment.rows, std::exchange(row, row + segment.rows.size()));
  }
  std::vector<ShardOverlap> overlaps;
  const std::lock_guard lock(mutex_);
  for (const auto& [source, first_job_id] : shards_) {
    if (source->digest == identity->digest || overlaps.size() >= kMaxOverlapCount) continue;
    append_overlaps(files, {.source = source, .is_from_other_job = first_job_id != context.job_id}, overlaps);
  }
  add_shard(context, identity);
  return overlaps;
}

std::shared_ptr<const std::vector<ShardOverlap>> get_shard_overlaps(const JobContext& context, RowRange shard) {
  using Overlaps = const std::vector<ShardOverlap>;
  const CacheKey key{fmt::format("overlaps/{}-{}", shard.begin, shard.end), CacheScope::kJob};
  return context.cache->find_or_create_object<Overlaps>(key, [&]() -> SizedObject<Overlaps> {
    const auto overlaps =
        std::make_shared<Overlaps>(ShardHistory::get_instance(*context.cache)->record_shard(context, shard));
    return {overlaps, std::span(*overlaps).size_bytes()};
  });
}

std::vector<ShardOverlap> split_by_source(const JobContext& context, RowRange shard,
                                          const std::function<bool(const RowIdentity&)>& is_cached) {
  std::vector<ShardOverlap> parts;
  RangeSet remaining_rows(shard);
  const auto overlaps = get_shard_overlaps(context, shard);
  for (const ShardOverlap& overlap : *overlaps) {
    const RangeSet new_rows = RangeSet(overlap.rows).compute_intersection(remaining_rows);
    if (new_rows.empty() || !is_cached(*overlap.source)) continue;
    for (const RowRange rows : new_rows.get_ranges()) {
      parts.push_back({rows, overlap.source, overlap.source_offset + (rows.begin - overlap.rows.begin)});
    }
    remaining_rows = remaining_rows.compute_difference(new_rows);
  }
  for (const RowRange rows : remaining_rows.get_ranges()) parts.push_back({rows});
  std::ranges::sort(parts, {}, &ShardOverlap::rows);
  return parts;
}

}  // namespace exactsplit
