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

}  // namespace
}  // namespace exactsplit
