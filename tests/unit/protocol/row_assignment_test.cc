#include "protocol/membership/row_assignment.h"

#include <gmock/gmock.h>

namespace exactsplit {
namespace {

using testing::ElementsAre;

const RangeSet kAllRows({0, 1200});

TEST(RowAssignmentTest, FollowsWeights) {
  std::vector<RowHolder> holders{{1, kAllRows}, {3, kAllRows}};
  EXPECT_TRUE(assign_rows(1200, holders, {}).empty());
  EXPECT_THAT(holders[0].rows, ElementsAre(RowRange{0, 300}));
  EXPECT_THAT(holders[1].rows, ElementsAre(RowRange{300, 1200}));
}

TEST(RowAssignmentTest, SpreadsLostRowsUnlessTheyAreQuarantined) {
  std::vector<RowHolder> spread{{1, kAllRows, {{0, 400}}}, {1, kAllRows, {{800, 1200}}}};
  std::vector<RowHolder> quarantined = spread;
  assign_rows(1200, spread, {});
  EXPECT_THAT(spread[0].rows, ElementsAre(RowRange{0, 400}, RowRange{400, 600}));
  EXPECT_THAT(spread[1].rows, ElementsAre(RowRange{800, 1200}, RowRange{600, 800}));
  assign_rows(1200, quarantined, {.may_spread_rows = false});
  EXPECT_THAT(quarantined[1].rows, ElementsAre(RowRange{800, 1200}));
}

TEST(RowAssignmentTest, MovesOnlyTheLastRowsToANewHolder) {
  std::vector<RowHolder> holders{
      {1, kAllRows, {{0, 400}, {400, 600}}}, {1, kAllRows, {{800, 1200}, {600, 800}}}, {1, kAllRows}};
  assign_rows(1200, holders, {.may_move_rows = true});
  EXPECT_THAT(holders[2].rows, ElementsAre(RowRange{400, 800}));
}

TEST(RowAssignmentTest, BalancesOverlappingReplicas) {
  std::vector<RowHolder> holders{{1, RangeSet({0, 600})}, {1, kAllRows}, {1, RangeSet({600, 1200})}};
  EXPECT_TRUE(assign_rows(1200, holders, {}).empty());
  EXPECT_NEAR(holders[0].rows.front().size(), 400, 1);
  EXPECT_NEAR(holders[2].rows.front().size(), 400, 1);
}

TEST(RowAssignmentTest, ReturnsRowsThatNoHolderCanRead) {
  std::vector<RowHolder> holders{{1, RangeSet({0, 500}), {{0, 1200}}}};
  EXPECT_EQ(assign_rows(1200, holders, {}), RangeSet({500, 1200}));
  EXPECT_EQ(assign_rows(1200, {}, {}), kAllRows);
}

}  // namespace
}  // namespace exactsplit
