#include "scoring/feature_bounds.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "unit/error_matcher.h"

namespace exactsplit {
namespace {

using testing::Optional;
using testing::UnorderedElementsAre;

TEST(FeatureBoundsTest, KeepsFeaturesThatMayTieWithGreatestLowerBound) {
  FeatureBounds bounds(8);
  bounds.add_feature(0, {0, 0});
  EXPECT_THAT(bounds.list_features(), Optional(testing::IsEmpty()));
  bounds.add_feature(1, {1, 4});
  bounds.add_feature(2, {2, 5});
  bounds.add_feature(3, {5, 6});
  EXPECT_THAT(bounds.list_features(), Optional(UnorderedElementsAre(2, 3)));
}

TEST(FeatureBoundsTest, ReportsOverflowUntilLowerBoundExcludesDroppedFeatures) {
  FeatureBounds bounds(2);
  for (const uint32_t index : {1, 2, 3}) bounds.add_feature(index, {0, 1.0 * index});
  EXPECT_EQ(bounds.list_features(), std::nullopt);
  bounds.raise_lower_bound(2.5);
  EXPECT_THAT(bounds.list_features(), Optional(UnorderedElementsAre(3)));
}

TEST(FeatureBoundsTest, EncodesSameBytesForAnyMergeTreeWithRepetitions) {
  constexpr size_t kCapacity = 5;
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    FeatureBounds expected(kCapacity);
    std::vector<Bytes> parts;
    for (uint32_t index = 0; index < 20; ++index) {
      const auto lower = static_cast<double>(random() % 10);
      const GainBounds bounds{lower, lower + static_cast<double>(random() % 5)};
      expected.add_feature(index, bounds);
      FeatureBounds part(kCapacity);
      part.add_feature(index, bounds);
      parts.insert(parts.end(), 1 + random() % 2, part.encode_bounds());
    }
    for (; parts.size() > 1; parts.pop_back()) {
      std::ranges::shuffle(parts, random);
      FeatureBounds merged(kCapacity);
      merged.add_encoded_bounds(parts.front());
      merged.add_encoded_bounds(parts.back());
      parts.front() = merged.encode_bounds();
    }
    ASSERT_EQ(parts.front(), expected.encode_bounds()) << "trial=" << trial;
  }
}

TEST(FeatureBoundsTest, RejectsTruncatedBytes) {
  EXPECT_THAT([] { FeatureBounds(2).add_encoded_bounds(Bytes(19, '\0')); },
              throws_error(ErrorKind::kInternal, "cannot decode"));
}

}  // namespace
}  // namespace exactsplit
