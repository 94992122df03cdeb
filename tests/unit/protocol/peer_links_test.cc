#include "protocol/membership/peer_links.h"

#include <gtest/gtest.h>

#include "unit/protocol/equal_plan.h"

namespace exactsplit {
namespace {

// Returns a heartbeat that announces one message.
wire::Message create_announcement(const Plan& plan) {
  wire::Message message;
  message.set_epoch(plan.get_epoch());
  message.mutable_heartbeat()->set_last_sequence_number(1);
  return message;
}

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

TEST(PeerLinksTest, DoesNotCallAPeerSlowWhileItOwesALargeMessage) {
  const PlanPointer plan = create_plan_of_three_equal_shards();
  ActionQueue actions;
  PeerLinks receiver(plan, 0, {}, 0, nullptr, actions);
  wire::Message message = create_announcement(*plan);
  for (int index = 0; index <= 6; ++index)
    receiver.record_message(plan->get_identity(1).incarnation, message, index * 0.5);
  EXPECT_EQ(receiver.list_slow_peers(3, 0), std::vector{plan->get_identity(1).incarnation});
  receiver.set_large_message_senders({1});
  EXPECT_TRUE(receiver.list_slow_peers(3, 0).empty());
}

TEST(PeerLinksTest, DoesNotBlameItselfOrAPeerForCongestion) {
  const PlanPointer plan = create_plan_of_three_equal_shards();
  ActionQueue actions;
  PeerLinks receiver(plan, 0, {}, 0, nullptr, actions);
  wire::Message message = create_announcement(*plan);
  Seconds now = 0;
  const auto deliver_heartbeats = [&](Seconds end_time) {
    while (now < end_time) {
      now += 0.5;
      for (const Slot peer : {1, 2}) receiver.record_message(plan->get_identity(peer).incarnation, message, now);
    }
  };
  deliver_heartbeats(4);
  EXPECT_TRUE(receiver.is_receiving_slowly());
  message.mutable_heartbeat()->set_has_delayed_links(true);
  deliver_heartbeats(5);
  EXPECT_FALSE(receiver.is_receiving_slowly());

  // The congestion ends, and only the message of slot 1 is still outstanding.
  wire::Message delayed_message;
  delayed_message.set_epoch(plan->get_epoch());
  delayed_message.set_sequence_number(1);
  receiver.record_message(plan->get_identity(2).incarnation, delayed_message, now);
  message.mutable_heartbeat()->set_has_delayed_links(false);
  deliver_heartbeats(10);
  EXPECT_TRUE(receiver.list_slow_peers(now).empty());
  deliver_heartbeats(15);
  EXPECT_EQ(receiver.list_slow_peers(now), std::vector{plan->get_identity(1).incarnation});
}

}  // namespace
}  // namespace exactsplit
