#include "protocol/membership/team_rows.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace exactsplit {
namespace {

// Of a team's rows per weight to the mean. Stealing evens that out.
constexpr double kMaxRelativeLoad = 1.25;

// A team or a member.
struct ShardHolder {
  double weight = 0;
  std::vector<RowRange> shards;  // The last ones are given up first.
  double row_count = 0;

  void add_shard(RowRange shard) {
    shards.push_back(shard);
    row_count += static_cast<double>(shard.size());
  }
};

using ShardHolders = std::map<Slot, ShardHolder>;

// Adds `shards` to `holders`, and moves those that are mostly in excess. Returns the greatest load over the mean.
double balance_shards(ShardHolders& holders, std::vector<RowRange> shards) {
  double total_weight = 0;
  double total_rows = 0;
  for (const RowRange shard : shards) total_rows += static_cast<double>(shard.size());
  for (const ShardHolder& holder : holders | std::views::values) {
    total_weight += holder.weight;
    total_rows += holder.row_count;
  }
  const double mean_load = total_rows / total_weight;
  for (ShardHolder& holder : holders | std::views::values) {
    for (; !holder.shards.empty(); holder.shards.pop_back()) {
      const auto size = static_cast<double>(holder.shards.back().size());
      if (holder.row_count - size / 2 <= mean_load * holder.weight) break;
      holder.row_count -= size;
      shards.push_back(holder.shards.back());
    }
  }
  std::erase_if(holders, [](const auto& entry) { return entry.second.weight == 0; });
  const auto values = holders | std::views::values;
  std::ranges::stable_sort(shards, std::greater(), &RowRange::size);
  for (const RowRange shard : shards) {
    const auto get_load = [shard](const ShardHolder& holder) {
      return (holder.row_count + static_cast<double>(shard.size())) / holder.weight;
    };
    (*std::ranges::min_element(values, {}, get_load)).add_shard(shard);
  }
  const auto get_load = [](const ShardHolder& holder) { return holder.row_count / holder.weight; };
  return std::ranges::max(values | std::views::transform(get_load)) / mean_load;
}

}  // namespace

bool assign_whole_shards(const Plan& previous, uint32_t team_size, uint64_t shard_rows,
                         const std::map<Slot, RowHolder*>& holders) {
  const auto find_team = [&](Slot slot) { return previous.get_topology().find_first_team_slot(slot, team_size); };
  ShardHolders teams;
  std::map<Slot, ShardHolders> team_members;
  std::map<RowRange, Slot> kept_shards;  // With the slot of the member that has each.
  for (const auto& [slot, holder] : holders) {
    teams[find_team(slot)].weight += team_members[find_team(slot)][slot].weight = holder->weight;
    if (holder->rows.empty()) continue;
    for (const RowRange shard : previous.list_shards(slot, shard_rows)) {
      teams[find_team(slot)].add_shard(shard);
      kept_shards[shard] = slot;
    }
  }
  for (const Slot slot : previous.get_topology().get_members()) {
    for (const RowRange shard : previous.list_shards(slot, shard_rows)) {
      if (!kept_shards.contains(shard)) teams[find_team(slot)].add_shard(shard);
    }
  }
  if (holders.empty() || balance_shards(teams, {}) > kMaxRelativeLoad) return false;

  for (auto& [team, members] : team_members) {
    std::vector<RowRange> unassigned_shards;
    for (const RowRange shard : teams.at(team).shards) {
      if (const auto kept = kept_shards.find(shard); kept != kept_shards.end() && members.contains(kept->second)) {
        members.at(kept->second).add_shard(shard);
      } else {
        unassigned_shards.push_back(shard);
      }
    }
    balance_shards(members, std::move(unassigned_shards));
    for (auto& [slot, member] : members) {
      RowHolder& holder = *holders.at(slot);
      if (holder.rows.empty() || member.shards != previous.list_shards(slot, shard_rows)) {
        holder.rows = std::move(member.shards);
      }
    }
  }
  return true;
}

}  // namespace exactsplit
