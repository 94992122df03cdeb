#include "protocol/membership/worker_poll.h"

#include <gmock/gmock.h>

namespace exactsplit {
namespace {

TEST(WorkerPollTest, CancelsForSilentWorkerWhetherOrNotPlanFollows) {
  const auto list_cancelled_workers = [](bool is_plan_proposed) {
    ActionQueue actions;
    WorkerPoll poll({}, {PollGroup{{1, "a:1", "a:2"}, {2, "b:1", "b:2"}}}, {}, 0, actions);
    poll.record_reply(1, {}, 0);
    poll.send_cancellations(is_plan_proposed);
    std::vector<Incarnation> workers;
    for (const Action& action : actions) {
      const auto& send = std::get<SendMessage>(action);
      if (send.message.has_poll_cancellation()) workers.push_back(send.peer.incarnation);
    }
    return workers;
  };
  EXPECT_THAT(list_cancelled_workers(true), testing::ElementsAre(2));
  EXPECT_THAT(list_cancelled_workers(false), testing::UnorderedElementsAre(1, 2));
}

}  // namespace
}  // namespace exactsplit
