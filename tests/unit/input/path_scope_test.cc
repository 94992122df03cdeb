#include "input/paths/path_scope.h"

#include "common/file.h"
#include "input/io/input_path.h"
#include "unit/error_matcher.h"
#include "unit/temporary_directory.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

TEST(PathScopeTest, NormalizesPrefixesAndRefusesOthers) {
  const std::vector<std::pair<std::string, std::string>> cases{{"/", "/"},
                                                               {"//data/./a", "/data/a/"},
                                                               {"s3://bucket", "s3://bucket/"},
                                                               {"s3://bucket/a//", "s3://bucket/a//"},
                                                               {"local://", "local://"},
                                                               {"local:///a", "local://a/"},
                                                               {"synthetic://", "synthetic://"}};
  for (const auto& [prefix, expected] : cases) EXPECT_EQ(normalize_prefix(prefix), expected);
  for (const char* prefix : {"", "data", "/a/../b", "/a*", "s3://", "s3:///a", "gs://bucket", "synthetic://loans"})
    EXPECT_THAT([&] { normalize_prefix(prefix); }, throws_error(ErrorKind::kRefused, "invalid prefix")) << prefix;
}

TEST(PathScopeTest, MatchesWholeComponentsOfOneScheme) {
  const std::vector<std::string> prefixes{"/data/a/", "local://b/", "s3://bucket/c/"};
  for (const char* uri : {"/data/a", "/data//a/**/*.csv", "local:///b/x", "s3://bucket/c", "s3://bucket/c/x",
                          "/data/a/../a", "/data/a/b/c/../../d"})
    EXPECT_TRUE(is_within_prefixes(uri, prefixes)) << uri;
  for (const char* uri :
       {"/data", "/data/ab", "/data/a*", "/data/a/..", "/data/b/../a", "/data/a/../b/../a", "local://b/x/..", "data/a",
        "/b", "local://data/a", "s3://bucket/cd", "s3://bucket/./c", "s3://bucket/c/..", "synthetic://loans"})
    EXPECT_FALSE(is_within_prefixes(uri, prefixes)) << uri;
}

class ScopedFileTest : public testing::Test {
 protected:
  ScopedFileTest() {
    fs::create_directory(inside_);
    replace_file(inside_ / "file", "inside");
    replace_file(directory_.get_path() / "file", "outside");
  }

  const TemporaryDirectory directory_;
  const fs::path inside_ = directory_.get_path() / "inside";
  const InputStorage storage_ = confine_storage({}, {normalize_prefix(inside_.native())});
};

TEST_F(ScopedFileTest, DeniesChainedBrokenAndCyclicLinks) {
  fs::create_symlink("..", inside_ / "parent");
  fs::create_symlink("parent/file", inside_ / "chained");
  fs::create_symlink("../absent", inside_ / "broken");
  fs::create_symlink("cyclic", inside_ / "cyclic");
  for (const char* name : {"chained", "broken", "cyclic", "parent/absent"}) {
    EXPECT_THAT([&] { return InputPath(inside_ / name, storage_); }, throws_error(ErrorKind::kRefused, "prefixes"));
    EXPECT_THAT([&] { check_input_scope(inside_ / name, storage_); }, throws_error(ErrorKind::kRefused, "prefixes"));
  }
  EXPECT_NO_THROW(check_input_scope(inside_ / "parent/inside/absent", storage_));
}

TEST_F(ScopedFileTest, AllowsParentComponentOnlyAfterDirectoryWithinPrefix) {
  fs::create_directory(inside_ / "child");
  fs::create_directory(directory_.get_path() / "outside");
  fs::create_symlink("../outside", inside_ / "link");
  EXPECT_EQ(read_file(InputPath(inside_ / "child/../file", storage_).get_path()), "inside");
  EXPECT_NO_THROW(check_input_scope(inside_ / "child/../file", storage_));
  for (const char* name : {"child/../../file", "link/../file", "link/../inside/file", "../outside/../inside/file"})
    EXPECT_THAT([&] { check_input_scope(inside_ / name, storage_); }, throws_error(ErrorKind::kRefused, "prefixes"))
        << name;
}

TEST_F(ScopedFileTest, ReadsCheckedFileAfterLinkIsReplaced) {
  fs::create_symlink("file", inside_ / "link");
  const InputPath path(inside_ / "link", storage_);
  fs::remove(inside_ / "link");
  fs::create_symlink("../file", inside_ / "link");
  EXPECT_EQ(read_file(path.get_path()), "inside");
}

}  // namespace
}  // namespace exactsplit
