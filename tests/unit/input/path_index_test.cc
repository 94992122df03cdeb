#include "input/inventory/path_index.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace exactsplit {
namespace {

TEST(PathIndexTest, FinalSlashOfPatternExcludesPlainFiles) {
  const std::vector<std::string> paths = {"/data/*/"};
  const PathIndex index(paths, 4);
  EXPECT_TRUE(index.contains_uri("/data/a/b.csv"));
  EXPECT_FALSE(index.contains_uri("/data/b.csv"));
  EXPECT_TRUE(index.contains_uri("/data/*/", /*is_pattern=*/true));
  EXPECT_FALSE(index.contains_uri("/data/*", /*is_pattern=*/true));
  EXPECT_TRUE(PathIndex(paths, 3).contains_uri("/data/b.csv"));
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
