#include "jobs/inspect/cell_key_histogram.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace exactsplit {
namespace {

using RowCounts = std::map<CellKey, uint64_t>;

RowCounts count_prefixes(const std::vector<CellKey>& keys, size_t max_bin_count) {
  for (int shift = 0;; ++shift) {
    RowCounts row_counts;
    for (const CellKey key : keys) ++row_counts[key >> shift << shift];
    if (row_counts.size() <= max_bin_count) return row_counts;
  }
}

TEST(CellKeyHistogramTest, DropsFewestBitsUnderAnyPartitioning) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 random(seed);
    const size_t max_bin_count = seed % 3 == 0 ? CellKeyHistogram::kMaxBinCount : 4 + random() % 60;
    std::vector<CellKey> keys(1 + random() % 6000);
    for (CellKey& key : keys) key = random() >> (seed % 2 == 0 ? seed : random() % 64);

    std::vector<CellKeyHistogram> parts(1 + random() % 5, CellKeyHistogram(1, max_bin_count));
    for (const CellKey key : keys) ++*parts[random() % (1 + random() % parts.size())].get_counters(key);
    CellKeyHistogram sum(1, max_bin_count);
    for (CellKeyHistogram& part : parts) sum.add_encoded_histogram(part.encode_histogram());
    RowCounts row_counts;
    for (const KeyBin& bin : sum.list_bins()) row_counts[bin.first_key] = bin.counters.at(0);
    ASSERT_EQ(row_counts, count_prefixes(keys, max_bin_count)) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace exactsplit
