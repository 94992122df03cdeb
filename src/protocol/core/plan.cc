#include "protocol/core/plan.h"

#include <algorithm>

#include "common/hash.h"
#include "common/release.h"

namespace exactsplit {
namespace {

wire::Plan parse_plan(const Bytes& bytes) {
  wire::Plan content;
  if (!content.ParseFromString(bytes)) throw_internal("cannot decode a plan of {} bytes", bytes.size());
  if (content.row_group_epoch() != content.epoch()) clear_row_groups(content);
  return content;
}

Topology build_topology(const wire::Plan& content) {
  std::vector<bool> is_occupied;
  RangeSet slow_members;
  size_t merger_count = 0;
  for (const wire::Member& member : content.slots()) {
    const bool skips_merging = member.is_slow() || member.skips_merging();
    if (skips_merging) slow_members.insert(is_occupied.size());
    is_occupied.push_back(member.incarnation() != 0);
    if (is_occupied.back() && !skips_merging) ++merger_count;
  }
  if (content.radix() < 2 || merger_count == 0 || content.slots_size() > Plan::kMaxSlotCount) {
    throw_internal("invalid plan: radix={}, slot_count={}, merger_count={}", content.radix(), content.slots_size(),
                   merger_count);
  }
  return {std::move(is_occupied), content.radix(), std::move(slow_members), content.grid_row_length()};
}

}  // namespace

Plan::Plan(Bytes bytes)
    : bytes_(std::move(bytes)),
      content_(parse_plan(bytes_)),
      digest_(compute_checksum(bytes_)),
      topology_(build_topology(content_)),
      row_groups_(content_, topology_),
      members_per_core_(content_.slots_size(), 1) {
  std::unordered_map<std::string_view, size_t> host_counts;
  for (const Slot slot : topology_.get_members()) {
    const std::string_view address = get_member(slot).api_address();
    if (!slots_.emplace(get_member(slot).incarnation(), slot).second) {
      throw_internal("invalid plan: worker {} has two slots", address);
    }
    colocated_count_ = std::max(colocated_count_, ++host_counts[get_host(address)]);
    for (const RowRange range : list_rows(slot)) row_members_.emplace_back(range, slot);
  }
  for (const Slot slot : topology_.get_members()) {
    const wire::Member& member = get_member(slot);
    if (member.host_core_count() == 0) continue;
    const auto host_member_count = static_cast<double>(host_counts[get_host(member.api_address())]);
    members_per_core_[slot] = std::max(1.0, host_member_count / member.host_core_count());
    max_members_per_core_ = std::max(max_members_per_core_, members_per_core_[slot]);
  }
  std::ranges::sort(row_members_);
  uint64_t row_count = 0;
  for (const auto& [range, slot] : row_members_) {
    if (range.empty() || range.begin != row_count) {
      throw_internal("invalid plan: row range [{}, {}), expected begin={}", range.begin, range.end, row_count);
    }
    row_count = range.end;
  }
  if (row_count != content_.job().row_count()) {
    throw_internal("invalid plan: assigned row_count={}, expected {}", row_count, content_.job().row_count());
  }
}

std::optional<Slot> Plan::find_slot(Incarnation incarnation) const {
  const auto entry = slots_.find(incarnation);
  return entry == slots_.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<RowRange> Plan::list_rows(Slot slot) const {
  std::vector<RowRange> rows;
  for (const wire::Range& range : get_member(slot).rows()) rows.push_back({range.begin(), range.end()});
  return rows;
}

RangeSet Plan::list_row_group_rows(Slot slot) const {
  RangeSet rows;
  for (const Slot member : row_groups_.list_members(slot)) {
    for (const RowRange range : list_rows(member)) rows.insert(range);
  }
  return rows;
}

Slot Plan::find_row_member(uint64_t row) const {
  const auto entry = std::ranges::upper_bound(row_members_, row, {}, [](const auto& other) { return other.first.end; });
  if (entry == row_members_.end()) throw_internal("row={}, expected less than {}", row, content_.job().row_count());
  return entry->second;
}

std::vector<Slot> Plan::list_holders(uint64_t row, uint32_t column_group) const {
  const Slot member = find_row_member(row);
  std::vector<Slot> holders{row_groups_.find_holder(member, column_group).value_or(member)};
  if (const auto second = row_groups_.find_second_holder(member, column_group)) holders.push_back(*second);
  return holders;
}

std::vector<RowRange> Plan::list_shards(Slot slot, uint64_t shard_rows) const {
  if (content_.shard_rows() != 0) shard_rows = content_.shard_rows();
  std::vector<RowRange> shards;
  for (RowRange range : list_rows(slot)) {
    for (; !range.empty(); range.begin = shards.back().end) {
      shards.push_back({range.begin, range.begin + std::min(range.size(), shard_rows)});
    }
  }
  return shards;
}

uint64_t Plan::count_rows(Slot slot) const {
  uint64_t row_count = 0;
  for (const RowRange& range : list_rows(slot)) row_count += range.size();
  return row_count;
}

std::vector<WorkerIdentity> Plan::list_members() const {
  std::vector<WorkerIdentity> members;
  for (const Slot slot : topology_.get_members()) members.push_back(get_identity(slot));
  return members;
}

std::string_view get_host(std::string_view address) { return address.substr(0, address.rfind(':')); }

// A decision's meaning depends on the record, the inventory, the release and the cluster shape that step layouts use.
// A restart discards all decisions.
std::string format_lineage(const Plan& plan) {
  const wire::Plan& content = plan.get_content();
  const uint64_t shape = compute_checksum(content.initial_capacity().SerializeAsString(),
                                          content.initial_worker_count() ^ content.job().record_checksum()) +
                         content.job().restart_epoch() + (uint64_t{content.initial_row_group_width()} << 32);
  return fmt::format("{}-{}-{:016x}", content.job().inventory_digest(), get_release(), shape);
}

}  // namespace exactsplit
