#include "protocol/placement/grid_shape.h"

#include <gtest/gtest.h>

namespace exactsplit {
namespace {

TEST(GridShapeTest, NarrowsRowGroupsWithoutBlocksIfRequestsToS3WouldLimitThem) {
  wire::JobSummary job;
  job.set_row_count(250'000'000);
  job.set_column_groups(std::string(250, 8));
  job.set_table_bytes(1'000'000'000);
  ShapeInput input{.job = job, .member_count = 100};
  input.capacity.set_thread_count(2);
  input.capacity.set_cache_bytes(uint64_t{6} << 30);
  const uint32_t local_width = choose_cold_width(input);
  job.set_request_seconds(12'500.0 / 5000);
  EXPECT_LT(choose_cold_width(input), local_width);
  EXPECT_TRUE(is_warm_shape_best(input, {local_width, 1}));
}

}  // namespace
}  // namespace exactsplit
