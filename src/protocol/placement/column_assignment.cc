#include "protocol/placement/column_assignment.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>
#include <vector>

#include "common/even_runs.h"

namespace exactsplit {
namespace {

// Of a column without blocks. It costs about four with them, but only once, and then any thief can share that work.
constexpr double kColdCost = 2;
// A move must shorten the time of the last holder by this factor, so that noise in the speeds moves nothing.
constexpr double kMinSpeedup = 1.05;

class ColumnDealer {
 public:
  ColumnDealer(std::string_view group_sizes, std::span<const ColumnHolder> holders, bool deals_runs)
      : group_sizes_(group_sizes), holders_(holders), loads_(holders.size()), held_groups_(holders.size()) {
    for (size_t offset = 0; offset < holders.size(); ++offset) {
      if (holders[offset].speed > 0) offsets_.push_back(offset);
    }
    for (size_t group = 0; group < group_sizes.size(); ++group) {
      if (get_size(group) > 0) groups_.push_back(group);
    }
    if (!deals_runs) return;
    std::vector<size_t> rounds(group_sizes.size());
    for (size_t rank = 0; rank < groups_.size(); ++rank)
      rounds[groups_[rank]] = compute_run_offset(rank, groups_.size(), holders.size());
    std::ranges::stable_sort(groups_, {}, [&](size_t group) { return rounds[group]; });
  }

  wire::RowGroup deal_groups(std::string_view aligned_holders) {
    add_warm_groups(aligned_holders);
    add_cold_groups();
    balance_loads();
    wire::RowGroup row_group;
    std::string& encoded = *row_group.mutable_holders() = std::string(group_sizes_.size(), '\0');
    for (const size_t offset : offsets_) {
      for (const size_t group : held_groups_[offset]) encoded[group] = static_cast<char>(offset + 1);
    }
    row_group.set_second_holders(select_second_holders(encoded));
    return row_group;
  }

 private:
  [[nodiscard]] double get_size(size_t group) const { return static_cast<uint8_t>(group_sizes_[group]); }

  [[nodiscard]] bool is_warm(size_t offset, size_t group) const {
    return holders_[offset].previous_groups[group] || holders_[offset].stored_groups[group];
  }

  [[nodiscard]] double get_cost(size_t offset, size_t group) const {
    return get_size(group) * (is_warm(offset, group) ? 1 : kColdCost) / holders_[offset].speed;
  }

  [[nodiscard]] double estimate_load(size_t offset, size_t added_group) const {
    return loads_[offset] + get_cost(offset, added_group);
  }

  void add_group(size_t offset, size_t group) {
    loads_[offset] += get_cost(offset, group);
    held_groups_[offset].push_back(group);
  }

  // Groups with the fewest choices come first.
  void add_warm_groups(std::string_view aligned_holders) {
    std::vector<std::pair<size_t, std::vector<size_t>>> choices;
    for (size_t rank = 0; rank < groups_.size(); ++rank) {
      const size_t group = groups_[rank];
      const bool has_aligned_holder = !aligned_holders.empty() && aligned_holders[group] != 0;
      const size_t aligned = has_aligned_holder ? aligned_holders[group] - 1 : rank % holders_.size();
      std::vector<size_t> offsets;
      const auto previous =
          std::ranges::find_if(offsets_, [&](size_t offset) { return holders_[offset].previous_groups[group]; });
      if (previous != offsets_.end()) {
        offsets.push_back(*previous);
      } else if (holders_[aligned].speed > 0 && is_warm(aligned, group)) {
        offsets.push_back(aligned);
      } else {
        std::ranges::copy_if(offsets_, std::back_inserter(offsets),
                             [&](size_t offset) { return is_warm(offset, group); });
      }
      if (!offsets.empty()) choices.emplace_back(group, std::move(offsets));
    }
    std::ranges::stable_sort(choices, {}, [](const auto& choice) { return choice.second.size(); });
    for (const auto& [group, offsets] : choices) {
      add_group(std::ranges::min(offsets, {}, [&](size_t offset) { return estimate_load(offset, group); }), group);
    }
  }

  void add_cold_groups() {
    std::vector<size_t> takers = offsets_;
    std::erase_if(takers, [this](size_t offset) { return !holders_[offset].takes_cold_groups; });
    if (takers.empty()) return;
    std::vector<size_t> unaligned_groups;
    for (size_t rank = 0; rank < groups_.size(); ++rank) {
      const size_t group = groups_[rank];
      if (std::ranges::any_of(offsets_, [&](size_t offset) { return is_warm(offset, group); })) continue;
      if (const size_t offset = rank % holders_.size(); std::ranges::binary_search(takers, offset)) {
        add_group(offset, group);
      } else {
        unaligned_groups.push_back(group);
      }
    }
    for (const size_t group : unaligned_groups) {
      add_group(std::ranges::min(takers, {}, [&](size_t offset) { return estimate_load(offset, group); }), group);
    }
  }

