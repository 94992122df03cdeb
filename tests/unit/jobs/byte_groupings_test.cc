#include "jobs/checks/byte_groupings.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <string>
#include <vector>

namespace exactsplit {
namespace {

constexpr size_t kCounterCount = 4;
constexpr size_t kRowCount = 3000;

// The counters must not depend on how a file stores the cells, or a check would find the file's row order.
TEST(ByteCounterTest, CountsIntegersEquallyAsNumbersAndAsTextsOfAnyDictionary) {
  std::mt19937_64 random(1);
  std::vector<double> values(50);
  std::ranges::generate(values, [&] { return static_cast<double>(random() % 2'000'000); });
  std::vector<std::string> texts(values.size());
  std::ranges::transform(values, texts.begin(), [](double value) { return fmt::format(" {:09.0f}", value); });
  std::vector<uint32_t> indices;
  std::vector<double> numbers;
  std::vector<std::string_view> row_texts;
  std::vector<uint16_t> counter_indices;
  for (size_t row = 0; row < kRowCount; ++row) {
    indices.push_back(random() % values.size());
    numbers.push_back(values[indices.back()]);
    row_texts.emplace_back(texts[indices.back()]);
    counter_indices.push_back(random() % 3 == 0 ? kCounterCount : random() % kCounterCount);
  }
  const ByteGroupings groupings(kCounterCount, {0, 8});
  const auto count_cells = [&](const auto& append_cells) {
    ByteCounter counter(groupings, /*is_declared_text=*/false);
    CellTally tally(counter, {.code_count = kCounterCount, .max_number_count = 40});
    tally.set_rows(counter_indices);
    append_cells(tally);
    tally.flush_counts();
    const std::vector<uint64_t> counters = counter.take_counters();
    return std::vector(counters.begin(), counters.end());
  };
  const auto expected = count_cells([&](ColumnSink& sink) { sink.append_numbers(std::span<const double>(numbers)); });
  EXPECT_GT(std::reduce(expected.begin(), expected.end()), 3 * kRowCount);

  const std::vector<std::string_view> dictionary(texts.begin(), texts.end());
  EXPECT_EQ(expected, count_cells([&](ColumnSink& sink) {
              for (const size_t offset : {size_t{0}, kRowCount / 2}) {
                sink.set_dictionary(dictionary, '.');
                sink.append_indices(std::span(indices).subspan(offset, kRowCount / 2));
              }
            }));
  std::iota(indices.begin(), indices.end(), 0);
  EXPECT_EQ(expected, count_cells([&](ColumnSink& sink) {
              sink.set_dictionary(row_texts, '.');
              sink.append_indices(indices);
            }));
}

TEST(ByteGroupingsTest, BoundsCountersOfOneTaskForAnyStrataAndClasses) {
  for (const size_t counter_count : {4, 6, 16, 128, 1000, 256 * 128}) {
    const uint32_t position_count = ByteGroupings::get_max_position_count(counter_count);
    EXPECT_GE(position_count, 1U) << counter_count;
    EXPECT_LE(ByteGroupings(counter_count, {0, position_count}).get_size(), size_t{1} << 19) << counter_count;
  }
}

}  // namespace
}  // namespace exactsplit
