#include "input/stripe_map.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "common/hash.h"
#include "input/paths/file_uri.h"

namespace exactsplit {
namespace {

// A partition with this many rows shares no stripe with another, so pruning other partitions does not change them.
constexpr uint64_t kMinSeparatePartitionRows = uint64_t{1} << 15;
constexpr uint64_t kRequiredRank = 0;

// The first row of a file. Of several boundaries, the one with the least rank ends a stripe first.
struct Boundary {
  uint64_t row = 0;
  uint64_t rank = 0;
};

bool is_same_partition(const InputFile& left, const InputFile& right) {
  return get_directory(left.uri) == get_directory(right.uri) && left.constants == right.constants;
}

// Returns the boundary of each file with rows, and then the end of the rows.
std::vector<Boundary> list_boundaries(std::span<const InputFile> files) {
  std::vector<Boundary> boundaries;
  const InputFile* previous = nullptr;
  size_t partition_index = 0;
  uint64_t row = 0;
  const auto end_partition = [&] {
    if (row - boundaries[partition_index].row >= kMinSeparatePartitionRows)
      boundaries[partition_index].rank = boundaries.back().rank = kRequiredRank;
    partition_index = boundaries.size() - 1;
  };
  for (const InputFile& file : files) {
    if (file.row_count == 0) continue;
    const bool is_required = previous == nullptr || std::max(previous->row_count, file.row_count) > kMaxStripeRows;
    boundaries.push_back({row, is_required ? kRequiredRank : compute_checksum(file.uri) | 1});
    if (previous != nullptr && !is_same_partition(*previous, file)) end_partition();
    previous = &file;
    row += file.row_count;
  }
  boundaries.push_back({row, kRequiredRank});
  end_partition();
  return boundaries;
}

}  // namespace

RangeSet UnprunedStripe::find_offsets(Range kept_indices) const {
  RangeSet offsets;
  Range indices;
  for (const Range range : kept_offsets.get_ranges()) {
    indices = {indices.end, indices.end + range.size()};
    if (const Range part = indices.compute_intersection(kept_indices); !part.empty())
      offsets.insert(Range{range.begin + (part.begin - indices.begin), range.begin + (part.end - indices.begin)});
  }
  return offsets;
}

// Splitting the rows recursively at the least rank uses a boundary if the nearest lesser ones are too far apart.
StripeMap::StripeMap(std::span<const InputFile> files) {
  const std::vector<Boundary> boundaries = list_boundaries(files);
  std::vector<Boundary> ascending_ranks;
  for (const Boundary& boundary : boundaries) {
    while (!ascending_ranks.empty() && ascending_ranks.back().rank > boundary.rank) {
      const uint64_t row = ascending_ranks.back().row;
      ascending_ranks.pop_back();
      if (boundary.row - ascending_ranks.back().row > kMaxStripeRows) group_bounds_.push_back(row);
    }
    ascending_ranks.push_back(boundary);
    if (boundary.rank == kRequiredRank) group_bounds_.push_back(boundary.row);
  }
  std::ranges::sort(group_bounds_);
}

// A group with several files is one stripe, and any other is kept or pruned as a whole.
StripeMap::StripeMap(std::span<const InputFile> files, const std::vector<bool>& is_pruned,
                     const std::function<std::string(Range)>& identify_files)
    : group_bounds_{0} {
  const std::vector<uint64_t> bounds = StripeMap(files).group_bounds_;
  Range file_indices;
  for (size_t index = 1; index < bounds.size(); ++index) {
    UnprunedStripe group;
    for (file_indices.begin = file_indices.end; group.row_count < bounds[index] - bounds[index - 1];
         ++file_indices.end) {
      const Range offsets{group.row_count, group.row_count + files[file_indices.end].row_count};
      if (!is_pruned[file_indices.end] && !offsets.empty()) group.kept_offsets.insert(offsets);
      group.row_count = offsets.end;
    }
    const uint64_t first_row = group_bounds_.back();
    const uint64_t kept_row_count = group.kept_offsets.size();
    if (kept_row_count == 0) continue;
    group_bounds_.push_back(first_row + kept_row_count);
    if (kept_row_count == group.row_count) continue;
    group.digest = identify_files(file_indices);
    unpruned_stripes_.emplace(first_row, std::move(group));
  }
}

bool StripeMap::is_fragmented(const StripeMap& alternative) const {
  // A block's lookup takes about as long as counting half of these rows (journal/bugs/pruned-stripes.md).
  constexpr uint64_t kMinMeanRowCount = uint64_t{1} << 13;
  const size_t group_count = group_bounds_.size() - 1;
  return group_bounds_.back() < kMinMeanRowCount * group_count &&
         group_count > 2 * (alternative.group_bounds_.size() - 1);
}

const UnprunedStripe* StripeMap::find_unpruned_stripe(RowRange stripe) const {
  const auto entry = unpruned_stripes_.find(stripe.begin);
  return entry == unpruned_stripes_.end() ? nullptr : &entry->second;
}

RowRange StripeMap::find_stripe(uint64_t row) const {
  const auto group_end = std::ranges::upper_bound(group_bounds_, row);
  if (group_end == group_bounds_.end())
    throw_internal("cannot find the stripe of row {}: row_count={}", row, group_bounds_.back());
  const uint64_t begin = row - (row - group_end[-1]) % kMaxStripeRows;
  return {begin, std::min(begin + kMaxStripeRows, *group_end)};
}

std::vector<RowRange> StripeMap::split_rows(RowRange rows) const {
  std::vector<RowRange> pieces;
  for (; !rows.empty(); rows.begin = pieces.back().end)
    pieces.push_back(find_stripe(rows.begin).compute_intersection(rows));
  return pieces;
}

}  // namespace exactsplit
