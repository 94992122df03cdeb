#include "input/inventory/path_index.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace exactsplit {
namespace {

TEST(PathIndexTest, FinalSlashOfPatternExcludesPlainFiles) {
  const std::vector<std::string> paths = {"/data/*/"};
  const PathIndex index(paths, 4);
  const std::vector<InputFile> files = {{.uri = "/data/a/b.csv"}, {.uri = "/data/b.csv"}};
  EXPECT_EQ(index.find_selected_files(files), std::vector({true, false}));
  EXPECT_TRUE(index.covers_path("/data/*/"));
  EXPECT_FALSE(index.covers_path("/data/*"));
  EXPECT_EQ(PathIndex(paths, 3).find_selected_files(files), std::vector({true, true}));
}

TEST(PathIndexTest, OnlyNamesBelowThePathAreHidden) {
  const std::vector<std::string> paths = {"/.home/data", "/_home/*"};
  const PathIndex index(paths, 4);
  for (const std::string root : {"/.home/data/", "/_home/data/"}) {
    const std::vector<InputFile> files = {
        {.uri = root + "_batch=1/a"}, {.uri = root + "_batch=2"}, {.uri = root + "_b/a"}};
    EXPECT_EQ(index.find_selected_files(files), std::vector({true, false, false}));
    EXPECT_TRUE(index.covers_path(root + "_batch=1"));
    EXPECT_FALSE(index.covers_path(root + "_b"));
    EXPECT_FALSE(index.covers_path(root + "_*"));
  }
}

TEST(PathIndexTest, StagedPartitionIsSelectedOnlyByPathWithoutItsSiblings) {
  const std::vector<InputFile> files = {{.uri = "/data/.day=2.tmp/a"}, {.uri = "/data/day=1/a"}};
  std::vector<std::string> paths = {"/data"};
  EXPECT_EQ(PathIndex(paths, 4).find_selected_files(files), std::vector({false, true}));
  EXPECT_EQ(PathIndex(paths, 3).find_selected_files(files), std::vector({true, true}));
  paths.emplace_back("/data/.day=*");
  EXPECT_EQ(PathIndex(paths, 4).find_selected_files(files), std::vector({true, true}));
}

// Matching each path against each file would take an hour.
TEST(PathIndexTest, FindsPathWithoutFilesAmongManyPaths) {
  std::vector<std::string> paths = {"local://*/1.csv"};
  std::vector<InputFile> files;
  for (int index = 0; index < 200'000; ++index) {
    paths.push_back(fmt::format("local://a[1]/{}.csv", index));
    files.push_back({.uri = paths.back()});
  }
  EXPECT_EQ(PathIndex(paths, 4).find_path_without_files(files), std::nullopt);
  files.pop_back();
  EXPECT_EQ(PathIndex(paths, 4).find_path_without_files(files), paths.back());
}

}  // namespace
}  // namespace exactsplit
