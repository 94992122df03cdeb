#include "protocol/core/row_groups.h"

#include <algorithm>
#include <climits>
#include <utility>

#include "common/error.h"

namespace exactsplit {

std::string encode_column_groups(const ColumnGroupSet& groups) {
  std::string encoded;
  for (size_t group = 0; group < groups.size(); ++group) {
    if (!groups[group]) continue;
    encoded.resize(group / CHAR_BIT + 1);
    encoded.back() = static_cast<char>(encoded.back() | 1 << group % CHAR_BIT);
  }
  return encoded;
}

ColumnGroupSet decode_column_groups(std::string_view encoded) {
  ColumnGroupSet groups;
  for (size_t group = 0; group < std::min(groups.size(), encoded.size() * CHAR_BIT); ++group) {
    groups[group] = (encoded[group / CHAR_BIT] >> group % CHAR_BIT & 1) != 0;
  }
  return groups;
}

void clear_row_groups(wire::Plan& plan) {
  plan.clear_row_group_width();
  plan.clear_grid_row_length();
  plan.clear_row_groups();
  plan.clear_shard_rows();
  plan.clear_row_group_epoch();
}

RowGroups::RowGroups(const wire::Plan& plan, const Topology& topology)
    : plan_(plan), topology_(topology), width_(std::max(1U, plan.row_group_width())) {
  if (width_ == 1) return;
  const auto group_count = static_cast<int>((plan.slots_size() + width_ - 1) / width_);
  if (plan.row_groups_size() != group_count || plan.grid_row_length() == 0 || plan.grid_row_length() % width_ != 0) {
    throw_internal("invalid plan: row_group_width={}, grid_row_length={}, {} row groups for {} slots", width_,
                   plan.grid_row_length(), plan.row_groups_size(), plan.slots_size());
  }
  size_t column_group_count = 0;
  for (Slot first_slot = 0; std::cmp_less(first_slot, plan.slots_size()); first_slot += width_) {
    const wire::RowGroup& group = get_group(first_slot);
    column_group_count = std::max(column_group_count, group.holders().size());
    for (const uint8_t holder : group.holders() + group.second_holders()) {
      if (holder != 0 && (holder > width_ || !topology.get_member_set().contains(first_slot + holder - 1))) {
        throw_internal("invalid plan: the holder in slot {} is no member of its row group", first_slot + holder - 1);
      }
    }
  }
  for (uint32_t group = 0; group < column_group_count; ++group)
    owner_candidates_.push_back(list_owner_candidates(group));
}

std::vector<Slot> RowGroups::list_members(Slot slot) const {
  const std::vector<Slot>& members = topology_.get_members();
  const Slot first_slot = slot - slot % width_;
  return {std::ranges::lower_bound(members, first_slot), std::ranges::lower_bound(members, first_slot + width_)};
}

std::optional<Slot> RowGroups::decode_holder(Slot slot, const std::string& holders, uint32_t column_group) const {
  if (holders.empty()) return std::nullopt;
  const uint8_t holder = holders[column_group % kMaxColumnGroupCount % holders.size()];
  return holder == 0 ? std::nullopt : std::optional(slot - slot % width_ + holder - 1);
}

std::optional<Slot> RowGroups::find_holder(Slot slot, uint32_t column_group) const {
  return width_ == 1 ? std::nullopt : decode_holder(slot, get_group(slot).holders(), column_group);
}

std::optional<Slot> RowGroups::find_second_holder(Slot slot, uint32_t column_group) const {
  return width_ == 1 ? std::nullopt : decode_holder(slot, get_group(slot).second_holders(), column_group);
}

std::optional<Slot> RowGroups::find_counting_member(Slot slot, const TileLayout& tile) const {
  if (!tile.column_group) return std::nullopt;
  const std::optional<Slot> second = tile.is_second_copy ? find_second_holder(slot, *tile.column_group) : std::nullopt;
  return second ? second : find_holder(slot, *tile.column_group);
}

std::vector<Slot> RowGroups::list_owner_candidates(uint32_t column_group) const {
  std::vector<Slot> holders;
  std::vector<uint32_t> holder_counts(width_);  // By offset.
  for (Slot slot = 0; std::cmp_less(slot, plan_.slots_size()); slot += width_) {
    const std::optional<Slot> holder = find_holder(slot, column_group);
    if (!holder || plan_.slots(static_cast<int>(*holder)).is_slow()) continue;
    holders.push_back(*holder);
    ++holder_counts[*holder % width_];
  }
  const uint32_t max_count = std::ranges::max(holder_counts);
  std::erase_if(holders, [&](Slot holder) { return holder_counts[holder % width_] < max_count; });
  return holders;
}

Slot RowGroups::find_owner(const TileLayout& tile) const {
  if (!tile.column_group || owner_candidates_.empty()) return topology_.find_owner(tile.group_index);
  const std::vector<Slot>& holders =
      owner_candidates_[*tile.column_group % kMaxColumnGroupCount % owner_candidates_.size()];
  if (holders.empty()) return topology_.find_owner(tile.group_index);
  // A member holds every width_-th column group, so the plain remainder could select only some row groups.
  return holders[(tile.group_index + *tile.column_group / width_) % holders.size()];
}

}  // namespace exactsplit
