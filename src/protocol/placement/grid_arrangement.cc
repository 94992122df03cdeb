#include "protocol/placement/grid_arrangement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>

#include "protocol/placement/grid_shape.h"

namespace exactsplit {
namespace {

// A member that has stolen from one neighbor may report the rows of both, which must not pair them.
constexpr double kMinCommonRowFraction = 0.6;

struct BlockHolder {
  const PlanCandidate* candidate = nullptr;
  RangeSet rows;
  ColumnGroupSet column_groups;
};

// Members with blocks of the same rows.
struct Cluster {
  RangeSet rows;
  std::vector<BlockHolder> members;
};

bool are_rows_similar(const RangeSet& first, const RangeSet& second) {
  return static_cast<double>(first.compute_intersection(second).size()) >
         kMinCommonRowFraction * static_cast<double>(std::max(first.size(), second.size()));
}

std::vector<RangeSet> list_row_group_rows(const Plan& plan) {
  std::vector<RangeSet> rows(plan.get_content().row_groups_size());
  for (Slot index = 0; index < rows.size(); ++index)
    rows[index] = plan.list_row_group_rows(index * plan.get_row_groups().get_width());
  return rows;
}

// A member of the previous plan has the state of its row group's rows, also if it keeps no blocks.
std::vector<BlockHolder> list_block_holders(const PlanRequest& request, std::span<const PlanCandidate* const> members) {
  const std::vector<RangeSet> previous_rows =
      request.previous ? list_row_group_rows(*request.previous) : std::vector<RangeSet>();
  std::vector<BlockHolder> holders;
  for (const PlanCandidate* member : members) {
    const wire::BlockSummary& blocks = member->reply.blocks();
    BlockHolder& holder =
        holders.emplace_back(member, decode_range_set(blocks.rows()), decode_column_groups(blocks.column_groups()));
    const auto slot = previous_rows.empty() ? std::nullopt : request.previous->find_slot(member->identity.incarnation);
    if (!slot) continue;
    const RowGroups& row_groups = request.previous->get_row_groups();
    holder.rows = previous_rows[*slot / row_groups.get_width()];
    holder.column_groups = find_reported_column_groups(*member, holder.rows);
    for (uint32_t group = 0; group < request.job.column_groups().size(); ++group) {
      if (row_groups.find_holder(*slot, group) == slot) holder.column_groups.set(group);
    }
  }
  return holders;
}

// Members of a plan by rows that share their stripes report the same rows too, but each has all column groups.
bool divides_column_groups(const Cluster& cluster) {
  constexpr double kMaxMeanFraction = 0.9;
  ColumnGroupSet groups;
  double count_sum = 0;
  for (const BlockHolder& member : cluster.members) {
    groups |= member.column_groups;
    count_sum += static_cast<double>(member.column_groups.count());
  }
  return count_sum < kMaxMeanFraction * static_cast<double>(groups.count() * cluster.members.size());
}

// Moves the holders with blocks into clusters, the largest cluster first.
std::vector<Cluster> take_clusters(std::vector<BlockHolder>& holders) {
  std::vector<Cluster> clusters;
  std::vector<BlockHolder> cold_holders;
  std::ranges::stable_sort(holders, std::greater(), [](const BlockHolder& holder) { return holder.rows.size(); });
  for (BlockHolder& holder : holders) {
    if (holder.rows.empty()) {
      cold_holders.push_back(std::move(holder));
      continue;
    }
    const Range largest = std::ranges::max(holder.rows.get_ranges(), {}, &Range::size);
    auto cluster = std::ranges::find_if(clusters, [&](const Cluster& other) {
      return other.rows.contains(largest.begin + largest.size() / 2) && are_rows_similar(other.rows, holder.rows);
    });
    if (cluster == clusters.end()) cluster = clusters.insert(clusters.end(), {holder.rows});
    cluster->members.push_back(std::move(holder));
  }
  holders = std::move(cold_holders);
  for (size_t index = clusters.size(); index-- > 0;) {
    if (divides_column_groups(clusters[index])) continue;
    for (; clusters[index].members.size() > 1; clusters[index].members.pop_back()) {
      clusters.push_back({clusters[index].rows, {clusters[index].members.back()}});
    }
  }
  std::ranges::stable_sort(clusters, std::greater(), [](const Cluster& cluster) { return cluster.members.size(); });
  return clusters;
}

void add_to_smallest_clusters(const std::vector<BlockHolder>& holders, std::vector<Cluster>& clusters) {
  for (const BlockHolder& holder : holders) {
    std::ranges::min_element(clusters, {}, [](const Cluster& cluster) {
      return cluster.members.size();
    })->members.push_back({holder.candidate});
  }
}

// Returns row groups of all `holders`, of about the size of the median holder's cluster, or none if all are cold.
std::vector<Cluster> form_warm_row_groups(std::vector<BlockHolder> holders) {
  const size_t member_count = holders.size();
  std::vector<Cluster> clusters = take_clusters(holders);
  if (clusters.empty()) return clusters;
  auto median = clusters.begin();
  for (size_t count = 0; 2 * (count += median->members.size()) < member_count - holders.size();) ++median;
  const size_t median_size = median->members.size();
  // A few workers with stale blocks would make a row group that is too small for its rows.
  for (; 2 * clusters.back().members.size() < median_size; clusters.pop_back()) {
    std::ranges::move(clusters.back().members, std::back_inserter(holders));
  }
  clusters.resize(std::max(clusters.size(), (member_count + median_size / 4) / median_size));
  if (median_size > 1) add_to_smallest_clusters(holders, clusters);
  // Without pairs, each member is a row group.
  if (median_size == 1) {
    for (Cluster& cluster : clusters) cluster.members.resize(std::min<size_t>(1, cluster.members.size()));
  }
  return clusters;
}

WarmShape measure_warm_shape(const wire::JobSummary& job, const std::vector<Cluster>& clusters) {
  WarmShape shape;
  double cell_count = 0;
  double column_count = 0;
  for (const uint8_t size : job.column_groups()) column_count += size;
  RangeSet counted_rows;
  for (const Cluster& cluster : clusters) {
    shape.width = std::max<uint32_t>(shape.width, cluster.members.size());
    ColumnGroupSet groups;
    for (const BlockHolder& member : cluster.members) groups |= member.column_groups;
    const auto row_count = static_cast<double>(cluster.rows.compute_difference(counted_rows).size());
    counted_rows.insert(cluster.rows);
    for (size_t group = 0; group < job.column_groups().size(); ++group) {
      if (groups[group]) cell_count += row_count * static_cast<uint8_t>(job.column_groups()[group]);
    }
  }
  shape.cell_fraction = cell_count / std::max(1.0, column_count * static_cast<double>(job.row_count()));
  return shape;
}

// Holders of the same column groups get the same offset in each row group, from where a sum reaches its owner directly.
// `column_groups` has those of each offset in the earlier row groups.
void place_cluster(const Cluster& cluster, std::span<const PlanCandidate*> slots,
                   std::vector<ColumnGroupSet>& column_groups) {
  std::multimap<size_t, std::pair<size_t, size_t>, std::greater<>> matches;  // Members and offsets, the best first.
  for (size_t index = 0; index < cluster.members.size(); ++index) {
    for (size_t offset = 0; offset < slots.size(); ++offset) {
      matches.emplace((cluster.members[index].column_groups & column_groups[offset]).count(), std::pair(index, offset));
    }
  }
  std::vector<bool> is_placed(cluster.members.size());
  for (const auto& [index, offset] : matches | std::views::values) {
    if (is_placed[index] || slots[offset] != nullptr) continue;
    is_placed[index] = true;
    slots[offset] = cluster.members[index].candidate;
    if (column_groups[offset].none()) column_groups[offset] = cluster.members[index].column_groups;
  }
}

Grid place_row_groups(const std::vector<Cluster>& clusters, uint32_t width, uint32_t radix) {
  Grid grid{.slots = std::vector<const PlanCandidate*>(clusters.size() * width),
            .width = width,
            .row_length = choose_row_length(width, clusters.size(), radix)};
  std::vector<ColumnGroupSet> column_groups(width);
  for (const Cluster& cluster : clusters) {
    place_cluster(cluster, std::span(grid.slots).subspan(grid.cached_rows.size() * width, width), column_groups);
    grid.cached_rows.push_back(cluster.rows);
  }
  return grid;
}

// Rows are dealt out in slot order, so restarted workers get the same parts of the stripes that they share.
std::vector<const PlanCandidate*> sort_by_block_rows(std::vector<const PlanCandidate*> members) {
  const auto is_restarted = [](const PlanCandidate* member) {
    return member->reply.cached_rows().ranges().empty() && !member->reply.blocks().rows().ranges().empty();
  };
  if (!std::ranges::all_of(members, is_restarted)) return members;
  std::ranges::stable_sort(
      members, {}, [](const PlanCandidate* member) { return decode_range(member->reply.blocks().rows().ranges(0)); });
  return members;
}

// Members steal tasks only in their grid row, so those that are connected by replicas get adjacent slots. The largest
// sets come first, so that one which has lost a member does not shift the complete ones out of their grid rows.
void sort_by_replicas(std::vector<const PlanCandidate*>& members) {
  std::vector<std::pair<Range, size_t>> ranges;  // With the index of their reader.
  for (size_t index = 0; index < members.size(); ++index) {
    for (const wire::Range& range : members[index]->reply.readable_rows().ranges())
      ranges.emplace_back(decode_range(range), index);
  }
  std::ranges::sort(ranges);
  std::vector<size_t> set_indices(members.size());  // Each is that of the set's first member.
  std::iota(set_indices.begin(), set_indices.end(), 0);
  uint64_t end_row = 0;
  size_t previous_index = 0;
  for (const auto& [range, index] : ranges) {
    const auto [first_set, second_set] = std::minmax({set_indices[index], set_indices[previous_index]});
    if (range.begin < end_row && first_set != second_set) std::ranges::replace(set_indices, second_set, first_set);
    end_row = std::max(end_row, range.end);
    previous_index = index;
  }
  std::map<const PlanCandidate*, std::pair<ptrdiff_t, size_t>> ranks;
  for (size_t index = 0; index < members.size(); ++index)
    ranks[members[index]] = {-std::ranges::count(set_indices, set_indices[index]), set_indices[index]};
  std::ranges::stable_sort(members, {}, [&](const PlanCandidate* member) { return ranks.at(member); });
}

Grid create_grid(const PlanRequest& request, std::vector<const PlanCandidate*> members, uint32_t radix) {
  // The members of a plan by rows have the state of their own rows only.
  const Plan* previous = request.previous.get();
  const bool is_by_rows =
      previous != nullptr && previous->get_member_count() > 1 && previous->get_row_groups().get_width() == 1;
  if (request.job.column_groups().empty() || members.size() < 2 || is_by_rows) return {std::move(members)};
  ShapeInput input{request.job, members.size(), members.front()->reply.capacity(), radix};
  for (const PlanCandidate* member : members) {
    input.capacity.set_cache_bytes(std::min(input.capacity.cache_bytes(), member->reply.capacity().cache_bytes()));
    input.capacity.set_thread_count(std::min(input.capacity.thread_count(), member->reply.capacity().thread_count()));
  }
  const std::vector<BlockHolder> holders = list_block_holders(request, members);
  std::vector<Cluster> clusters = form_warm_row_groups(holders);
  WarmShape shape = measure_warm_shape(request.job, clusters);
  if (!is_warm_shape_best(input, shape) || 2 * members.size() <= clusters.size() * shape.width) {
    shape.width = choose_cold_width(input);
    // Workers with adjacent addresses, which often restart together, are in different row groups.
    clusters.assign((members.size() + shape.width - 1) / shape.width, {});
    if (shape.width > 1) add_to_smallest_clusters(holders, clusters);
  }
  if (shape.width == 1) return {previous == nullptr ? sort_by_block_rows(std::move(members)) : std::move(members)};
  return place_row_groups(clusters, shape.width, radix);
}

void fill_vacancies(const Plan& previous, std::vector<const PlanCandidate*> new_members, Grid& grid) {
  std::vector<Slot> vacancies;
  for (Slot slot = 0; slot < grid.slots.size(); ++slot) {
    if (grid.slots[slot] == nullptr) vacancies.push_back(slot);
  }
  // A successor in the same slot leaves the rows of every row group unchanged.
  std::ranges::stable_partition(vacancies, [&](Slot slot) { return previous.get_member(slot).incarnation() != 0; });
  const auto place_member = [&](const PlanCandidate* member, std::vector<Slot>::iterator vacancy) {
    grid.slots[*vacancy] = member;
    vacancies.erase(vacancy);
  };
  // A worker that has restarted with its disk returns to its row group.
  std::erase_if(new_members, [&](const PlanCandidate* member) {
    const auto vacancy = std::ranges::find_if(vacancies, [&](Slot slot) {
      return grid.width > 1 && find_reported_column_groups(*member, grid.cached_rows[slot / grid.width]).any();
    });
    if (vacancy == vacancies.end()) return false;
    place_member(member, vacancy);
    return true;
  });
  for (const PlanCandidate* member : new_members) place_member(member, vacancies.begin());
}

}  // namespace

ColumnGroupSet find_reported_column_groups(const PlanCandidate& candidate, const RangeSet& rows) {
  const wire::BlockSummary& blocks = candidate.reply.blocks();
  const bool has_most_rows = 2 * decode_range_set(blocks.rows()).compute_intersection(rows).size() > rows.size();
  return has_most_rows ? decode_column_groups(blocks.column_groups()) : ColumnGroupSet();
}

Grid arrange_grid(const PlanRequest& request, std::vector<const PlanCandidate*> members, uint32_t radix) {
  std::ranges::sort(members, {}, [](const PlanCandidate* member) -> auto& { return member->identity.api_address; });
  const Plan* previous = request.previous.get();
  const size_t slot_count = previous != nullptr ? previous->get_content().slots_size() : 0;
  if (previous == nullptr || members.size() > slot_count || 2 * members.size() <= slot_count) {
    Grid grid = create_grid(request, std::move(members), radix);
    if (grid.width == 1 && grid.slots.size() > radix) sort_by_replicas(grid.slots);
    return grid;
  }
  Grid grid{.slots = std::vector<const PlanCandidate*>(slot_count),
            .width = previous->get_row_groups().get_width(),
            .row_length = previous->get_content().grid_row_length(),
            .keeps_slots = true,
            .cached_rows = list_row_group_rows(*previous)};
  std::vector<const PlanCandidate*> new_members;
  for (const PlanCandidate* member : members) {
    if (const auto slot = previous->find_slot(member->identity.incarnation)) {
      grid.slots[*slot] = member;
    } else {
      new_members.push_back(member);
    }
  }
  fill_vacancies(*previous, std::move(new_members), grid);
  return grid;
}

}  // namespace exactsplit
