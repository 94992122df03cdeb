#include "protocol/core/decision_log.h"

#include <gtest/gtest.h>

#include "protocol/core/job_history.h"

namespace exactsplit {
namespace {

// Each character of `text` is one decision.
DecisionLog create_log(std::string_view text) {
  DecisionLog log;
  for (const char decision : text) log.append_decision(Bytes(1, decision));
  return log;
}

TEST(DecisionLogTest, ReplacesTheDecisionsAfterTheCommonPrefix) {
  const DecisionLog sender = create_log("abXd");
  const DecisionLog receiver = create_log("abcd");
  const wire::Decisions difference = sender.encode_difference(receiver.get_checksums());
  EXPECT_EQ(difference.values_size(), 2);
  EXPECT_EQ(receiver.apply_difference(difference).value().get_checksums(), sender.get_checksums());
  EXPECT_FALSE(create_log("aZcd").apply_difference(difference));
  EXPECT_FALSE(create_log("a").apply_difference(difference));
}

TEST(DecisionLogTest, RejectsADecisionOfAnotherStep) {
  const StepLayout layout{.phase = "freeze", .tiles = {{}, {}}};
  const ResultEntries entries{{3, "value"}};
  DecisionLog log = create_log("a");
  log.append_entries(layout, entries);
  EXPECT_EQ(log.decode_entries(1, layout), entries);
  EXPECT_THROW(std::ignore = log.decode_entries(1, {.phase = "level 0", .tiles = layout.tiles}), Error);
  EXPECT_THROW(std::ignore = log.decode_entries(1, {.phase = "freeze", .tiles = {{}}}), Error);
  DecisionLog mixed_log = create_log("b");
  mixed_log.append_decision(log.get_decision(1));
  EXPECT_THROW(std::ignore = mixed_log.decode_entries(1, layout), Error);
}

TEST(JobHistoryTest, KeepsFinishedTilesOnlyWithTheSameDecisions) {
  JobHistory history;
  history.set_decisions(create_log("ab"));
  history.add_own_result({}, 0, {{{1, "value"}}});
  history.set_decisions(create_log("ab"));
  history.adopt_longer_history(create_log("XY"));
  EXPECT_EQ(history.get_finished_tiles().size(), 1);
  history.set_decisions(create_log("aX"));
  EXPECT_TRUE(history.get_finished_tiles().empty());
  EXPECT_TRUE(history.get_entries().empty());
}

}  // namespace
}  // namespace exactsplit
