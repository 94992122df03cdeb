#pragma once

#include "protocol/core/row_groups.h"

namespace exactsplit {

// What decides the cost of a row group's width (journal/grid.md).
struct ShapeInput {
  const wire::JobSummary& job;
  size_t member_count = 1;
  wire::Capacity capacity;  // The minimum over the members.
  uint32_t radix = 32;
};

// Blocks that the members have, and the width that keeps them where they are.
struct WarmShape {
  uint32_t width = 1;
  double cell_fraction = 0;  // Of the job's cells.
};

// Returns whether members may take work whose blocks they neither have nor can build. Fetching a cell takes about 5
// core-ns, six times as long as counting it, and without room it recurs in each step. So only a preparation does that,
// or a job that requests a width.
bool may_fetch_blocks(const wire::JobSummary& job);
// Returns whether a holder must already have all blocks of a column group.
inline bool needs_complete_blocks(const wire::JobSummary& job) {
  return job.has_local_input() && !may_fetch_blocks(job);
}

// Returns whether one request to S3 for each Parquet row group, at the whole cluster's rate, takes longer than reading
// a column group from the responses. Then building blocks again costs many times what a slow holder delays the job.
bool is_bound_by_requests(const wire::JobSummary& job);

// Returns the width of the widest row group if `member_count` members form the fewest groups of at most `max_width`.
uint32_t compute_even_width(size_t member_count, uint32_t max_width);

// Returns whether the job can use row groups of `warm.width`, and they are faster than any that start without blocks.
bool is_warm_shape_best(const ShapeInput& input, WarmShape warm);

// Returns the width with the least estimated time for members without blocks.
uint32_t choose_cold_width(const ShapeInput& input);

// Returns a multiple of `width` that gives each member few peers.
uint32_t choose_row_length(uint32_t width, size_t row_group_count, uint32_t radix);

}  // namespace exactsplit
