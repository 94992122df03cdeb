// Shows that the simulator detects the removal of the membership's checks that only save time. The definitions below
// take the place of the library's at link time.

#include <gtest/gtest.h>

#include <ranges>

#include "protocol/membership/speed_comparison.h"
#include "simulation/guessed_job.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {

namespace production {
#include "protocol/membership/speed_comparison.cc"
}  // namespace production

namespace {

enum class Check { kNone, kSlowness, kTolerance };
Check disabled_check = Check::kNone;

class MembershipMutationTest : public testing::Test {
 protected:
  void TearDown() override { disabled_check = Check::kNone; }
};

TEST_F(MembershipMutationTest, FindsLostTimeWithoutSlownessCheck) {
  disabled_check = Check::kSlowness;
  SimulatedCluster cluster(create_guessed_job_options());
  cluster.workers[6]->slowdown = 10;
  EXPECT_FALSE(cluster.run_until_outcome(50));  // It takes 35 s with the check.
}

TEST_F(MembershipMutationTest, FindsNeedlessEpochsWithoutTolerance) {
  disabled_check = Check::kTolerance;
  SimulatedCluster cluster(create_guessed_job_options());
  vary_speeds(cluster);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.store.plans.size() > 1; }, 30));
}

}  // namespace

double compute_min_speed(std::vector<double> speeds) {
  return production::exactsplit::compute_min_speed(std::move(speeds)) * (disabled_check == Check::kTolerance ? 2 : 1);
}

bool is_slow(const wire::Speed& speed, double min_speed, const Timeouts& timeouts) {
  return disabled_check != Check::kSlowness && production::exactsplit::is_slow(speed, min_speed, timeouts);
}

bool has_slow_disk(const wire::Speed& speed, double min_disk_share) {
  return production::exactsplit::has_slow_disk(speed, min_disk_share);
}

}  // namespace exactsplit
