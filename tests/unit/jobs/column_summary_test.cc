#include "jobs/checks/column_summary.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <string>
#include <vector>

namespace exactsplit {
namespace {

constexpr RowCodeLayout kLayout{.class_count = 4, .evaluated_code_count = 8, .has_training_rows = true};

// The histogram's encoding has its bins in the order of their first rows.
std::pair<Bytes, std::vector<std::vector<uint64_t>>> describe_summary(ColumnSummary summary) {
  std::vector<std::vector<uint64_t>> bins;
  for (CellKeyHistogram* histogram : {&summary.histogram, &summary.fraction_histogram.value()}) {
    for (const KeyBin& bin : histogram->list_bins()) bins.emplace_back(bin.counters).push_back(bin.first_key);
    *histogram = CellKeyHistogram(1, 4);
  }
  return {summary.encode_summary(), bins};
}

auto summarize_cells(const auto& add_cells) {
  ColumnSummary summary{CellKeyHistogram(kLayout.evaluated_code_count, CellKeyHistogram::kMaxBinCount)};
  summary.fraction_histogram = summary.histogram;
  ColumnSummarizer summarizer(summary, kLayout, ColumnSummarizer::Cells::kAll, /*is_declared_text=*/false);
  add_cells(summarizer);
  return describe_summary(std::move(summary));
}

auto tally_cells(std::span<const uint16_t> codes, const auto& append_cells) {
  return summarize_cells([&](TallyConsumer& consumer) {
    CellTally tally(consumer, {.code_count = kLayout.get_skipped_code(), .max_number_count = 100});
    tally.set_rows(codes);
    append_cells(tally);
    tally.flush_counts();
  });
}

std::vector<uint16_t> draw_codes(size_t row_count, std::mt19937_64& random) {
  std::vector<uint16_t> codes(row_count);
  std::ranges::generate(codes, [&] { return random() % (kLayout.get_skipped_code() + 1); });
  return codes;
}

template <typename Number>
void check_numbers(uint64_t value_count) {
  std::mt19937_64 random(value_count);
  const std::vector<Number> special_values = {0, NAN, INFINITY, -INFINITY, 0x1p53, -0x1p60, 0x1p-140, 0x1p23};
  std::vector<Number> numbers(3 * kMaxBatchRows + 5);
  std::ranges::generate(numbers, [&]() -> Number {
    if (random() % 8 == 0) return special_values[random() % special_values.size()];
    return static_cast<Number>(random() % value_count) / 4 - 3;
  });
  const std::vector<uint16_t> codes = draw_codes(numbers.size(), random);
  const auto expected = summarize_cells([&](TallyConsumer& consumer) {
    for (size_t row = 0; row < numbers.size(); ++row) {
      if (codes[row] != kLayout.get_skipped_code()) consumer.add_number(numbers[row], {{{codes[row], 1}}});
    }
  });
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(expected,
              tally_cells(codes, [&](ColumnSink& sink) { sink.append_numbers(std::span<const Number>(numbers)); }))
        << hwy::TargetName(target) << ", value_count=" << value_count;
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(ColumnSummaryTest, SumsTalliedAndScannedNumbersAsSingleRows) {
  for (const uint64_t value_count : {2, 90, 130, 5000, 10'000'000}) {
    check_numbers<float>(value_count);
    check_numbers<double>(value_count);
  }
}

// One entry would have over 1 MiB.
TEST(ColumnSummaryTest, TallyKeepsNoTextsWithManyWeightedCodes) {
  struct TextCounter final : TallyConsumer {
    void add_number(double /*number*/, std::span<const CodeCount> /*counts*/) override {}
    void add_time(Timestamp /*time*/, std::span<const CodeCount> /*counts*/) override {}
    void add_text(std::string_view /*text*/, char /*separator*/, std::span<const CodeCount> counts) override {
      row_count += counts.front().row_count;
    }
    uint64_t row_count = 0;
  } counter;
  const std::vector<std::string_view> dictionary = {"a", "b", "c"};
  const std::vector<uint32_t> indices = {0, 1, 2, 0, 1, 2};
  const std::vector<uint16_t> codes(indices.size(), 7);
  const std::vector<uint32_t> weights(indices.size(), 256);
  CellTally tally(counter, {.code_count = 1 << 15, .has_weights = true});
  tally.set_rows(codes, weights);
  tally.set_dictionary(dictionary, '.');
  tally.append_indices(indices);
  EXPECT_EQ(counter.row_count, indices.size());
}

TEST(ColumnSummaryTest, SumsTalliedTextsAsSingleRowsWhenDictionaryExceedsTable) {
  for (const size_t text_count : {7, 40'000}) {
    std::mt19937_64 random(text_count);
    std::vector<std::string> texts = {"", "12.5", "2025-01-06", "NA"};
    while (texts.size() < text_count) texts.push_back(fmt::format("text {}", random()));
    const std::vector<std::string_view> dictionary(texts.begin(), texts.end());
    std::vector<uint32_t> indices(25 * kMaxBatchRows);
    std::ranges::generate(indices, [&] { return random() % text_count; });
    const std::vector<uint16_t> codes = draw_codes(indices.size(), random);
    const auto expected = summarize_cells([&](TallyConsumer& consumer) {
      for (size_t row = 0; row < indices.size(); ++row) {
        if (codes[row] != kLayout.get_skipped_code()) consumer.add_text(texts[indices[row]], '.', {{{codes[row], 1}}});
      }
    });
    EXPECT_EQ(expected, tally_cells(codes, [&](ColumnSink& sink) {
                for (size_t batch = 0; batch < indices.size() / kMaxBatchRows; ++batch) {
                  if (batch % 20 == 0) sink.set_dictionary(dictionary, '.');
                  sink.append_indices(std::span(indices).subspan(batch * kMaxBatchRows, kMaxBatchRows));
                }
              }));
  }
}

}  // namespace
}  // namespace exactsplit
