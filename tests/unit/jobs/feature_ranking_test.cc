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

}  // namespace
}  // namespace exactsplit
