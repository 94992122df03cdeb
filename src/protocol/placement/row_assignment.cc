#include "protocol/placement/row_assignment.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

namespace exactsplit {
namespace {

// One holder's share is spread over at most this many others, because each extra range has a fixed cost for each tile.
constexpr uint64_t kMaxPiecesPerShare = 64;
constexpr double kShareTolerance = 1.02;
// Shares are rounded, so they miss the ends of existing ranges by a few rows. A difference below this fraction of a
// share divides no range, because the pieces would accumulate over the epochs.
constexpr double kRoundingTolerance = 1e-5;
// Repeated water filling converges to the best split of rows whose replicas overlap.
constexpr int kBalancingPassCount = 16;
// Each range costs a shard. A holder may have this many more, and one for each kRowsPerExtraRange rows of its share.
constexpr size_t kExtraRangeCount = 8;
constexpr uint64_t kRowsPerExtraRange = uint64_t{1} << 18;

// A new holder that would need more ranges than that, each from two neighbors, may stay without rows instead.
constexpr double kMaxWarmImbalance = 1 + 0.5 / kExtraRangeCount;
// Removing the first rows of a range changes all of its shards. Up to this size, it is a single shard.
constexpr uint64_t kMaxShiftedRowCount = uint64_t{1} << 21;

// Unassigned rows that the same holders can read.
struct RowClass {
  std::vector<size_t> readers;
  RangeSet rows;
  std::vector<uint64_t> quotas;  // Rows for each reader.
};

uint64_t count_rows(const RowHolder& holder) {
  uint64_t row_count = 0;
  for (const RowRange& range : holder.rows) row_count += range.size();
  return row_count;
}

void remove_unreadable_rows(RowHolder& holder) {
  std::vector<RowRange> rows;
  for (const RowRange& range : holder.rows) {
    const RangeSet readable = RangeSet(range).compute_intersection(holder.readable_rows);
    std::ranges::copy(readable.get_ranges(), std::back_inserter(rows));
  }
  holder.rows = std::move(rows);
}

void remove_excess_rows(uint64_t row_count, std::span<RowHolder> holders, bool joins_pieces) {
  double total_weight = 0;
  RangeSet readable;
  RangeSet replicated;
  for (const RowHolder& holder : holders) {
    total_weight += holder.weight;
    replicated.insert(holder.readable_rows.compute_intersection(readable));
    readable.insert(holder.readable_rows);
  }
  std::vector<RowHolder*> donors;
  for (RowHolder& holder : holders) {
    if (!holder.rows.empty()) donors.push_back(&holder);
  }
  std::ranges::sort(donors, {}, [](const RowHolder* holder) { return holder->rows.back(); });
  RangeSet removed_rows;
  for (RowHolder* donor : donors) {
    RowHolder& holder = *donor;
    const double share = std::ceil(static_cast<double>(row_count) * holder.weight / total_weight);
    if (static_cast<double>(count_rows(holder)) <= share * kShareTolerance) continue;
    const auto max_error_rows = static_cast<uint64_t>(share * kRoundingTolerance);
    for (uint64_t excess = count_rows(holder) - static_cast<uint64_t>(share); excess > max_error_rows;) {
      RowRange& last = holder.rows.back();
      // A small remainder would cost a shard of its own, and keep the removed rows from forming one range.
      const bool has_remainder =
          static_cast<double>(last.size()) > static_cast<double>(excess) + share * (kShareTolerance - 1);
      const uint64_t size = has_remainder ? excess : last.size();
      const bool removes_beginning =
          joins_pieces && last.size() <= kMaxShiftedRowCount && removed_rows.contains(last.begin - 1);
      const RowRange removed =
          removes_beginning ? RowRange{last.begin, last.begin + size} : RowRange{last.end - size, last.end};
      if (!RangeSet(removed).compute_difference(replicated).empty()) break;
      excess -= std::min(excess, removed.size());
      removed_rows.insert(removed);
      last = removes_beginning ? RowRange{removed.end, last.end} : RowRange{last.begin, removed.begin};
      if (last.empty()) holder.rows.pop_back();
    }
  }
}

std::vector<RowClass> classify_rows(const RangeSet& rows, std::span<const RowHolder> holders) {
  std::vector<uint64_t> bounds{0};
  for (const RowHolder& holder : holders) {
    for (const Range& range : holder.readable_rows.get_ranges()) bounds.insert(bounds.end(), {range.begin, range.end});
  }
  std::ranges::sort(bounds);
  std::map<std::vector<size_t>, RangeSet> rows_by_readers;
  for (size_t index = 1; index < bounds.size(); ++index) {
    const RangeSet segment = RangeSet({bounds[index - 1], bounds[index]}).compute_intersection(rows);
    if (segment.empty()) continue;
    std::vector<size_t> readers;
    for (size_t reader = 0; reader < holders.size(); ++reader) {
      if (holders[reader].readable_rows.contains(bounds[index - 1])) readers.push_back(reader);
    }
    if (!readers.empty()) rows_by_readers[readers].insert(segment);
  }
  std::vector<RowClass> classes;
  classes.reserve(rows_by_readers.size());
  for (const auto& [readers, class_rows] : rows_by_readers) {
    classes.push_back({readers, class_rows, std::vector<uint64_t>(readers.size())});
  }
  return classes;
}

// Recomputes the quotas by water filling: the least loaded readers rise to one common number of rows per weight.
// A reader that is within the factor `tolerance` of that number receives nothing.
void fill_quotas(RowClass& row_class, size_t max_recipient_count, double tolerance, std::span<const RowHolder> holders,
                 std::vector<uint64_t>& row_counts) {
  const std::vector<size_t>& readers = row_class.readers;
  for (size_t index = 0; index < readers.size(); ++index) {
    row_counts[readers[index]] -= std::exchange(row_class.quotas[index], 0);
  }
  const auto get_rows = [&](size_t index) { return static_cast<double>(row_counts[readers[index]]); };
  const auto get_weight = [&](size_t index) { return holders[readers[index]].weight; };
  const auto get_level = [&](size_t index) { return get_rows(index) / get_weight(index); };
  std::vector<size_t> order(readers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, get_level);

  uint64_t remaining = row_class.rows.size();
  auto total_rows = static_cast<double>(remaining);
  double total_weight = 0;
  size_t recipient_count = 0;
  do {
    total_rows += get_rows(order[recipient_count]);
    total_weight += get_weight(order[recipient_count]);
    ++recipient_count;
  } while (recipient_count < std::min(order.size(), max_recipient_count) &&
           get_level(order[recipient_count]) * tolerance < total_rows / total_weight);
  order.resize(recipient_count);
  for (const size_t index : order) {
    const double deficit = std::max(0.0, std::ceil(total_rows / total_weight * get_weight(index) - get_rows(index)));
    const uint64_t quota = index == order.back() ? remaining : std::min(remaining, static_cast<uint64_t>(deficit));
    row_class.quotas[index] = quota;
    row_counts[readers[index]] += quota;
    remaining -= quota;
  }
}

// Water filling divides nearly every replicated file among its holders, and each piece costs a shard and the pages at
// its ends. The quotas are the edges of a graph of holders and classes. Shifting rows around its cycles keeps all row
// counts, and leaves a forest, in which fewer classes are divided than there are holders.
class QuotaForest {
 public:
  QuotaForest(size_t holder_count, size_t class_count)
      : holder_count_(holder_count), edges_(holder_count + class_count) {}

