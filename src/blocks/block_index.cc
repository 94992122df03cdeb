#include "blocks/block_index.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

namespace exactsplit {
namespace {

bool shares_stripe(const Segment& segment, const BlockUsage& usage) {
  return std::ranges::any_of(segment.stripes, [&](uint64_t stripe) { return usage.stripes.contains(stripe); });
}

}  // namespace

void SurplusBlocks::set_groups(const std::vector<uint32_t>& column_groups) {
  other_groups_.assign(column_groups.begin(), column_groups.end());
}

void SurplusBlocks::mark_exported(uint32_t column_group) {
  const uint32_t group = column_group % ColumnGroupSet().size();
  if (std::erase(other_groups_, group) != 0) exported_groups_.push_back(group);
}

void SurplusBlocks::retain_group(uint32_t column_group) {
  if (column_group == kNoColumnGroup) return;
  for (std::deque<uint32_t>* groups : {&exported_groups_, &other_groups_})
    std::erase(*groups, column_group % ColumnGroupSet().size());
}

void BlockIndex::add_segment(const SegmentPointer& segment) {
  segments_.insert(segment);
  own_segment_count_ += segment->is_own ? 1 : 0;
  resize_segment(*segment, kSegmentOverheadBytes);
}

bool BlockIndex::add_block(const BlockLocation& location) {
  const TableEntry& entry = location.entry;
  Stripe& stripe = stripes_[entry.id.stripe];
  if (!stripe.try_emplace(entry.id.column, location).second) return false;
  Segment& segment = *location.segment;
  segment.stripes.insert(entry.id.stripe);
  ++segment.block_count;
  ++block_count_;
  own_block_count_ += segment.is_own ? 1 : 0;
  if (segment.is_own && entry.column_group == kExpendableGroup)
    expendable_blocks_.emplace(entry.id.stripe, entry.id.column);
  add_padding(segment, get_charged_size(entry.size));
  return true;
}

bool BlockIndex::erase_block(const BlockLocation& location) {
  const TableEntry& entry = location.entry;
  const std::optional<BlockLocation> found = find_block(entry.id);
  if (!found || found->segment != location.segment || found->entry != entry) return false;
  Stripe& stripe = stripes_.at(entry.id.stripe);
  stripe.erase(entry.id.column);
  if (stripe.empty()) stripes_.erase(entry.id.stripe);
  Segment& segment = *location.segment;
  --segment.block_count;
  --block_count_;
  own_block_count_ -= segment.is_own ? 1 : 0;
  expendable_blocks_.erase({entry.id.stripe, entry.id.column});
  resize_segment(segment, segment.size_bytes - pad_block_size(entry.size));
  return true;
}

void BlockIndex::remove_segment(const SegmentPointer& segment) {
  if (segment->is_removed) return;
  std::vector<BlockLocation> locations;
  for (const uint64_t stripe : segment->stripes) {
    const auto found = stripes_.find(stripe);
    if (found == stripes_.end()) continue;
    for (const BlockLocation& location : found->second | std::views::values) {
      if (location.segment == segment) locations.push_back(location);
    }
  }
  for (const BlockLocation& location : locations) erase_block(location);
  resize_segment(*segment, 0);
  segment->is_removed = true;
  own_segment_count_ -= segment->is_own ? 1 : 0;
  segments_.erase(segment);
}

void BlockIndex::add_padding(Segment& segment, uint64_t size_bytes) {
  resize_segment(segment, segment.size_bytes + size_bytes);
}

void BlockIndex::resize_segment(Segment& segment, uint64_t size_bytes) {
  const uint64_t growth_bytes = size_bytes - segment.size_bytes;  // Modulo 2^64.
  segment.size_bytes = size_bytes;
  if (segment.is_own) disk_bytes_ += growth_bytes;
  input_bytes_[segment.label.id] += growth_bytes;
  if (input_bytes_[segment.label.id] == 0) input_bytes_.erase(segment.label.id);
}

std::optional<BlockLocation> BlockIndex::find_block(BlockId id) const {
  const auto stripe = stripes_.find(id.stripe);
  if (stripe == stripes_.end()) return std::nullopt;
  const auto block = stripe->second.find(id.column);
  if (block == stripe->second.end()) return std::nullopt;
  return block->second;
}

std::optional<BlockLocation> BlockIndex::use_block(BlockId id) {
  const auto stripe = stripes_.find(id.stripe);
  if (stripe == stripes_.end()) return std::nullopt;
  const auto block = stripe->second.find(id.column);
  if (block == stripe->second.end()) return std::nullopt;
  block->second.use_number = ++use_count_;
  return block->second;
}

void BlockIndex::start_job(BlockUsage& usage) {
  usage.initial_use_count = use_count_;
  running_jobs_.insert(&usage);
}

void BlockIndex::finish_job(BlockUsage& usage) {
  running_jobs_.erase(&usage);
  ++generation_;
  for (const SegmentPointer& segment : usage.segments) --segment->user_count;
  if (!usage.full_generation) return;
  for (const SegmentPointer& segment : segments_) {
    if (!usage.segments.contains(segment) && shares_stripe(*segment, usage)) segment->is_stale = true;
  }
  list_stale_blocks(usage);
}

// A block of no column is small, and may have served the job from a copy in memory.
void BlockIndex::list_stale_blocks(const BlockUsage& usage) {
  // Another running job may have used a block before this one began.
  stale_use_count_ = usage.initial_use_count;
  for (const BlockUsage* other : running_jobs_) {
    if (!other->segments.empty()) stale_use_count_ = std::min(stale_use_count_, other->initial_use_count);
  }
  stale_blocks_.clear();
  for (const auto& [stripe, blocks] : stripes_) {
    for (const auto& [column, location] : blocks) {
      if (location.use_number <= stale_use_count_ && location.entry.column_group < kExpendableGroup &&
          location.segment->is_own && usage.segments.contains(location.segment)) {
        stale_blocks_.push_back(location.entry.id);
      }
    }
  }
}

std::optional<BlockLocation> BlockIndex::select_stale_block() {
  for (; !stale_blocks_.empty(); stale_blocks_.pop_back()) {
    std::optional<BlockLocation> location = find_block(stale_blocks_.back());
    if (location && location->use_number <= stale_use_count_) return location;
  }
  return std::nullopt;
}

bool BlockIndex::mark_used(BlockUsage& usage, const SegmentPointer& segment) {
  segment->is_stale = false;
  if (!usage.segments.insert(segment).second) return false;
  ++segment->user_count;
  return true;
}

bool BlockIndex::is_evictable(const Segment& segment, const BlockUsage* requester) const {
  if (!segment.is_own || segment.user_count != 0) return false;
  return segment.is_stale || std::ranges::none_of(running_jobs_, [&](const BlockUsage* usage) {
           return !(usage == requester && usage->is_preparation) && shares_stripe(segment, *usage);
         });
}

SegmentPointer BlockIndex::select_victim(BlockUsage* usage) const {
  if (usage != nullptr && usage->full_generation == generation_) return nullptr;
  const auto get_rank = [&](const Segment& segment) {
    return std::tuple(!segment.is_stale && usage != nullptr && shares_stripe(segment, *usage), segment.use_time_ms);
  };
  SegmentPointer victim;
  for (const SegmentPointer& segment : segments_) {
    if (is_evictable(*segment, usage) && (!victim || get_rank(*segment) < get_rank(*victim))) victim = segment;
  }
  if (!victim && usage != nullptr) usage->full_generation = generation_;
  return victim;
}

std::optional<BlockLocation> BlockIndex::select_surplus_block(BlockUsage& usage) const {
  SurplusBlocks& surplus = usage.surplus;
  if (surplus.exported_groups_.empty() && surplus.other_groups_.empty()) return std::nullopt;
  for (auto stripe = usage.stripes.begin(); surplus.listed_stripes_.size() < usage.stripes.size(); ++stripe) {
    if (!surplus.listed_stripes_.insert(*stripe).second || !stripes_.contains(*stripe)) continue;
    for (const auto& [segment, entry, use_number] : stripes_.at(*stripe) | std::views::values) {
      if (segment->is_own && entry.column_group < kExpendableGroup)
        surplus.blocks_[entry.column_group % ColumnGroupSet().size()].push_back(entry.id);
    }
  }
  for (const std::deque<uint32_t>* groups : {&surplus.exported_groups_, &surplus.other_groups_}) {
    for (const uint32_t group : *groups) {
      for (std::vector<BlockId>& ids = surplus.blocks_[group]; !ids.empty(); ids.pop_back()) {
        if (std::optional<BlockLocation> location = find_block(ids.back())) return location;
      }
    }
  }
  return std::nullopt;
}

std::optional<BlockLocation> BlockIndex::select_expendable_block() const {
  if (expendable_blocks_.empty()) return std::nullopt;
  const auto [stripe, column] = *expendable_blocks_.begin();
  return find_block({stripe, column});
}

uint64_t BlockIndex::sum_evictable_bytes(uint64_t max_bytes) const {
  uint64_t size_bytes = 0;
  for (const SegmentPointer& segment : segments_) {
    if (size_bytes >= max_bytes) break;
    if (is_evictable(*segment, nullptr)) size_bytes += segment->size_bytes;
  }
  return size_bytes;
}

uint64_t BlockIndex::estimate_memory_bytes() const {
  constexpr uint64_t kBytesPerBlock = 144;
  constexpr uint64_t kBytesPerSegment = 2048;
  return own_block_count_ * kBytesPerBlock + own_segment_count_ * kBytesPerSegment;
}

uint64_t BlockIndex::get_input_bytes(uint64_t input_id) const {
  const auto found = input_bytes_.find(input_id);
  return found == input_bytes_.end() ? 0 : found->second;
}

std::vector<uint32_t> BlockIndex::count_column_groups(uint64_t stripe) const {
  std::vector<uint32_t> counts(ColumnGroupSet().size());
  if (const auto found = stripes_.find(stripe); found != stripes_.end()) {
    for (const BlockLocation& location : found->second | std::views::values) {
      if (location.entry.column_group < kExpendableGroup) ++counts[location.entry.column_group % counts.size()];
    }
  }
  return counts;
}

std::vector<StripePart> BlockIndex::list_complete_groups(uint64_t stripe, ByteView group_sizes,
                                                         const ColumnTagSet& tags) const {
  const auto found = stripes_.find(stripe);
  if (found == stripes_.end()) return {};
  std::vector<std::pair<size_t, BlockCoverage>> blocks;  // With their groups.
  std::set<uint32_t> bounds;
  for (const BlockLocation& location : found->second | std::views::values) {
    const TableEntry& entry = location.entry;
    const size_t group = entry.column_group % ColumnGroupSet().size();
    if (entry.column_group >= kExpendableGroup || group >= group_sizes.size() || !tags[entry.coverage.column_tag])
      continue;
    blocks.emplace_back(group, entry.coverage);
    bounds.insert({entry.coverage.first_row, entry.coverage.end_row});
  }
  std::ranges::sort(blocks, {}, [](const auto& block) {
    return std::tuple(block.first, block.second.column_tag, block.second.first_row, block.second.end_row);
  });
  std::vector<StripePart> parts;
  for (auto bound = bounds.begin(); bound != bounds.end() && std::next(bound) != bounds.end(); ++bound) {
    StripePart& part = parts.emplace_back(Range{*bound, *std::next(bound)});
    std::vector<uint32_t> column_counts(group_sizes.size());
    size_t last_group = SIZE_MAX;
    BlockCoverage last_coverage;
    for (const auto& [group, coverage] : blocks) {
      if (coverage.first_row > part.rows.begin || coverage.end_row < part.rows.end) continue;
      // One column may have overlapping blocks. Those with the same rows are of two columns with one tag.
      if (group == last_group && coverage.column_tag == last_coverage.column_tag && coverage != last_coverage) continue;
      last_group = group;
      last_coverage = coverage;
      if (++column_counts[group] == static_cast<uint8_t>(group_sizes[group])) part.column_groups.set(group);
    }
  }
  return parts;
}

std::vector<InputSummary> BlockIndex::list_inputs() const {
  std::map<uint64_t, InputSummary> inputs;
  for (const SegmentPointer& segment : segments_) {
    InputSummary& input = inputs[segment->label.id];
    input.label = segment->label;
    input.totals.block_count += segment->block_count;
    input.totals.size_bytes += segment->size_bytes;
    input.use_time_ms = std::max(input.use_time_ms, segment->use_time_ms);
  }
  const auto values = inputs | std::views::values;
  return {values.begin(), values.end()};
}

}  // namespace exactsplit
