#include "input/stripe_map.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <set>

namespace exactsplit {
namespace {

InputFile create_file(std::string uri, uint64_t row_count) { return {.uri = std::move(uri), .row_count = row_count}; }

// Returns each stripe as a text that names its files and its rows in them.
std::set<std::string> describe_stripes(const std::vector<InputFile>& files) {
  const StripeMap stripes(files);
  std::set<std::string> descriptions;
  std::string description;
  uint64_t first_row = 0;
  for (const InputFile& file : files) {
    for (const RowRange piece : stripes.split_rows({first_row, first_row + file.row_count})) {
      description += fmt::format("{}:{}-{} ", file.uri, piece.begin - first_row, piece.end - first_row);
      const RowRange stripe = stripes.find_stripe(piece.begin);
      EXPECT_LE(stripe.size(), kMaxStripeRows);
      EXPECT_EQ(stripes.find_stripe(stripe.end - 1), stripe);
      if (stripe.end == piece.end) descriptions.insert(std::exchange(description, ""));
    }
    first_row += file.row_count;
  }
  return descriptions;
}

size_t count_new_stripes(const std::set<std::string>& before, const std::set<std::string>& after) {
  return std::ranges::count_if(after, [&](const std::string& stripe) { return !before.contains(stripe); });
}

TEST(StripeMapTest, CutsLargeFilesFromTheirFirstRows) {
  const StripeMap stripes(std::vector{create_file("/a", 5), create_file("/b", 0), create_file("/c", kMaxStripeRows + 1),
                                      create_file("/d", 40'000'000'000)});
  constexpr uint64_t kEnd = kMaxStripeRows + 5;
  EXPECT_THAT(
      stripes.split_rows({2, kEnd + 9}),
      testing::ElementsAre(RowRange{2, 5}, RowRange{5, kEnd}, RowRange{kEnd, kEnd + 1}, RowRange{kEnd + 1, kEnd + 9}));
  EXPECT_EQ(stripes.get_group_bounds().size(), 4);
  EXPECT_EQ(stripes.find_stripe(kEnd + 40'000'000'000).size(), 40'000'000'000 % kMaxStripeRows);
}

TEST(StripeMapTest, GroupsManySmallFilesIntoLargeStripes) {
  std::vector<InputFile> files;
  files.reserve(200'000);
  for (int index = 0; index < 200'000; ++index) files.push_back(create_file(fmt::format("/d/{:06}", index), 20'000));
  EXPECT_GT(4'000'000'000 / describe_stripes(files).size(), kMaxStripeRows / 2);
}

TEST(StripeMapTest, ChangesFewStripesWhenOneFileIsAddedRemovedOrResized) {
  for (int seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<InputFile> files;
    files.reserve(500);
    for (int index = 0; index < 500; ++index)
      files.push_back(create_file(fmt::format("/{}/{:03}", seed, index), random() % (index % 50 ? 50'000 : 900'000)));
    const std::set<std::string> before = describe_stripes(files);
    const size_t index = random() % files.size() | 1;
    files[index].row_count = random() % 50'000;
    EXPECT_LE(count_new_stripes(before, describe_stripes(files)), 6) << seed;
    files.erase(files.begin() + index);
    EXPECT_LE(count_new_stripes(before, describe_stripes(files)), 6) << seed;
    EXPECT_LE(count_new_stripes(describe_stripes(files), before), 6) << seed;
  }
}

TEST(StripeMapTest, KeepsStripesOfPartitionWhenOthersArePruned) {
  std::vector<InputFile> files;
  std::vector<InputFile> kept_files;
  for (int index = 0; index < 600; ++index) {
    files.push_back(create_file(fmt::format("/t/day={:02}/{:03}", index / 20, index), 15'000));
    if (index / 20 % 3 == 1) kept_files.push_back(files.back());
  }
  EXPECT_EQ(count_new_stripes(describe_stripes(files), describe_stripes(kept_files)), 0);
}

TEST(StripeMapTest, MapsKeptRowsToStripesOfAllFiles) {
  for (int seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<InputFile> files;
    std::vector<bool> is_pruned;
    std::vector<uint64_t> first_rows = {0};
    for (int index = 0; index < 200; ++index) {
      const uint64_t row_count = index % 7 == 0 ? 0 : random() % (index % 50 ? 30'000 : 900'000);
      files.push_back(create_file(fmt::format("/{}/day={:03}/a", seed, index), row_count));
      is_pruned.push_back(random() % 5 <= static_cast<uint64_t>(seed % 4));
      first_rows.push_back(first_rows.back() + row_count);
    }
    const auto describe_rows = [](RowRange rows) { return RangeSet(rows).to_string(); };
    const StripeMap all_stripes(files);
    const StripeMap stripes(files, is_pruned, [&](Range indices) {
      return describe_rows({first_rows[indices.begin], first_rows[indices.end]});
    });
    uint64_t row = 0;
    for (size_t index = 0; index < files.size(); ++index) {
      if (is_pruned[index]) continue;
      for (const RowRange rows : all_stripes.split_rows({first_rows[index], first_rows[index + 1]})) {
        const RowRange whole_stripe = all_stripes.find_stripe(rows.begin);
        const RowRange stripe = stripes.find_stripe(row);
        RangeSet offsets({row - stripe.begin, row - stripe.begin + rows.size()});
        const UnprunedStripe* unpruned = stripes.find_unpruned_stripe(stripe);
        if (unpruned != nullptr) {
          EXPECT_EQ(unpruned->digest, describe_rows(whole_stripe)) << seed;
          offsets = unpruned->find_offsets(offsets.get_ranges().front());
        }
        EXPECT_EQ(unpruned != nullptr ? unpruned->row_count : stripe.size(), whole_stripe.size()) << seed;
        EXPECT_EQ(offsets, RangeSet({rows.begin - whole_stripe.begin, rows.end - whole_stripe.begin})) << seed;
        row += rows.size();
      }
    }
    EXPECT_EQ(stripes.get_group_bounds().back(), row) << seed;
  }
}

}  // namespace
}  // namespace exactsplit
