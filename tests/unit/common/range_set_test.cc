#include "common/range_set.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace exactsplit {
namespace {

RangeSet create_set(uint64_t mask) {
  RangeSet set;
  for (uint64_t index = 0; index < 64; ++index) {
    if (const uint64_t bit = index * 37 % 64; (mask >> bit & 1) != 0) set.insert(bit);
  }
  return set;
}

TEST(RangeSetTest, MatchesBitMaskOperations) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const uint64_t left = random() | random() << 1;
    const uint64_t right = random();
    RangeSet set = create_set(left);
    EXPECT_EQ(set.size(), std::popcount(left));
    EXPECT_EQ(set.contains(right % 64), (left >> right % 64 & 1) != 0);
    EXPECT_EQ(set.compute_intersection(create_set(right)), create_set(left & right));
    EXPECT_EQ(set.compute_difference(create_set(right)), create_set(left & ~right));
    set.insert(create_set(right));
    EXPECT_EQ(set, create_set(left | right));
  }
}

TEST(RangeSetTest, PrintsCoalescedInclusiveRanges) { EXPECT_EQ(create_set(0b10011111).to_string(), "[0-4, 7]"); }

}  // namespace
}  // namespace exactsplit
