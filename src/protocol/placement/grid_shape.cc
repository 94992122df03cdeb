#include "protocol/placement/grid_shape.h"

#include <algorithm>
#include <cmath>

namespace exactsplit {
namespace {

// CPU nanoseconds on a virtual machine with an encrypted network.
constexpr double kWarmCellTime = 0.8;     // To count one cell of a block.
constexpr double kColdCellTime = 3;       // To read, bin and count one value.
constexpr double kTableByteTime = 14;     // To encode, send and merge one byte of a partial sum.
constexpr double kSharedRowTime = 15;     // To receive and arrange the state of another member's row, in all steps.
constexpr double kExchangeTime = 1e8;     // For each thread: the round trips of all steps' requests for that state.
constexpr double kSparseBytesPerRow = 2;  // A partial sum of few rows lists their bins.
constexpr uint64_t kStateBytesPerRow = 12;
constexpr uint64_t kCacheBytesPerStateByte = 3;

bool fits_in_memory(const ShapeInput& input, uint32_t width) {
  const uint64_t row_count = input.job.row_count() / input.member_count * width;
  return width == 1 || row_count * kStateBytesPerRow <= input.capacity.cache_bytes() / kCacheBytesPerStateByte;
}

// Returns the time of a member's threads in which the cluster may send its requests to S3. Each member of a row group
// requests each Parquet row group once for each part of its cells that fits in its prefetch memory.
double estimate_request_time(const ShapeInput& input, WarmShape shape, double member_cell_count, double group_count) {
  constexpr double kCacheBytesPerPrefetchedCell = 40;
  const double part_count = member_cell_count * kCacheBytesPerPrefetchedCell /
                            std::max(1.0, static_cast<double>(input.capacity.cache_bytes()));
  const double request_count = shape.width * std::max(1.0, std::min(part_count, group_count / shape.width));
  return 1e9 * input.job.request_seconds() * request_count * (1 - shape.cell_fraction) * input.capacity.thread_count();
}

// Returns the CPU time of the member with the most column groups.
double estimate_time(const ShapeInput& input, WarmShape shape) {
  double column_count = 0;
  double group_count = 0;
  for (const uint8_t size : input.job.column_groups()) {
    column_count += size;
    group_count += size == 0 ? 0 : 1;
  }
  const double member_rows = static_cast<double>(input.job.row_count()) / static_cast<double>(input.member_count);
  const double cell_count = member_rows * shape.width * column_count;
  const double table_bytes = std::min(static_cast<double>(input.job.table_bytes()), kSparseBytesPerRow * cell_count);
  // The holders of a single row group own their tiles, which they still encode and decode.
  const double table_time = table_bytes * kTableByteTime * (shape.width >= input.member_count ? 0.5 : 1);
  const double column_time = cell_count * std::lerp(kColdCellTime, kWarmCellTime, shape.cell_fraction) + table_time;
  const double request_time = estimate_request_time(input, shape, member_rows * column_count, group_count);
  if (shape.width == 1) return column_time + request_time;
  // The column groups of local files that lack blocks are counted by rows, where each member sends a table.
  const double row_fraction = input.job.has_local_input() ? 1 - shape.cell_fraction : 0;
  return column_time * std::ceil(group_count / shape.width) / group_count + request_time +
         row_fraction * table_time * (1 - 1.0 / shape.width) + member_rows * (shape.width - 1) * kSharedRowTime +
         kExchangeTime * input.capacity.thread_count();
}

}  // namespace

bool may_fetch_blocks(const wire::JobSummary& job) {
  return job.has_local_input() && (job.moves_blocks() || job.requested_row_group_width() != 0);
}

bool is_bound_by_requests(const wire::JobSummary& job) {
  constexpr double kGroupColumnCount = 8;
  return 1e9 * job.request_seconds() > kGroupColumnCount * kColdCellTime * static_cast<double>(job.row_count());
}

uint32_t compute_even_width(size_t member_count, uint32_t max_width) {
  const size_t group_count = (member_count + max_width - 1) / max_width;
  return static_cast<uint32_t>((member_count + group_count - 1) / group_count);
}

uint32_t choose_cold_width(const ShapeInput& input) {
  if (input.job.column_groups().empty()) return 1;
  if (const uint32_t width = input.job.requested_row_group_width(); width != 0) {
    return compute_even_width(input.member_count, std::min(width, kMaxRowGroupWidth));
  }
  if (input.job.has_local_input() && !input.job.moves_blocks()) return 1;
  // A job that moves blocks prepares them for later jobs.
  const double cell_fraction = input.job.moves_blocks() ? 1 : 0;
  uint32_t best_width = 1;
  for (uint32_t max_width = 2; max_width <= std::min(input.radix, kMaxRowGroupWidth); ++max_width) {
    const uint32_t width = compute_even_width(input.member_count, max_width);
    if (fits_in_memory(input, width) &&
        estimate_time(input, {width, cell_fraction}) < estimate_time(input, {best_width, cell_fraction})) {
      best_width = width;
    }
  }
  // A wider row group evens out more differences in speed, and spreads a lost holder's work further. A single one never
  // moves rows.
  constexpr double kWidthTolerance = 1.03;
  constexpr double kSingleGroupTolerance = 1.1;
  const double best_time = estimate_time(input, {best_width, cell_fraction});
  for (uint32_t max_width = std::min(input.radix, kMaxRowGroupWidth); best_width > 1 && max_width > best_width;
       --max_width) {
    const uint32_t width = compute_even_width(input.member_count, max_width);
    const double tolerance = width == input.member_count ? kSingleGroupTolerance : kWidthTolerance;
    if (fits_in_memory(input, width) && estimate_time(input, {width, cell_fraction}) <= tolerance * best_time)
      return width;
  }
  return best_width;
}

bool is_warm_shape_best(const ShapeInput& input, WarmShape warm) {
  if (input.job.column_groups().empty() || warm.cell_fraction == 0 || warm.width > kMaxRowGroupWidth) return false;
  const uint32_t cold_width = choose_cold_width(input);
  if (input.job.requested_row_group_width() != 0) return warm.width == cold_width;
  if (!fits_in_memory(input, warm.width)) return false;
  // The round trips alone do not justify a second copy of the blocks.
  const double tolerance = warm.width > 1 && cold_width == 1 ? kExchangeTime * input.capacity.thread_count() : 0;
  if (!input.job.moves_blocks()) return estimate_time(input, warm) <= estimate_time(input, {cold_width}) + tolerance;
  // Moving all blocks must make later jobs this much faster.
  constexpr double kMinSpeedup = 1.2;
  return estimate_time(input, {warm.width, 1}) <= kMinSpeedup * estimate_time(input, {cold_width, 1});
}

uint32_t choose_row_length(uint32_t width, size_t row_group_count, uint32_t radix) {
  return width * std::max(1U, compute_side_length(radix, width * row_group_count) / width);
}

}  // namespace exactsplit