  void add_class(size_t class_index, RowClass& row_class) {
    const size_t node = holder_count_ + class_index;
    const uint64_t class_size = row_class.rows.size();
    for (size_t index = 0; index < row_class.readers.size(); ++index) {
      const size_t reader = row_class.readers[index];
      // Rows move from the even elements to the odd ones.
      std::vector<uint64_t*> cycle{&row_class.quotas[index]};
      if (*cycle[0] == 0) continue;
      if (find_path(reader, node, /*parent=*/reader, cycle)) {
        uint64_t shift = UINT64_MAX;
        for (size_t position = 0; position < cycle.size(); position += 2) shift = std::min(shift, *cycle[position]);
        for (size_t position = 0; position < cycle.size(); position += 2) {
          *cycle[position] -= shift;
          *cycle[position + 1] += shift;
        }
      }
      edges_[reader].push_back({node, cycle[0], class_size});
      edges_[node].push_back({reader, cycle[0], class_size});
    }
  }

 private:
  struct Edge {
    size_t neighbor;
    uint64_t* quota;
    uint64_t class_size;
  };

  // Appends the quotas from `node` to `target`, if they are connected.
  bool find_path(size_t node, size_t target, size_t parent, std::vector<uint64_t*>& path) {
    if (node == target) return true;
    std::erase_if(edges_[node], [](const Edge& edge) { return *edge.quota == 0 || *edge.quota == edge.class_size; });
    for (const Edge& edge : edges_[node]) {
      if (edge.neighbor == parent) continue;
      path.push_back(edge.quota);
      if (find_path(edge.neighbor, target, node, path)) return true;
      path.pop_back();
    }
    return false;
  }

