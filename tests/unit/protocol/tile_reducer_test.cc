#include "protocol/reduction/tile_reducer.h"

#include <gmock/gmock.h>

#include "unit/protocol/equal_plan.h"

namespace exactsplit {
namespace {

// Slot 0 owns the only tile, and has computed its own partial sum.
class TileReducerTest : public testing::Test {
 protected:
  TileReducerTest() { reducer_.handle_result(TileComputed{0, {{0, 100}}, {"slot 0"}}); }

  void deliver_partial(Slot slot, RowRange rows) {
    wire::Message message;
    message.mutable_partial()->set_partial_id(rows.begin);
    *message.mutable_partial()->mutable_rows() = encode_range_set(RangeSet(rows));
    reducer_.handle_message(slot, message, fmt::format("slot {}", slot));
  }

  ActionQueue actions_;
  PeerLinks links_{create_plan_of_three_equal_shards(), 0, {}, 0, nullptr, actions_};
  JobHistory history_;
  EpochContext context_{links_, history_, actions_, {.shards = {{0, 100}}, .max_shard_rows = 100}};
  TileReducer reducer_{{1, 0}, {.tiles = {TileLayout()}}, {}, context_};
};

TEST_F(TileReducerTest, DoesNotScoreWhenOneShardArrivesTwiceAndAnEqualOneIsDropped) {
  deliver_partial(1, {100, 200});
  deliver_partial(1, {100, 200});
  EXPECT_FALSE(std::holds_alternative<FinalizeTile>(actions_.back()));
  deliver_partial(2, {200, 300});
  EXPECT_THAT(std::get<FinalizeTile>(actions_.back()).partials, testing::ElementsAre("slot 0", "slot 1", "slot 2"));
}

TEST_F(TileReducerTest, RefusesToScoreASumThatCoversOtherRows) {
  deliver_partial(1, {100, 200});
  deliver_partial(2, {201, 301});
  EXPECT_FALSE(std::holds_alternative<FinalizeTile>(actions_.back()));
  EXPECT_THROW(deliver_partial(2, {200, 201}), Error);
}

TEST_F(TileReducerTest, RefusesToMergeRowsThatBothVictimAndThiefCounted) {
  deliver_partial(1, {100, 250});
  EXPECT_THROW(deliver_partial(2, {200, 300}), Error);
}

TEST(PlanTest, RejectsRowsThatOverlapAlthoughTheirTotalIsRight) {
  wire::Plan content = create_plan_of_three_equal_shards()->get_content();
  *content.mutable_slots(2)->mutable_rows() = content.slots(1).rows();
  EXPECT_THROW(Plan(content.SerializeAsString()), Error);
}

}  // namespace
}  // namespace exactsplit
