#include "protocol/membership/epoch_pricing.h"

#include <gtest/gtest.h>

namespace exactsplit {
namespace {

TEST(EpochPricingTest, AddsWorkersOnceTheEndOfTheLastStepDragsOn) {
  constexpr EpochPricing::Change kJoin{.saved_fraction = 0.25, .waiting_time = 100};
  EpochPricing pricing;
  pricing.begin_step({.progress_begin = 0.5, .progress_end = 1}, 0, 0);
  pricing.record_progress(1, 10);
  EXPECT_FALSE(pricing.is_worthwhile(kJoin, {}, 3));
  pricing.record_progress(1, 20);
  EXPECT_TRUE(pricing.is_worthwhile(kJoin, {}, 3));
}

}  // namespace
}  // namespace exactsplit
