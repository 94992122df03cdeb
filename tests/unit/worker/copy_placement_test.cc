#include "worker/replication/copy_placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace exactsplit {
namespace {

using Targets = std::vector<std::vector<size_t>>;

std::vector<PlacementDirectory> create_directories(size_t count, size_t count_per_machine = 1) {
  std::vector<PlacementDirectory> directories(count);
  for (size_t index = 0; index < count; ++index)
    directories[index] = {index / count_per_machine, {{0, {index, UINT64_MAX}}}};
  return directories;
}

TEST(CopyPlacementTest, BalancesBytesAndSpreadsEachHoldersCopies) {
  constexpr size_t kDirectoryCount = 8;
  constexpr size_t kFilesPerHolder = 14;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<PlacementFile> files(kDirectoryCount * kFilesPerHolder);
    for (size_t index = 0; index < files.size(); ++index)
      files[index] = {100'000'000 + random() % (1 + seed * 5'000'000), {index / kFilesPerHolder}};
    const Targets targets = place_copies(create_directories(kDirectoryCount), files, 2);
    std::vector<uint64_t> totals(kDirectoryCount);
    std::vector<size_t> pair_counts(kDirectoryCount * kDirectoryCount);
    for (size_t index = 0; index < files.size(); ++index) {
      ASSERT_EQ(targets[index].size(), 1);
      const auto [first, second] = std::minmax(files[index].holder_indices[0], targets[index][0]);
      ASSERT_NE(first, second);
      totals[first] += files[index].size_bytes;
      totals[second] += files[index].size_bytes;
      ++pair_counts[first * kDirectoryCount + second];
    }
    EXPECT_LE(std::ranges::max(totals), std::ranges::min(totals) * 115 / 100);
    EXPECT_LE(std::ranges::max(pair_counts), 5);  // The mean is 4.
  }
}

TEST(CopyPlacementTest, SpreadsCopiesOverASetOfDistantDirectories) {
  constexpr size_t kDirectoryCount = 100;
  constexpr size_t kFilesPerHolder = 5;
  constexpr size_t kSetSize = 10;
  std::vector<PlacementFile> files(kDirectoryCount * kFilesPerHolder);
  for (size_t index = 0; index < files.size(); ++index)
    files[index] = {1'000'000 + index * 7 % 100, {index / kFilesPerHolder}};
  const Targets targets = place_copies(create_directories(kDirectoryCount), files, 2, kSetSize);
  std::vector<std::set<size_t>> targets_by_holder(kDirectoryCount);
  std::vector<size_t> copy_counts(kDirectoryCount);
  for (size_t index = 0; index < files.size(); ++index) {
    const size_t holder = files[index].holder_indices[0];
    ASSERT_EQ(targets[index].at(0) % kSetSize, holder % kSetSize);
    targets_by_holder[holder].insert(targets[index][0]);
    ++copy_counts[targets[index][0]];
  }
  for (const std::set<size_t>& holder_targets : targets_by_holder)
    EXPECT_GE(holder_targets.size(), kFilesPerHolder - 1);
  EXPECT_LE(std::ranges::max(copy_counts), kFilesPerHolder + 1);
}

TEST(CopyPlacementTest, LeavesTheSetOfAHolderWithAllFiles) {
  std::set<size_t> used_directories;
  for (const auto& targets : place_copies(create_directories(41), std::vector<PlacementFile>(400, {1000, {0}}), 2, 7))
    used_directories.insert(targets.at(0));
  EXPECT_EQ(used_directories.size(), 40);
}

TEST(CopyPlacementTest, UsesSameMachineOnlyIfNoOtherIsLeft) {
  const std::vector<PlacementFile> files = {{1000, {2}}, {1000, {3}}, {1, {0}}};
  EXPECT_GE(place_copies(create_directories(4, 2), files, 2)[2][0], 2);
  EXPECT_EQ(place_copies(create_directories(2, 2), {{1, {0}}}, 2), (Targets{{1}}));
}

TEST(CopyPlacementTest, ChargesEachFileToTheVolumeThatReceivesIt) {
  std::vector<PlacementDirectory> directories = create_directories(2);
  directories[1].volumes = {{0, {1, 10}}, {1, {2, 200}}, {3, {1, 10}}};
  EXPECT_EQ(place_copies(directories, std::vector<PlacementFile>(4, {100, {0}}), 2), (Targets{{}, {1}, {1}, {}}));
}

TEST(CopyPlacementTest, SkipsOccupiedUnwritableAndFullDirectories) {
  std::vector<PlacementDirectory> directories = create_directories(5);
  directories[2].is_writable = false;
  directories[3] = {3, {{0, {3, 150}}}};
  directories[4] = {3, {{0, {3, 150}}}};
  EXPECT_EQ(place_copies(directories, {{100, {0}, {1}}}, 5), (Targets{{3}}));
}

TEST(CopyPlacementTest, AddsNothingToFileWithEnoughHolders) {
  EXPECT_EQ(place_copies(create_directories(4), {{1, {0, 1, 2}}}, 2), (Targets{{}}));
}

}  // namespace
}  // namespace exactsplit
