#include "render/rule_text.h"

#include <gmock/gmock.h>

#include <cmath>

namespace exactsplit {
namespace {

TEST(RuleTextTest, QuotesNameOnlyWhenItHasSpecialCharacters) {
  EXPECT_EQ(format_name("risk_score"), "risk_score");
  EXPECT_EQ(format_name("Énergie \"net\""), "“Énergie \"net\"”");
  EXPECT_EQ(format_name("a\\b \U0001FAE8\u200d\U0001F4BB"), "\"a\\b \U0001FAE8\u200d\U0001F4BB\"");
}

TEST(RuleTextTest, EscapesControlAndFormatCharacters) {
  EXPECT_EQ(format_name("\x1b[2J\n\x7f\u009b\u200f"), R"("\x1b[2J\n\x7f\x9b\u200f")");
}

TEST(RuleTextTest, NamesMissingValuesOnlyOnTheirSide) {
  const PolicySplit split{{.feature = "x", .threshold = 1e-7, .missing_goes_left = true}};
  EXPECT_EQ(describe_branch(split, true), "x <= 1e-7 or missing");
  EXPECT_EQ(describe_branch(split, false), "x > 1e-7");
}

TEST(RuleTextTest, JoinsConditionsFromRootWithoutImpliedOnes) {
  Policy policy{.nodes = {{.id = 1, .split = PolicySplit{{.feature = "x", .threshold = HUGE_VAL}}},
                          {.id = 2, .split = PolicySplit{{.feature = "channel", .category = "web"}}},
                          {.id = 5, .split = PolicySplit{{.feature = "x", .threshold = 3}}},
                          {.id = 10}}};
  EXPECT_EQ(describe_rule(policy, policy.nodes[0]), "all rows");
  EXPECT_EQ(describe_rule(policy, policy.nodes[3]), R"((channel != "web" or missing) and x <= 3)");
  policy.nodes[2].split->missing_goes_left = true;
  EXPECT_EQ(describe_rule(policy, policy.nodes[3]),
            R"(x is not missing and (channel != "web" or missing) and (x <= 3 or missing))");
}

TEST(RuleTextTest, DescribesEachKindOfSelection) {
  const CutoffSettings settings{.score = "score", .select = Selection::kAtOrBelow};
  EXPECT_EQ(describe_selection(settings, {.status = CutoffStatus::kSelected, .threshold = 2}), "score <= 2");
  EXPECT_EQ(describe_selection(settings, {.status = CutoffStatus::kSelected}), "score is not missing");
  EXPECT_EQ(describe_selection(settings, {.status = CutoffStatus::kInfeasible}), "no rows (infeasible)");
}

}  // namespace
}  // namespace exactsplit