  [[nodiscard]] double count_free_columns(size_t offset) const {
    double count = holders_[offset].max_stored_column_count;
    for (const size_t group : held_groups_[offset]) count -= get_size(group);
    return count;
  }

  [[nodiscard]] bool may_move_group(size_t group, size_t donor, size_t offset) const {
    if (is_warm(offset, group)) return true;
    if (!holders_[offset].takes_cold_groups || (holders_[donor].keeps_warm_groups && is_warm(donor, group)))
      return false;
    return count_free_columns(offset) >= get_size(group) || count_free_columns(donor) < 0;
  }

  [[nodiscard]] size_t count_cold_groups() const {
    size_t count = 0;
    for (const size_t offset : offsets_)
      count += std::ranges::count_if(held_groups_[offset], [&](size_t group) { return !is_warm(offset, group); });
    return count;
  }

  // Moves that build more blocks are undone if they leave another holder as late as the last one was.
  void balance_loads() {
    double best_load = HUGE_VAL;
    size_t best_cold_count = 0;
    std::vector<std::vector<size_t>> best_groups;
    size_t move_count = 0;
    do {
      if (std::ranges::max(loads_) >= best_load && count_cold_groups() > best_cold_count) continue;
      best_load = std::ranges::max(loads_);
      best_cold_count = count_cold_groups();
      best_groups = held_groups_;
    } while (move_count++ < 2 * groups_.size() && try_relieve_last_holder());
    held_groups_ = std::move(best_groups);
  }

  // Among equal moves it makes that of the last group, whose tiles a running step is least likely to have finished.
  bool try_relieve_last_holder() {
    const size_t donor = std::ranges::max(offsets_, {}, [this](size_t offset) { return loads_[offset]; });
    std::vector<size_t>& groups = held_groups_[donor];
    std::ranges::sort(groups, std::greater());
    double best_load = loads_[donor] / kMinSpeedup;
    std::optional<std::pair<size_t, size_t>> best_move;
    for (const size_t group : groups) {
      for (const size_t offset : offsets_) {
        if (estimate_load(offset, group) >= best_load || !may_move_group(group, donor, offset)) continue;
        best_load = estimate_load(offset, group);
        best_move = {offset, group};
      }
    }
    if (!best_move) return false;
    const auto [offset, group] = *best_move;
    loads_[donor] -= get_cost(donor, group);
    std::erase(groups, group);
    add_group(offset, group);
    return true;
  }

  // The groups of one holder have different second holders, which can all take over from it at once.
  [[nodiscard]] std::string select_second_holders(const std::string& first_holders) const {
    std::vector<double> column_counts(holders_.size());
    std::vector<size_t> groups = groups_;
    std::erase_if(groups, [&](size_t group) { return first_holders[group] == 0; });
    for (const size_t group : groups) column_counts[first_holders[group] - 1] += get_size(group);
    std::vector<size_t> distances(holders_.size());  // From each holder to its latest second holder.
    std::string encoded;
    for (const size_t group : groups | std::views::reverse) {
      const size_t first = first_holders[group] - 1;
      std::optional<size_t> second;
      ++distances[first];
      for (size_t step = 0; step < holders_.size(); ++step) {
        const size_t offset = (first + 1 + (distances[first] + step) % (holders_.size() - 1)) % holders_.size();
        const ColumnHolder& holder = holders_[offset];
        const bool has_room =
            holder.takes_cold_groups && column_counts[offset] + get_size(group) <= holder.max_column_count;
        if (holder.speed > 0 && (holder.stored_groups[group] || (has_room && !second))) second = offset;
      }
      if (!second) continue;
      column_counts[*second] += get_size(group);
      encoded.resize(group_sizes_.size());
      encoded[group] = static_cast<char>(*second + 1);
    }
    return encoded;
  }

  std::string_view group_sizes_;
  std::span<const ColumnHolder> holders_;
  std::vector<size_t> offsets_;  // Of the holders with a speed.
  std::vector<size_t> groups_;   // With at least one column, in the order of their tiles.
  std::vector<double> loads_;    // By offset: the time of its groups.
  std::vector<std::vector<size_t>> held_groups_;
};

}  // namespace

wire::RowGroup assign_column_groups(std::string_view group_sizes, std::span<const ColumnHolder> holders,
                                    std::string_view aligned_holders, bool deals_runs) {
  return ColumnDealer(group_sizes, holders, deals_runs).deal_groups(aligned_holders);
}

}  // namespace exactsplit
