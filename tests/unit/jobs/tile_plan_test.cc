#include "jobs/train/tile_plan.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "counting/count_statistic.h"

namespace exactsplit {
namespace {

class TilePlanTest : public testing::Test {
 protected:
  static ManifestColumn create_column() {
    std::vector<double> edges(4095);
    std::iota(edges.begin(), edges.end(), 1);
    return create_numeric_column("x", edges);
  }

  [[nodiscard]] std::vector<HistogramTile> plan_level(size_t column_count, uint64_t node_set_count) const {
    return plan_tiles(input_, std::vector(column_count, &column_),
                      std::vector(node_set_count, NodeSetSize{2, input_.input_row_count / node_set_count}));
  }

  ManifestColumn column_ = create_column();
  TilePlanInput input_{.input_row_count = 7'000'000, .statistic = create_count_statistic(16)};
};

TEST_F(TilePlanTest, SpreadsTheNodesOfOneColumnOverOwnersUnlessTheyAreFixed) {
  input_.cluster.worker_count = 600;
  const auto list_groups = [this] {
    std::vector<uint32_t> groups;
    for (const HistogramTile& tile : plan_level(/*column_count=*/1, /*node_set_count=*/32))
      groups.push_back(tile.layout.group_index);
    return groups;
  };
  EXPECT_THAT(list_groups(), testing::Each(0));
  input_.has_fixed_owners = false;
  EXPECT_THAT(list_groups(), testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
}

TEST_F(TilePlanTest, CountsFewColumnsByRowsUnlessTheirOwnersAreFixed) {
  input_.cluster = {.worker_count = 44, .row_group_width = 22};
  input_.find_column_group = [](const ManifestColumn&) { return 7; };
  const auto find_column_group = [this](size_t column_count) {
    return plan_level(column_count, /*node_set_count=*/1).front().layout.column_group;
  };
  EXPECT_EQ(find_column_group(2), 7);
  input_.has_fixed_owners = false;
  EXPECT_EQ(find_column_group(2), std::nullopt);
  EXPECT_EQ(find_column_group(23), 7);
}

TEST_F(TilePlanTest, GivesCandidateTheOwnerOfItsPassTileInLargeRowGroups) {
  input_.cluster = {.worker_count = 44, .row_group_width = 22};
  input_.input_row_count = 350'000'000;
  const std::vector<ManifestColumn> features(40, column_);
  input_.find_feature_index = [&](const ManifestColumn& column) { return &column - features.data(); };
  input_.find_column_group = [&](const ManifestColumn& column) { return input_.find_feature_index(column) / 8; };
  const auto find_group_key = [&](const std::vector<const ManifestColumn*>& columns, size_t column_index) {
    const std::vector<HistogramTile> tiles =
        plan_tiles(input_, columns, std::vector{NodeSetSize{2, input_.input_row_count}});
    return std::ranges::find(tiles, Range{column_index, column_index + 1}, &HistogramTile::columns)
        ->layout.get_group_key();
  };
  std::vector<const ManifestColumn*> all_columns(features.size());
  std::ranges::transform(features, all_columns.begin(), [](const ManifestColumn& column) { return &column; });
  EXPECT_EQ(find_group_key({&features[3], &features[29]}, 1), find_group_key(all_columns, 29));
  EXPECT_NE(find_group_key(all_columns, 28), find_group_key(all_columns, 29));
}

TEST_F(TilePlanTest, PredictsHoldersThatTakeTurnsOrHaveRuns) {
  const auto list_holders = [this] {
    input_.find_column_group = [index = 0](const ManifestColumn&) mutable { return 10 + index++ / 2 * 3; };
    return predict_holders(input_, std::vector<const ManifestColumn*>(9, &column_));
  };
  EXPECT_THAT(list_holders(), testing::IsEmpty());
  input_.cluster.row_group_width = 3;
  EXPECT_THAT(list_holders(), testing::ElementsAre(0, 0, 1, 1, 2, 2, 0, 0, 1));
  input_.has_adjacent_groups = true;
  EXPECT_THAT(list_holders(), testing::ElementsAre(0, 0, 0, 0, 1, 1, 1, 1, 2));
}

TEST_F(TilePlanTest, CoversEachHistogramOnceWithStableGroupsAndBoundedPartials) {
  constexpr size_t kColumnCount = 50;
  for (const uint64_t node_set_count : {1, 16, 4096}) {
    std::vector<int> tile_counts(kColumnCount * node_set_count);
    for (const HistogramTile& tile : plan_level(kColumnCount, node_set_count)) {
      EXPECT_LE(tile.layout.partial_bytes, input_.cluster.credit_bytes / (tile.columns.size() == 1 ? 16 : 32));
      for (uint64_t column = tile.columns.begin; column < tile.columns.end; ++column) {
        EXPECT_EQ(tile.layout.group_index, column / 4);
        for (uint64_t set = tile.node_sets.begin; set < tile.node_sets.end; ++set) {
          ++tile_counts[column * node_set_count + set];
        }
      }
    }
    EXPECT_THAT(tile_counts, testing::Each(1));
  }
}

TEST_F(TilePlanTest, ReadsEachColumnOnceWhenBinsExceedCache) {
  input_.cluster.credit_bytes = 8 << 20;
  EXPECT_EQ(plan_level(1000, 16).size(), 1000U);
}

TEST_F(TilePlanTest, SpreadsFirstColumnsOverLaterPassWhenBinsExceedCache) {
  input_.cluster.worker_count = 2;
  input_.find_column_group = [index = 0](const ManifestColumn&) mutable { return index++ % 800 / 8; };
  for (const uint32_t width : {1, 2}) {
    input_.cluster.row_group_width = width;
    for (const bool keeps_column_order : {false, true}) {
      input_.keeps_column_order = keeps_column_order;
      const std::vector<HistogramTile> tiles = plan_level(800, 1);
      const double count = std::ranges::count_if(std::span(tiles).first(tiles.size() / 4),
                                                 [](const HistogramTile& tile) { return tile.columns.begin < 400; });
      EXPECT_NEAR(count / (tiles.size() / 4.0), keeps_column_order ? 1 : 0.5, 0.1) << width;
    }
  }
}

TEST_F(TilePlanTest, ReadsEachColumnOnceWithManyClasses) {
  input_ = {.input_row_count = 4'000'000, .statistic = create_count_statistic(128)};
  input_.cluster.credit_bytes = 200 << 20;
  EXPECT_EQ(plan_level(100, 16).size(), 100U);
}

TEST_F(TilePlanTest, UsesOneTileWhenShardStateExceedsCache) {
  input_.input_row_count = 5'000'000'000;
  EXPECT_EQ(plan_level(3, 4).size(), 1U);
}

}  // namespace
}  // namespace exactsplit
