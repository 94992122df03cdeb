#include "blocks/batched_read.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <random>
#include <vector>

#include "common/file.h"
#include "unit/temporary_directory.h"

namespace exactsplit {
namespace {

constexpr size_t kPageBytes = 4096;

struct alignas(kPageBytes) Page {
  std::array<std::byte, kPageBytes> bytes;
};

TEST(BatchedReadTest, CompletesExactlyTheReadsWithinTheFile) {
  constexpr size_t kFilePageCount = 12;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "file";
  std::minstd_rand random(1);
  Bytes content(kFilePageCount * kPageBytes + 100, '\0');
  for (char& byte : content) byte = static_cast<char>(random());
  replace_file(path, content, {.is_durable = false});
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  ASSERT_GE(descriptor, 0);
  for (const int flags : {0, O_DIRECT}) {
    ::fcntl(descriptor, F_SETFL, flags);  // A file system without direct I/O keeps its mode.
    for (const size_t read_count : {size_t{1}, kMaxBatchedReadCount}) {
      std::vector<Page> pages(read_count);
      std::vector<FileRead> reads(read_count);
      for (size_t index = 0; index < read_count; ++index)
        reads[index] = {descriptor, index * 5 % kMaxBatchedReadCount * kPageBytes, pages[index].bytes};
      read_file_ranges(reads);
      for (const auto& [read_descriptor, offset, output, is_complete] : reads) {
        ASSERT_EQ(is_complete, offset < kFilePageCount * kPageBytes) << "offset=" << offset << " flags=" << flags;
        if (!is_complete) continue;
        EXPECT_TRUE(std::ranges::equal(output, std::as_bytes(std::span(content)).subspan(offset, kPageBytes)));
      }
    }
  }
  ::close(descriptor);
}

TEST(BatchedReadTest, CompletesNoReadOfInvalidDescriptor) {
  std::vector<Page> pages(2);
  std::vector<FileRead> reads = {{-1, 0, pages[0].bytes}, {-1, 0, pages[1].bytes}};
  read_file_ranges(reads);
  EXPECT_TRUE(std::ranges::none_of(reads, &FileRead::is_complete));
}

}  // namespace
}  // namespace exactsplit
