#include "input/io/direct_read.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "common/file.h"
#include "common/hash.h"
#include "unit/temporary_directory.h"

namespace exactsplit {
namespace {

TEST(DirectReadTest, ReadsUnalignedRangesOnlyWhileTheyAreUncached) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "input";
  const Bytes content = generate_random_bytes(3'000'001);
  replace_file(path, content);
  const int descriptor = open(path.c_str(), O_RDONLY);
  Bytes destination(content.size() - 777, '\0');
  EXPECT_FALSE(read_if_uncached(descriptor, 777, destination));

  posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  // The read is declined on older kernels and on file systems in memory.
  if (read_if_uncached(descriptor, 777, destination)) {
    EXPECT_TRUE(destination == content.substr(777));
  }
  EXPECT_FALSE(read_if_uncached(descriptor, 778, destination)) << "the range ends after the file";
  close(descriptor);
}

TEST(DirectReadTest, BypassesPageCacheForLargeFilesAndLargeInputs) {
  EXPECT_FALSE(should_bypass_page_cache(1 << 20, 1 << 20));
  EXPECT_TRUE(should_bypass_page_cache(1 << 30, 0));
  EXPECT_TRUE(should_bypass_page_cache(1 << 20, uint64_t{1} << 50));
}

}  // namespace
}  // namespace exactsplit
