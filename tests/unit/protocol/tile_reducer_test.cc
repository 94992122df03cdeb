#include "protocol/reduction/tile_reducer.h"

#include <gmock/gmock.h>

#include "unit/protocol/equal_plan.h"

namespace exactsplit {
namespace {

// Slot 0 owns the only tile, and has computed its own partial sum.
class TileReducerTest : public testing::Test {
 protected:
  TileReducerTest() { reducer_.handle_computed(0, {"slot 0"}, 0); }

  void deliver_partial(Slot slot) {
    wire::Partial partial;
    partial.set_has_rows(true);
    *partial.mutable_slots() = encode_range_set(RangeSet({slot, slot + 1}));
    reducer_.handle_partial(partial, fmt::format("slot {}", slot));
  }

  ActionQueue actions_;
  PeerLinks links_{create_plan_of_three_equal_shards(), 0, {}, 0, nullptr, actions_};
  LoadMeter load_meter_{1};
  TileReducer reducer_{{1, 0}, {.tiles = {TileLayout()}}, {}, links_, load_meter_, actions_};
};

TEST_F(TileReducerTest, DoesNotScoreWhenOneShardArrivesTwiceAndAnEqualOneIsDropped) {
  deliver_partial(1);
  deliver_partial(1);
  EXPECT_FALSE(std::holds_alternative<FinalizeTile>(actions_.back()));
  deliver_partial(2);
  EXPECT_THAT(std::get<FinalizeTile>(actions_.back()).partials, testing::ElementsAre("slot 0", "slot 1", "slot 2"));
}

TEST_F(TileReducerTest, RefusesToScoreASumThatCoversOtherSlots) {
  deliver_partial(1);
  EXPECT_THROW(deliver_partial(7), Error);
}

TEST(PlanTest, RejectsRowsThatOverlapAlthoughTheirTotalIsRight) {
  wire::Plan content = create_plan_of_three_equal_shards()->get_content();
  *content.mutable_slots(2)->mutable_rows() = content.slots(1).rows();
  EXPECT_THROW(Plan(content.SerializeAsString()), Error);
}

}  // namespace
}  // namespace exactsplit
