#include "protocol/membership/plan_builder.h"

#include <gtest/gtest.h>

#include "equal_plan.h"

namespace exactsplit {
namespace {

TEST(PlanBuilderTest, RequeuedPlanRaisesExpectedStateBytesToDeniedSizeAndByAtLeastAQuarter) {
  PlanPointer plan = create_plan_of_three_equal_shards();
  for (const auto& [denied_bytes, expected_bytes] : {std::pair{400, 400}, {300, 400}, {401, 500}, {900, 900}}) {
    plan = build_requeued_plan(*plan, plan->get_identity(0), denied_bytes);
    EXPECT_EQ(plan->get_content().job().expected_state_bytes(), expected_bytes);
  }
}

}  // namespace
}  // namespace exactsplit
