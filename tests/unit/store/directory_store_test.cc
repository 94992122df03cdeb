#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <functional>

#include "common/file.h"
#include "store/object_format.h"
#include "store/store.h"
#include "unit/error_matcher.h"
#include "unit/temporary_directory.h"

namespace {
thread_local std::vector<std::string> synced_paths;
thread_local std::function<void()> before_next_sync;
}  // namespace

// Replaces the C library's function in this test program, to record which paths are synced.
extern "C" int fsync(int descriptor) {
  if (before_next_sync) std::exchange(before_next_sync, nullptr)();
  synced_paths.push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}

namespace exactsplit {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

class DirectoryStoreTest : public testing::Test {
 protected:
  DirectoryStoreTest() {
    store_->put_if_absent("jobs/key", "value");
    synced_paths.clear();
  }

  TemporaryDirectory directory_;
  std::string root_ = fs::canonical(directory_.get_path()) / "store";
  std::unique_ptr<Store> store_ = open_store(root_);
};

TEST_F(DirectoryStoreTest, SyncsAncestorsThenContentThenDirectory) {
  fs::create_directory(root_ + "/a");  // As left by a writer that crashed before its fsync.
  store_->put_if_absent("a/b/key", "value");
  EXPECT_THAT(synced_paths, ElementsAre(root_, root_ + "/a", testing::StartsWith(root_ + "/a/b/."), root_ + "/a/b"));
}

TEST_F(DirectoryStoreTest, SyncsAncestorsOfNewRoot) {
  open_store(root_ + "/x/y")->put_if_absent("key", "value");
  EXPECT_THAT(synced_paths, testing::IsSupersetOf({root_, root_ + "/x", root_ + "/x/y"}));
}

TEST_F(DirectoryStoreTest, SyncsDirectoryForReaderAndLoser) {
  EXPECT_EQ(open_store(root_)->get("jobs/key"), "value");
  EXPECT_FALSE(open_store(root_)->put_if_absent("jobs/key", "other"));
  EXPECT_THAT(synced_paths, ElementsAre(root_ + "/jobs", root_ + "/jobs"));
}

TEST_F(DirectoryStoreTest, DetectsEveryCorruptByteAndTruncation) {
  const Bytes object = read_file(root_ + "/jobs/key").value();
  for (size_t index = 0; index < object.size(); ++index) {
    Bytes modified_object = object;
    modified_object[index] ^= 1;
    for (const Bytes& bytes : {modified_object, object.substr(0, index)}) {
      replace_file(root_ + "/jobs/key", bytes, {.is_durable = false});
      EXPECT_THROW(std::ignore = store_->get("jobs/key"), Error) << bytes;
    }
  }
}

TEST_F(DirectoryStoreTest, ReadsFormatVersionsUpTo3AndRefusesVersion4) {
  replace_file(root_ + "/old", "exactsplit-object 1 2d06800538d394c2\n");
  store_->put_encoded_object("current", encode_object("content", 4), PutMode::kIfAbsent);
  store_->put_encoded_object("previous", encode_object("previous", 2), PutMode::kIfAbsent);
  store_->put_encoded_object("new", encode_object("", 5), PutMode::kIfAbsent);
  EXPECT_EQ(store_->get("old"), "");
  EXPECT_EQ(store_->get("previous"), "previous");
  EXPECT_EQ(store_->get("current"), "content");
  EXPECT_THAT([&] { return store_->get("new"); }, throws_error(ErrorKind::kRefused, "format_version=5"));
}

TEST_F(DirectoryStoreTest, ReportsEveryFlippedBitAsCorruption) {
  for (const uint32_t format_version : {1, 2, 3, 4}) {
    const Bytes object = encode_object("content", format_version);
    for (size_t bit = 0; bit < 8 * object.size(); ++bit) {
      Bytes corrupt = object;
      corrupt[bit / 8] = static_cast<char>(corrupt[bit / 8] ^ (1 << bit % 8));
      EXPECT_THAT([&] { return decode_object("key", corrupt); }, throws_error(ErrorKind::kInternal, "key")) << bit;
    }
  }
}

TEST_F(DirectoryStoreTest, ReportsCorruptVersionWithAnyOtherCorruptByteAsCorruption) {
  for (const uint32_t format_version : {1, 2, 3, 4}) {
    // With a payload of at most 8 bytes, one changed byte can cancel the seed, which gives a valid object of version 5.
    const Bytes object = encode_object("content of more than 8 bytes", format_version);
    for (size_t index = 0; index < object.size(); ++index) {
      for (int value = 0; value < 256; ++value) {
        Bytes corrupt = object;
        corrupt[index] = static_cast<char>(value);
        corrupt[object.find(' ') + 1] = '5';
        ASSERT_THAT([&] { return decode_object("key", corrupt); }, throws_error(ErrorKind::kInternal, "key"))
            << corrupt;
      }
    }
  }
}

TEST_F(DirectoryStoreTest, ReportsOutageWhileRootIsMissing) {
  fs::rename(root_, root_ + ".moved");
  const auto is_unavailable = throws_error(ErrorKind::kUnavailable, root_);
  EXPECT_THAT([&] { return store_->get("jobs/key"); }, is_unavailable);
  EXPECT_THAT([&] { return store_->list("jobs/"); }, is_unavailable);
  EXPECT_THAT([&] { store_->put_if_absent("jobs/key", "other"); }, is_unavailable);
  EXPECT_THAT([&] { store_->overwrite("leases/1", ""); }, is_unavailable);
  fs::rename(root_ + ".moved", root_);
  EXPECT_EQ(store_->get("jobs/key"), "value");
}

TEST_F(DirectoryStoreTest, ReportsOutageAndWritesNothingWhileRootIsEmptyMountPoint) {
  const auto store = open_store(root_, "jobs/key");
  fs::rename(root_, root_ + ".moved");
  fs::create_directory(root_);
  const auto is_unavailable = throws_error(ErrorKind::kUnavailable, "mounted");
  EXPECT_THAT([&] { return store->get("a/key"); }, is_unavailable);
  EXPECT_THAT([&] { return store->contains("a/key"); }, is_unavailable);
  EXPECT_THAT([&] { return store->list(""); }, is_unavailable);
  EXPECT_THAT([&] { store->put_if_absent("a/key", "value"); }, is_unavailable);
  EXPECT_THAT([&] { store->overwrite("leases/1", ""); }, is_unavailable);
  EXPECT_TRUE(fs::is_empty(root_));
}

TEST_F(DirectoryStoreTest, DoesNotAcknowledgePutWhenMarkerDisappearsDuringIt) {
  before_next_sync = [this] { fs::remove(root_ + "/jobs/key"); };
  EXPECT_THAT([&] { open_store(root_, "jobs/key")->put_if_absent("key", "value"); },
              throws_error(ErrorKind::kUnavailable, "mounted"));
}

TEST_F(DirectoryStoreTest, LeavesNoFileWhenWriteFailsPartway) {
  rlimit original_limit{};
  ::getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit small_limit{.rlim_cur = 1 << 20, .rlim_max = original_limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &small_limit);
  EXPECT_THAT([&] { store_->put_if_absent("large/key", Bytes(2 << 20, 'x')); },
              throws_error(ErrorKind::kUnavailable, "cannot write"));
  ::setrlimit(RLIMIT_FSIZE, &original_limit);
  EXPECT_TRUE(fs::is_empty(root_ + "/large"));
}

}  // namespace
}  // namespace exactsplit
