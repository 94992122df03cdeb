#include "protocol/placement/row_group_rows.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/placement/stripe_alignment.h"

namespace exactsplit {
namespace {

// Of a row group's rows per weight to the mean. Above the first, it gives up shards, whose blocks are then built again.
constexpr double kToleratedRelativeLoad = 1.1;
constexpr double kMaxRelativeLoad = 1.25;
// A bound moves to a stripe if that changes a row group's rows by at most this part.
constexpr double kMaxShiftFraction = 0.04;

// A row group or a member.
struct ShardHolder {
  double weight = 0;
  std::vector<const RowHolder*> readers;
  std::vector<RowRange> shards;  // The last ones are given up first.
  double row_count = 0;

  void add_reader(const RowHolder& reader) {
    weight += reader.weight;
    readers.push_back(&reader);
  }

  [[nodiscard]] bool can_read(RowRange shard) const {
    return std::ranges::any_of(readers, [rows = RangeSet(shard)](const RowHolder* reader) {
      return rows.compute_difference(reader->readable_rows).empty();
    });
  }

  void add_shard(RowRange shard) {
    shards.push_back(shard);
    row_count += static_cast<double>(shard.size());
  }
};

using ShardHolders = std::map<Slot, ShardHolder>;

// Adds `shards` to `holders`. One with over `tolerance` times the mean load gives up those that are mostly in excess.
// Returns the greatest load over the mean, or nothing if no holder can read one of the shards.
std::optional<double> balance_shards(ShardHolders& holders, std::vector<RowRange> shards, double tolerance) {
  const auto values = holders | std::views::values;
  double total_weight = 0;
  double total_rows = 0;
  for (const RowRange shard : shards) total_rows += static_cast<double>(shard.size());
  for (const ShardHolder& holder : values) {
    total_weight += holder.weight;
    total_rows += holder.row_count;
  }
  const double mean_load = total_rows / total_weight;
  for (ShardHolder& holder : values) {
    if (holder.row_count <= tolerance * mean_load * holder.weight) continue;
    for (; !holder.shards.empty(); holder.shards.pop_back()) {
      const auto size = static_cast<double>(holder.shards.back().size());
      if (holder.row_count - size / 2 <= mean_load * holder.weight) break;
      holder.row_count -= size;
      shards.push_back(holder.shards.back());
    }
  }
  std::ranges::stable_sort(shards, std::greater(), &RowRange::size);
  for (const RowRange shard : shards) {
    const auto get_load = [shard](const ShardHolder& holder) {
      return (holder.row_count + static_cast<double>(shard.size())) / holder.weight;
    };
    ShardHolder* best = nullptr;
    for (ShardHolder& holder : values) {
      if ((best == nullptr || get_load(holder) < get_load(*best)) && holder.can_read(shard)) best = &holder;
    }
    if (best == nullptr) return std::nullopt;
    best->add_shard(shard);
  }
  const auto get_load = [](const ShardHolder& holder) { return holder.row_count / holder.weight; };
  return std::ranges::max(values | std::views::transform(get_load)) / mean_load;
}

void assign_member_rows(const RowHolder& group, std::span<const uint64_t> stripe_bounds,
                        const std::vector<RowHolder*>& members) {
  RangeSet rows;
  for (const RowRange range : group.rows) rows.insert(range);
  std::vector<RowHolder> holders;
  holders.reserve(members.size());
  for (const RowHolder* member : members) holders.push_back({member->weight, member->readable_rows});
  assign_rows(rows, holders, {});
  // A member does little for its own rows, so they need not be equal.
  snap_to_stripes(holders, stripe_bounds, rows.size() / members.size());
  for (size_t index = 0; index < members.size(); ++index) members[index]->rows = std::move(holders[index].rows);
}

}  // namespace

RangeSet assign_row_groups(uint64_t row_count, const Grid& grid, std::span<const uint64_t> stripe_bounds,
                           const RowHoldersBySlot& holders) {
  std::map<size_t, std::vector<RowHolder*>> members;  // By row group.
  for (const auto& [slot, holder] : holders) members[slot / grid.width].push_back(holder);
  std::vector<RowHolder> groups;
  for (const auto& [group_index, group_members] : members) {
    RowHolder& group = groups.emplace_back(RowHolder{.weight = 0, .cached_rows = grid.cached_rows[group_index]});
    for (const RowHolder* member : group_members) {
      group.weight += member->weight;
      group.readable_rows.insert(member->readable_rows);
    }
  }
  if (RangeSet unreadable_rows = assign_first_rows(row_count, groups); !unreadable_rows.empty()) return unreadable_rows;
  const double group_row_count = static_cast<double>(row_count) / static_cast<double>(groups.size());
  snap_to_stripes(groups, stripe_bounds, static_cast<uint64_t>(kMaxShiftFraction * group_row_count));
  auto group = groups.begin();
  for (const auto& group_members : members | std::views::values)
    assign_member_rows(*group++, stripe_bounds, group_members);
  return {};
}

bool assign_whole_shards(const Plan& previous, const RowHoldersBySlot& holders) {
  const uint32_t width = previous.get_row_groups().get_width();
  ShardHolders groups;
  std::map<Slot, ShardHolders> group_members;
  std::map<RowRange, Slot> kept_shards;  // With the slot of the member that has each.
  for (const auto& [slot, holder] : holders) {
    groups[slot / width].add_reader(*holder);
    ShardHolder& member = group_members[slot / width][slot];
    member.add_reader(*holder);
    if (holder->rows.empty()) continue;
    for (const RowRange shard : previous.list_shards(slot, UINT64_MAX)) {
      if (!member.can_read(shard)) continue;
      groups[slot / width].add_shard(shard);
      kept_shards[shard] = slot;
    }
  }
  std::vector<RowRange> lost_shards;
  for (const Slot slot : previous.get_topology().get_members()) {
    const auto group = groups.find(slot / width);
    for (const RowRange shard : previous.list_shards(slot, UINT64_MAX)) {
      if (kept_shards.contains(shard)) continue;
      if (group != groups.end() && group->second.can_read(shard)) {
        group->second.add_shard(shard);
      } else {
        lost_shards.push_back(shard);
      }
    }
  }
  if (holders.empty()) return false;
  const std::optional<double> load = balance_shards(groups, std::move(lost_shards), kToleratedRelativeLoad);
  if (!load || *load > kMaxRelativeLoad) return false;

  for (auto& [group, members] : group_members) {
    std::vector<RowRange> unassigned_shards;
    for (const RowRange shard : groups.at(group).shards) {
      if (const auto kept = kept_shards.find(shard); kept != kept_shards.end() && members.contains(kept->second)) {
        members.at(kept->second).add_shard(shard);
      } else {
        unassigned_shards.push_back(shard);
      }
    }
    balance_shards(members, std::move(unassigned_shards), /*tolerance=*/1);
    for (auto& [slot, member] : members) {
      RowHolder& holder = *holders.at(slot);
      if (holder.rows.empty() || member.shards != previous.list_shards(slot, UINT64_MAX)) {
        holder.rows = std::move(member.shards);
      }
    }
  }
  return true;
}

}  // namespace exactsplit
