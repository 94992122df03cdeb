#include <gmock/gmock.h>

#include <algorithm>

#include "protocol/participant.h"

namespace exactsplit {
namespace {

TEST(PollResponderTest, ReleasesCancelledAdmissionOnlyAfterPendingReply) {
  Participant participant({.job_id = "job", .identity = {1, "a:1", "a:2"}});
  const auto count_releases = [&] {
    return std::ranges::count_if(participant.take_actions(),
                                 [](const auto& action) { return std::holds_alternative<ReleaseAdmission>(action); });
  };
  const auto send_cancellation = [&] {
    ReceivedMessage cancellation{.sender = {3, "c:1", "c:2"}};
    cancellation.message.mutable_poll_cancellation();
    participant.handle_message(std::move(cancellation));
  };
  ReceivedMessage poll{.sender = {2, "b:1", "b:2"}};
  poll.message.mutable_poll();
  participant.handle_message(std::move(poll));
  send_cancellation();
  EXPECT_EQ(count_releases(), 0);
  participant.handle_admission(Admission{});
  EXPECT_EQ(count_releases(), 1);
  send_cancellation();
  EXPECT_EQ(count_releases(), 1);
}

}  // namespace
}  // namespace exactsplit
