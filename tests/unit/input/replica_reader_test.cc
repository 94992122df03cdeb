#include "input/inventory/replica_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>

#include "cache/cache.h"
#include "input/inventory/content_digest.h"
#include "input/io/object_chunk_cache.h"
#include "unit/error_matcher.h"

namespace exactsplit {
namespace {

constexpr size_t kBlockBytes = 4096;

struct FakeDisk {
  Bytes content = Bytes(10 * kBlockBytes + 5, 'a');
  std::atomic<uint64_t> read_bytes = 0;
};

// Keeps its status when the disk's content changes.
class FakeDiskReader final : public FileReader {
 public:
  explicit FakeDiskReader(FakeDisk& disk) : FileReader("local://rows", {"1", disk.content.size()}), disk_(disk) {}

 private:
  void read_range(uint64_t offset, std::span<char> destination) const override {
    disk_.read_bytes += disk_.content.copy(destination.data(), destination.size(), offset);
  }

  FakeDisk& disk_;
};

// The process has neither a cache nor a record directory, so saved checksums are lost at once.
std::unique_ptr<FileReader> open_replica(FakeDisk& disk) {
  const auto verifier = std::make_shared<ReplicaVerifier>(hash_content(FakeDiskReader(disk)));
  disk.read_bytes = 0;
  return create_replica_reader(std::make_unique<FakeDiskReader>(disk), verifier);
}

TEST(ReplicaReaderTest, DetectsCorruptionAfterAnyReadWithoutSavedChecksums) {
  for (int read_count = 0; read_count < 4; ++read_count) {
    FakeDisk disk;
    const std::unique_ptr<FileReader> reader = open_replica(disk);
    for (int index = 0; index < read_count; ++index) EXPECT_EQ(reader->read_bytes(kBlockBytes, 2), "aa");
    disk.content.back() = 'b';
    EXPECT_THAT([&] { std::ignore = reader->read_bytes(disk.content.size() - 2, 2); },
                throws_error(ErrorKind::kUnavailable, "replica is corrupt"))
        << read_count;
    disk.content.back() = 'a';
    EXPECT_EQ(reader->read_bytes(disk.content.size() - 2, 2), "aa");
  }
}

TEST(ReplicaReaderTest, HashesAtMostTwiceWithoutSavedChecksums) {
  FakeDisk disk;
  const std::unique_ptr<FileReader> reader = open_replica(disk);
  for (size_t offset = 0; offset < disk.content.size(); offset += kBlockBytes)
    EXPECT_EQ(reader->read_bytes(offset, 1), "a");
  EXPECT_LE(disk.read_bytes, 3 * disk.content.size());
}

TEST(ReplicaReaderTest, ChargesRetainedChecksumsUpToEighthOfCache) {
  constexpr uint64_t kCacheBytes = 4096;
  Cache cache({.memory_bytes = kCacheBytes});
  const ObjectChunkCache chunk_cache(cache);
  FakeDisk disk;
  std::vector<std::unique_ptr<FileReader>> readers;
  for (int index = 0; index < 100; ++index) {
    readers.push_back(open_replica(disk));
    for (int read_count = 0; read_count < 3; ++read_count) {
      JobCache(cache).erase_entries_with_prefix({"block-checksums/"});
      const std::optional<Reservation> filler =
          JobCache(cache).try_reserve(kCacheBytes - cache.get_statistics().reserved_bytes - 100);
      EXPECT_EQ(readers.back()->read_bytes(0, 1), "a");
    }
  }
  EXPECT_GT(cache.get_statistics().reserved_bytes, kCacheBytes / 16);
  EXPECT_LE(cache.get_statistics().reserved_bytes, kCacheBytes / 8);
  readers.clear();
  EXPECT_EQ(cache.get_statistics().reserved_bytes, 0);
}

}  // namespace
}  // namespace exactsplit
