#include "shard/bin_sorter.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <random>

namespace exactsplit {
namespace {

std::vector<uint8_t> create_keys(std::mt19937& random) {
  std::vector<uint8_t> keys(1 + random() % (random() % 4 == 0 ? 200 : 100'000));
  const uint32_t key_count = std::array{1, 2, 8, 16, 256}[random() % 5];
  for (uint8_t& key : keys) key = std::min(random() % key_count, random() % key_count) * 37;
  if (random() % 4 == 0) std::ranges::sort(keys, std::greater());
  return keys;
}

std::vector<uint32_t> sort_rows(std::span<const uint8_t> keys) {
  std::vector<uint32_t> rows(keys.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::stable_sort(rows, {}, [=](uint32_t row) { return keys[row]; });
  return rows;
}

TEST(RowOrderTest, SortsStablyAndLocatesAnyRows) {
  for (int seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    const std::vector<uint8_t> keys = create_keys(random);
    const RowOrder order(keys);
    std::vector<uint32_t> rows(keys.size());
    gather_values(&order, keys.size(), std::identity(), rows.data());
    ASSERT_EQ(rows, sort_rows(keys)) << seed;

    const uint64_t begin = random() % keys.size();
    const Range part{begin, begin + 1 + random() % (keys.size() - begin)};
    const RangeSet positions = order.find_positions(part);
    std::vector<uint32_t> part_rows;
    for (const Range range : positions.get_ranges()) {
      for (size_t position = range.begin; position < range.end; ++position) part_rows.push_back(rows[position] - begin);
    }
    ASSERT_EQ(part_rows, sort_rows(std::span(keys).subspan(begin, part.size()))) << seed;
  }
}

void check_sorter(int seed) {
  std::mt19937 random(seed);
  const std::vector<uint8_t> keys = create_keys(random);
  std::vector<uint16_t> bins(keys.size());
  std::ranges::generate(bins, std::ref(random));

  const size_t first_position = random() % 200;
  const uint32_t percentage = std::array{0, 2, 40, 90, 100}[random() % 5];
  std::vector<uint64_t> mask((first_position + keys.size() + 63) / 64);
  std::vector<uint16_t> expected;
  for (size_t position = first_position; const uint32_t row : sort_rows(keys)) {
    if (random() % 100 < percentage) {
      mask[position / 64] |= uint64_t{1} << position % 64;
      expected.push_back(bins[row]);
    }
    ++position;
  }
  const RowSelection selection(mask, first_position + keys.size());
  const RowOrder order(keys);
  const SortPlan plan(order, percentage < 100 ? &selection : nullptr, first_position);
  std::vector<uint16_t> scratch(BinSorter::get_scratch_size(plan));
  BinSorter sorter(plan, scratch);
  for (size_t row = 0; row < keys.size();) {
    const size_t count = std::min<size_t>(1 + random() % (random() % 2 == 0 ? 100 : 4096), keys.size() - row);
    const std::span<const uint16_t> batch = std::span(bins).subspan(row, count);
    std::vector<uint16_t> buffer(count + RowSelection::kPaddingCount);
    sorter.add_bins(plan.row_selection ? plan.row_selection->select_values(row, batch, buffer.data()) : batch);
    row += count;
  }
  std::vector<uint16_t> sorted_bins;
  sorter.pass_bins(1000, [&](std::span<const uint16_t> part) {
    EXPECT_LE(part.size(), 1000);
    sorted_bins.insert(sorted_bins.end(), part.begin(), part.end());
  });
  EXPECT_TRUE(sorted_bins == expected) << seed;
}

TEST(BinSorterTest, CollectsSelectedBinsFromAnyBatchesOnEveryTarget) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (int seed = 0; seed < 40; ++seed) check_sorter(seed);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace exactsplit
