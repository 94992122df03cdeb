#include "worker/replication/pending_file.h"

#include <gtest/gtest.h>

#include "common/error.h"
#include "common/file.h"
#include "common/hash.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

class PendingFileTest : public testing::Test {
 protected:
  PendingFileTest() { fs::create_directories(directory_); }
  ~PendingFileTest() override { fs::remove_all(root_); }

  const fs::path root_ = fs::temp_directory_path() / encode_hex(generate_random_bytes(8));
  const fs::path directory_ = root_ / "data";
};

TEST_F(PendingFileTest, IsInvisibleUntilPublished) {
  PendingFile file("local://a/b/c", directory_);
  file.append_bytes("rows");
  EXPECT_TRUE(fs::is_empty(directory_));
  file.publish_file();
  EXPECT_EQ(read_file(directory_ / "a/b/c"), "rows");
}

TEST_F(PendingFileTest, KeepsFileThatAppearsMeanwhile) {
  PendingFile file("local://a", directory_);
  file.append_bytes("copy");
  replace_file(directory_ / "a", "original");
  file.publish_file();
  EXPECT_EQ(read_file(directory_ / "a"), "original");
}

TEST_F(PendingFileTest, StaysInsideDataDirectory) {
  for (const char* uri : {"local://../a", "local://a/../../a", "local://", "a"})
    EXPECT_THROW(PendingFile(uri, directory_), Error) << uri;
  PendingFile file("local://link/a", directory_);
  fs::create_directory_symlink(root_, directory_ / "link");
  EXPECT_THROW(file.publish_file(), Error);
  EXPECT_THROW(PendingFile("local://link/a", directory_), Error);
  EXPECT_FALSE(find_receiving_directory("local://link/a", directory_));
  EXPECT_FALSE(fs::exists(root_ / "a"));
}

}  // namespace
}  // namespace exactsplit
