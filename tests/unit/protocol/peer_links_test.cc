#include "protocol/membership/peer_links.h"

#include <gtest/gtest.h>

#include "unit/protocol/equal_plan.h"

namespace exactsplit {
namespace {

TEST(PeerLinksTest, ActivityCountGrowsOnIdleMemberOnlyWhilePeerCompletesTasks) {
  const PlanPointer plan = create_plan_of_three_equal_shards();
  ActionQueue actions;
  PeerLinks idle_member(plan, 0, {}, 0, nullptr, actions);
  PeerLinks busy_member(plan, 1, {}, 0, nullptr, actions);
  const auto deliver_heartbeat = [&](PeerLinks& sender, PeerLinks& receiver) {
    sender.send_heartbeats(0, {}, 0);
    receiver.record_message(plan->get_identity(sender.get_slot()).incarnation,
                            std::get<SendMessage>(actions.back()).message, 0);
  };
  for (uint64_t round = 1; round <= 4; ++round) {
    if (round <= 2) busy_member.record_activity();
    deliver_heartbeat(busy_member, idle_member);
    deliver_heartbeat(idle_member, busy_member);
    EXPECT_EQ(idle_member.get_activity_count(), std::min<uint64_t>(round, 2));
  }
}

}  // namespace
}  // namespace exactsplit