  const size_t holder_count_;
  std::vector<std::vector<Edge>> edges_;  // By node: the holders, and then the classes.
};

// Gives pieces of fewer than `min_piece_rows` to the reader with most of their class, within kShareTolerance.
void merge_small_quotas(std::vector<RowClass>& classes, uint64_t min_piece_rows,
                        const std::vector<uint64_t>& row_counts) {
  std::vector<uint64_t> added_counts(row_counts.size());
  for (RowClass& row_class : classes) {
    const auto largest = std::ranges::max_element(row_class.quotas);
    const size_t reader = row_class.readers[largest - row_class.quotas.begin()];
    const double max_added_count = static_cast<double>(row_counts[reader]) * (kShareTolerance - 1);
    for (uint64_t& quota : row_class.quotas) {
      if (&quota == &*largest || quota >= min_piece_rows ||
          static_cast<double>(added_counts[reader] + quota) > max_added_count)
        continue;
      added_counts[reader] += quota;
      *largest += std::exchange(quota, 0);
    }
  }
}

// A reader's rows end with a range of the class if its quota does, within `max_error_rows`.
void distribute_rows(const RowClass& row_class, uint64_t max_error_rows, std::span<RowHolder> holders) {
  auto next_range = row_class.rows.get_ranges().begin();
  RowRange available;
  const uint64_t class_size = row_class.rows.size();
  uint64_t quota_sum = 0;
  uint64_t assigned_count = 0;
  for (size_t index = 0; index < row_class.readers.size(); ++index) {
    if (row_class.quotas[index] == 0) continue;
    std::vector<RowRange>& rows = holders[row_class.readers[index]].rows;
    const auto kept_count = std::ssize(rows);
    quota_sum += row_class.quotas[index];
    while (assigned_count + (quota_sum < class_size ? max_error_rows : 0) < quota_sum) {
      if (available.empty()) available = *next_range++;
      const uint64_t quota = quota_sum - assigned_count;
      const RowRange piece{available.begin,
                           available.size() <= quota + max_error_rows ? available.end : available.begin + quota};
      rows.push_back(piece);
      available.begin = piece.end;
      assigned_count += piece.size();
    }
    // The successor of a holder gives up that holder's small ranges first too, so that they can join again.
    std::ranges::stable_sort(rows.begin() + kept_count, rows.end(), std::greater(), &RowRange::size);
  }
}

// The largest range comes first, so that it is given up last.
void set_rows(RowHolder& holder, const RangeSet& rows) {
  holder.rows = rows.get_ranges();
  std::ranges::stable_sort(holder.rows, std::greater(), &RowRange::size);
}

// Holders with fewer cached rows choose first, because the others have rows to spare.
void claim_cached_rows(uint64_t row_count, std::span<RowHolder> holders) {
  std::vector<RowHolder*> order;
  for (RowHolder& holder : holders) order.push_back(&holder);
  // Both neighbors report a stripe that their bound has cut. The first one claims it, since it gives up its last rows.
  std::ranges::stable_sort(order, {}, [](const RowHolder* holder) {
    const RangeSet& rows = holder->cached_rows;
    return std::pair(rows.size(), rows.empty() ? 0 : rows.get_ranges().front().begin);
  });
  RangeSet unclaimed_rows({0, row_count});
  for (RowHolder* holder : order) {
    const RangeSet rows =
        holder->cached_rows.compute_intersection(holder->readable_rows).compute_intersection(unclaimed_rows);
    unclaimed_rows = unclaimed_rows.compute_difference(rows);
    set_rows(*holder, rows);
  }
}

// The greatest values among some holders.
struct PeakLoad {
  double rows_per_weight = 0;
  size_t range_count = 0;
};

PeakLoad compute_peak_load(std::span<const RowHolder> holders) {
  PeakLoad peak;
  for (const RowHolder& holder : holders) {
    peak.rows_per_weight = std::max(peak.rows_per_weight, static_cast<double>(count_rows(holder)) / holder.weight);
    peak.range_count = std::max(peak.range_count, holder.rows.size());
  }
  return peak;
}

}  // namespace

RangeSet assign_rows(const RangeSet& all_rows, std::span<RowHolder> holders, AssignmentOptions options) {
  const uint64_t row_count = all_rows.size();
  for (RowHolder& holder : holders) remove_unreadable_rows(holder);
  if (options.may_move_rows) remove_excess_rows(row_count, holders, options.avoids_small_pieces);
  RangeSet assigned;
  std::vector<uint64_t> row_counts;
  for (const RowHolder& holder : holders) {
    for (const RowRange& range : holder.rows) assigned.insert(range);
    row_counts.push_back(count_rows(holder));
  }
  std::vector<RowClass> classes = classify_rows(all_rows.compute_difference(assigned), holders);
  const uint64_t min_piece_rows =
      std::max<uint64_t>(1, row_count / std::max<size_t>(1, holders.size()) / kMaxPiecesPerShare);
  for (int pass = 0; pass < kBalancingPassCount; ++pass) {
    for (RowClass& row_class : classes) {
      fill_quotas(row_class, options.may_spread_rows ? row_class.rows.size() / min_piece_rows : 1,
                  options.avoids_small_pieces ? kShareTolerance : 1, holders, row_counts);
    }
  }
  if (classes.size() > 1) {
    QuotaForest forest(holders.size(), classes.size());
    for (size_t index = 0; index < classes.size(); ++index) forest.add_class(index, classes[index]);
    merge_small_quotas(classes, min_piece_rows, row_counts);
  }
  const auto max_error_rows =
      static_cast<uint64_t>(static_cast<double>(min_piece_rows * kMaxPiecesPerShare) * kRoundingTolerance);
  for (const RowClass& row_class : classes) {
    distribute_rows(row_class, max_error_rows, holders);
    assigned.insert(row_class.rows);
  }
  return all_rows.compute_difference(assigned);
}

bool has_cached_rows(const RowHolder& holder) {
  uint64_t cached_count = 0;
  for (const RowRange range : holder.rows)
    cached_count += RangeSet(range).compute_intersection(holder.cached_rows).size();
  return cached_count > 0 &&
         static_cast<double>(cached_count) * kShareTolerance >= static_cast<double>(count_rows(holder));
}

RangeSet assign_first_rows(uint64_t row_count, std::span<RowHolder> holders) {
  RangeSet unreadable_rows = assign_rows(row_count, holders, {});
  const auto is_cold = [](const RowHolder& holder) { return holder.cached_rows.empty(); };
  if (!unreadable_rows.empty() || std::ranges::all_of(holders, is_cold)) return unreadable_rows;

  const PeakLoad cold = compute_peak_load(holders);
  for (const bool may_move_rows : {true, false}) {
    std::vector<RowHolder> warm_holders(holders.begin(), holders.end());
    claim_cached_rows(row_count, warm_holders);
    assign_rows(row_count, warm_holders, {.may_move_rows = may_move_rows, .avoids_small_pieces = true});
    for (RowHolder& holder : warm_holders) {
      RangeSet rows;
      for (const RowRange range : holder.rows) rows.insert(range);
      set_rows(holder, rows);
    }
    const PeakLoad warm = compute_peak_load(warm_holders);
    if (warm.rows_per_weight <= cold.rows_per_weight * kMaxWarmImbalance &&
        warm.range_count <= cold.range_count + kExtraRangeCount + row_count / holders.size() / kRowsPerExtraRange) {
      std::ranges::move(warm_holders, holders.begin());
      break;
    }
  }
  return {};
}

}  // namespace exactsplit
