#include "jobs/train/feature_ranking.h"

#include <gmock/gmock.h>

namespace exactsplit {
namespace {

using testing::ElementsAre;

// Features 0 to 96 have evenly spaced gains of noise, with the median 100. Features 97 to 99 have effects.
std::vector<uint32_t> select_root_candidates(float noise_step) {
  FeatureRanking ranking(100);
  for (int index = 0; index < 97; ++index) {
    ranking.set_gain(0, index, 100 + noise_step * static_cast<float>(std::min(index, 75) - 50));
  }
  ranking.set_gain(0, 97, 160);
  ranking.set_gain(0, 98, 210);
  ranking.set_gain(0, 99, 1000);
  const Tree tree({ClassCounts{1, 1, 1, 1}});
  return ranking.select_candidates(tree, tree.list_roots(), 5);
}

TEST(FeatureRankingTest, SelectsWeakFeatureIfNoiseHasSmallSpread) {
  EXPECT_THAT(select_root_candidates(0.5), ElementsAre(97, 98, 99));
}

TEST(FeatureRankingTest, RequiresAtMostTwiceTheMedianIfNoiseHasLargeSpread) {
  EXPECT_THAT(select_root_candidates(2), ElementsAre(98, 99));
}

// Of 1,000 features, the first `count` have effects, in descending order, and the others have descending noise.
std::vector<uint32_t> select_balanced_candidates(uint32_t count, const std::vector<uint32_t>& first_holders) {
  FeatureRanking ranking(1000);
  std::vector<uint32_t> holders = first_holders;
  for (uint32_t index = 0; index < 1000; ++index) {
    ranking.set_gain(0, index, (index < count ? 100'000 : 10'000) - static_cast<float>(index));
    if (index >= holders.size()) holders.push_back(index % 10);
  }
  const Tree tree({ClassCounts{1, 1, 1, 1}});
  return ranking.select_candidates(tree, tree.list_roots(), 5, holders);
}

TEST(FeatureRankingTest, ReplacesLastCandidatesOfBusiestHolderByFeaturesOfOthers) {
  EXPECT_THAT(select_balanced_candidates(10, {0, 0, 1, 2, 3, 0, 0, 0, 4, 5, 0, 6, 7}),
              ElementsAre(0, 1, 2, 3, 4, 5, 8, 9, 11));
}

TEST(FeatureRankingTest, KeepsBetterHalfOfCandidatesOnOneHolder) {
  EXPECT_THAT(select_balanced_candidates(10, std::vector<uint32_t>(12, 0)), ElementsAre(0, 1, 2, 3, 4));
}

TEST(FeatureRankingTest, AddsNoCandidateThatLengthensStep) {
  EXPECT_THAT(select_balanced_candidates(10, {}), ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9));
}

}  // namespace
}  // namespace exactsplit
