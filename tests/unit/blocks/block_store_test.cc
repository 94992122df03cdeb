#include "blocks/block_store.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <random>
#include <thread>
#include <utility>

#include "blocks/job_blocks.h"
#include "common/file.h"
#include "unit/temporary_directory.h"
#include "unit/wait_until.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = 60'000;
constexpr uint64_t kSlotBytes = get_charged_size(kBlockBytes) + kSegmentOverheadBytes;
constexpr size_t kCapacity = 30;  // In blocks. Each then has its own segment.

Bytes create_content(const BlockKey& key) {
  Bytes content;
  while (content.size() < kBlockBytes) content += key.stripe + "/" + key.column;
  return content.substr(0, kBlockBytes);
}

BlockKey create_key(const std::string& stripe, size_t index, const std::string& edges = "a") {
  return {stripe, fmt::format("{}{}", edges, index), static_cast<uint32_t>(index / 8)};
}

struct TestWorker {
  explicit TestWorker(const BlockStoreOptions& options, uint64_t cache_bytes = 1)
      : cache({.memory_bytes = cache_bytes,
               .disk_bytes = options.disk_bytes,
               .directory = options.owner.cache_directory}),
        store(options, cache) {}

  Cache cache;
  BlockStore store;
};

struct TestJob {
  explicit TestJob(TestWorker& worker, bool is_preparation = false, const std::string& input = "input")
      : cache(worker.cache), blocks(cache, &worker.store) {
    blocks.configure_job({{input}, is_preparation});
  }
  ~TestJob() { blocks.wait_for_writes(); }

  Buffer create_buffer(const BlockKey& key) {
    Buffer buffer = cache.allocate_buffer(kBlockBytes);
    create_content(key).copy(buffer.get_span<char>().data(), kBlockBytes);
    return buffer;
  }

  void insert_block(const BlockKey& key) {
    blocks.insert_block(key, create_buffer(key));
    if (awaits_each_write) blocks.wait_for_writes();
  }

  bool find_block(const BlockKey& key) {
    const SharedBuffer block = blocks.find_block(key);
    if (block) {
      EXPECT_TRUE(ByteView(block->get_span<char>().data(), block->size()) == create_content(key)) << key.column;
    }
    return block != nullptr;
  }

  // Inserts the missing blocks, and returns the number of the others.
  size_t scan_blocks(const std::string& stripe, size_t count, const std::string& edges = "a",
                     bool is_reversed = false) {
    size_t hit_count = 0;
    for (size_t index = 0; index < count; ++index) {
      const BlockKey key = create_key(stripe, is_reversed ? count - 1 - index : index, edges);
      blocks.prefetch_block(create_key(stripe, index + 3, edges));
      if (find_block(key)) {
        ++hit_count;
      } else {
        insert_block(key);
      }
    }
    return hit_count;
  }

  JobCache cache;
  JobBlocks blocks;
  // Keeps the write queue empty. A search omits writes once it has waited a second for room in that queue.
  bool awaits_each_write = false;
};

// The parameter is BlockStoreOptions::page_cache_bytes.
class BlockStoreTest : public testing::TestWithParam<uint64_t> {
 protected:
  [[nodiscard]] std::vector<fs::path> list_files() const {
    std::vector<fs::path> paths;
    for (const fs::path& directory : list_block_directories(options_.owner))
      std::ranges::copy(list_segment_files(directory), std::back_inserter(paths));
    return paths;
  }

  // Runs one job in a new process.
  [[nodiscard]] size_t restart_and_scan(const std::string& stripe, size_t count) const {
    TestWorker worker(options_);
    return TestJob(worker).scan_blocks(stripe, count);
  }

  TemporaryDirectory directory_;
  BlockStoreOptions options_{.owner = {directory_.get_path() / "cache", "cluster", "s3://store", "", "a:1"},
                             .disk_bytes = kCapacity * kSlotBytes,
                             .memory_bytes = 16 * kMebibyte,
                             .page_cache_bytes = GetParam()};
};

INSTANTIATE_TEST_SUITE_P(IoModes, BlockStoreTest, testing::Values(0, UINT64_MAX));

TEST_P(BlockStoreTest, FindsBlocksAndTheirGroupsAfterRestart) {
  options_.disk_bytes *= 10'000;
  {
    TestWorker worker(options_);
    TestJob job(worker);
    job.awaits_each_write = true;
    EXPECT_EQ(job.scan_blocks("s", 400), 0);
  }
  EXPECT_EQ(restart_and_scan("s", 401), 400);
  EXPECT_EQ(TestWorker(options_).store.get_column_groups("s").count(), 51);
  for (const fs::path& path : list_files())
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

// The blocks exceed the window of prefetches, which then advances by several blocks at a time.
TEST_P(BlockStoreTest, FindsBlocksThatWerePrefetchedTogether) {
  constexpr size_t kBlockCount = 100;
  options_.disk_bytes *= 10'000;
  options_.memory_bytes = 128 * kMebibyte;
  EXPECT_EQ(restart_and_scan("s", kBlockCount), 0);
  TestWorker worker(options_);
  TestJob job(worker);
  for (size_t index = 0; index < kBlockCount; ++index) job.blocks.prefetch_block(create_key("s", index));
  job.blocks.start_prefetches();
  for (size_t index = 0; index < kBlockCount; ++index) EXPECT_TRUE(job.find_block(create_key("s", index))) << index;
}

// The fault is so slow that no wait for the disk outweighs it.
TEST_P(BlockStoreTest, LeavesBlocksOnDiskIfPagesAreExpensiveAndReadsAreDirect) {
  constexpr size_t kBlockCount = 100;
  constexpr size_t kBlocksPerPage = PageFaultBudget::kPageBytes / kBlockBytes;
  options_.disk_bytes *= 10'000;
  options_.memory_bytes = 1024 * kMebibyte;
  TestWorker worker(options_, options_.memory_bytes);
  JobCache cache(worker.cache);
  JobBlocks blocks(cache, &worker.store);
  std::function<void()> idle_task;
  blocks.configure_job({.input_paths = {"input"},
                        .prefault_page = [] { return 1e6; },
                        .run_when_idle = [&](std::function<void()> task) { idle_task = std::move(task); }});
  for (size_t index = 0; index < kBlockCount; ++index) {
    Buffer buffer = cache.allocate_buffer(kBlockBytes);
    create_content(create_key("s", index)).copy(buffer.get_span<char>().data(), kBlockBytes);
    blocks.insert_block(create_key("s", index), std::move(buffer), BlockMemory::kKeepIfCheaper);
  }
  // Returns the number of blocks that are in memory afterwards.
  const auto run_pass = [&] {
    size_t kept_count = 0;
    for (size_t index = 0; index < kBlockCount; ++index) {
      const BlockKey key = create_key("s", index);
      const SharedBuffer block = blocks.find_block(key, BlockMemory::kKeepIfCheaper);
      EXPECT_TRUE(block && ByteView(block->get_span<char>().data(), block->size()) == create_content(key)) << index;
      if (blocks.is_block_in_memory(key)) ++kept_count;
    }
    return kept_count;
  };
  EXPECT_EQ(run_pass(), GetParam() == 0 ? kBlocksPerPage : kBlockCount);
  while (idle_task) std::exchange(idle_task, nullptr)();
  EXPECT_EQ(run_pass(), kBlockCount);
}

TEST_P(BlockStoreTest, ReturnsOnlyIntactBlocksAfterRandomDamage) {
  options_.disk_bytes *= 10;
  EXPECT_EQ(restart_and_scan("s", 40), 0);
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::minstd_rand random(seed + 1);
    const std::vector<fs::path> paths = list_files();
    const fs::path& path = paths[random() % paths.size()];
    Bytes bytes = *read_file(path);
    const Bytes other = *read_file(paths[random() % paths.size()]);
    switch (seed % 5) {
      case 0:
        bytes.resize(random() % bytes.size());
        break;
      case 1:
        bytes[random() % get_table_entry_offset(1)] ^= 1;
        break;
      case 2:
        bytes[kSegmentPageBytes + random() % (5 * kTableEntryBytes)] ^= 1;
        break;
      case 3:
        bytes[kSegmentDataOffset + random() % (bytes.size() - kSegmentDataOffset)] ^= 1;
        break;
      default:
        bytes = bytes.substr(0, kSegmentDataOffset) + other.substr(kSegmentDataOffset);
    }
    replace_file(path, bytes, {.is_durable = false});
    EXPECT_GE(restart_and_scan("s", 40), 30);
    EXPECT_EQ(restart_and_scan("s", 40), 40);
  }
}

TEST_P(BlockStoreTest, KeepsStablePartOfCyclicScanInAnyOrder) {
  TestWorker worker(options_);
  EXPECT_EQ(TestJob(worker).scan_blocks("s", 3 * kCapacity), 0);
  for (const bool is_reversed : {false, true, false})
    EXPECT_EQ(TestJob(worker).scan_blocks("s", 3 * kCapacity, "a", is_reversed), kCapacity);
  EXPECT_LE(measure_cluster_blocks(options_.owner), options_.disk_bytes);
}

TEST_P(BlockStoreTest, FirstSearchFindsPreparedBlocksInMemory) {
  TestWorker worker(options_, 16 * kMebibyte);
  TestJob(worker, /*is_preparation=*/true).scan_blocks("s", 20);
  EXPECT_EQ(TestJob(worker).scan_blocks("s", 20), 20);
  EXPECT_EQ(worker.store.get_statistics().read_bytes, 0);
}

TEST_P(BlockStoreTest, ReplacesLeastRecentlyUsedRowsAtOnce) {
  TestWorker worker(options_);
  for (const char* stripe : {"monday", "tuesday", "monday", "wednesday"}) {
    std::ignore = TestJob(worker).scan_blocks(stripe, kCapacity / 2);
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  EXPECT_EQ(TestJob(worker).scan_blocks("wednesday", kCapacity / 2), kCapacity / 2);
  EXPECT_EQ(TestJob(worker).scan_blocks("monday", kCapacity / 2), kCapacity / 2);
  EXPECT_LE(measure_cluster_blocks(options_.owner), options_.disk_bytes);
}

TEST_P(BlockStoreTest, ReplacesEarlierEdgesInPreparationOrSecondSearch) {
  TestWorker worker(options_);
  EXPECT_EQ(TestJob(worker).scan_blocks("s", kCapacity), 0);
  for (const size_t expected_count : {size_t{0}, size_t{0}, kCapacity})
    EXPECT_EQ(TestJob(worker).scan_blocks("s", kCapacity, "b"), expected_count);
  EXPECT_EQ(TestJob(worker, /*is_preparation=*/true).scan_blocks("s", kCapacity, "c"), 0);
  EXPECT_EQ(TestJob(worker).scan_blocks("s", kCapacity, "c"), kCapacity);
}

// Each segment has 10 blocks, of which the later jobs use 5.
TEST_P(BlockStoreTest, ReplacesUnusedBlocksOfUsedSegmentsInSecondSearch) {
  constexpr size_t kCount = 5 * kCapacity;
  options_.disk_bytes = 2 * kCount * get_charged_size(kBlockBytes) + 40 * kSegmentOverheadBytes;
  TestWorker worker(options_);
  {
    TestJob job(worker);
    job.awaits_each_write = true;
    for (size_t index = 0; index < 2 * kCount; ++index)
      job.insert_block(create_key("s", index / 2, index % 2 == 0 ? "kept" : "unused"));
  }
  for (const size_t expected_count : {size_t{0}, size_t{0}, kCount / 2}) {
    TestJob job(worker);
    job.awaits_each_write = true;
    EXPECT_EQ(job.scan_blocks("s", kCount, "kept"), kCount);
    EXPECT_NEAR(job.scan_blocks("s", kCount / 2, "new"), expected_count, 3);
  }
}

TEST_P(BlockStoreTest, ListsRowsOfGroupsThatHaveAllColumnsOfTheJob) {
  {
    TestWorker worker(options_);
    TestJob job(worker);
    for (const BlockCoverage coverage : {BlockCoverage{0, 100, 1}, {0, 10, 1}, {0, 60, 2}, {0, 100, 3}}) {
      const BlockKey key{"s", fmt::format("{}/{}", coverage.column_tag, coverage.end_row), 5, false, coverage};
      job.blocks.insert_block(key, job.create_buffer(key));
    }
  }
  const std::vector<StripePart> parts =
      TestWorker(options_).store.list_complete_groups("s", Bytes(6, 2), ColumnTagSet().set(1).set(2));
  RangeSet rows;
  for (const StripePart& part : parts) {
    if (part.column_groups[5]) rows.insert(part.rows);
  }
  EXPECT_EQ(rows, RangeSet({0, 60}));
}

TEST_P(BlockStoreTest, ReleasesSpaceOfBlocksWhoseEntriesWereLost) {
  options_.disk_bytes *= 10'000;
  EXPECT_EQ(restart_and_scan("s", 40), 0);
  for (const fs::path& path : list_files()) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(get_table_entry_offset(1))) << Bytes(40 * kTableEntryBytes, '\0');
  }
  const size_t kept_count = list_files().size();
  EXPECT_LE(TestWorker(options_).store.get_statistics().disk_bytes, kept_count * 2 * kSlotBytes);
  EXPECT_LE(measure_cluster_blocks(options_.owner), kept_count * 2 * kSlotBytes);
  EXPECT_EQ(restart_and_scan("s", 40), kept_count);
}

TEST_P(BlockStoreTest, GivesTheRoomOfExpendableBlocksToOthers) {
  const auto create_expendable_key = [](size_t index) {
    return BlockKey{"rows", fmt::format("anchors{}", index), kNoColumnGroup, /*is_expendable=*/true};
  };
  {
    TestWorker worker(options_);
    TestJob job(worker);
    for (size_t index = 0; index < kCapacity + 1; ++index)
      job.blocks.insert_block(create_expendable_key(index), job.create_buffer(create_expendable_key(index)));
    EXPECT_TRUE(job.find_block(create_expendable_key(0)));
  }
  TestWorker worker(options_);
  TestJob job(worker);
  EXPECT_TRUE(worker.store.get_column_groups("rows").none());
  job.blocks.announce_stripe("rows");
  EXPECT_FALSE(job.blocks.can_store_block(kBlockBytes));
  EXPECT_TRUE(job.blocks.can_keep_block(kBlockBytes));
  EXPECT_EQ(job.scan_blocks("rows", kCapacity), 0);
  EXPECT_EQ(job.scan_blocks("rows", kCapacity), kCapacity);
}

TEST_P(BlockStoreTest, SharesDiskLimitWithSpillFile) {
  TestWorker worker(options_);
  EXPECT_EQ(TestJob(worker).scan_blocks("s", kCapacity), 0);
  {
    TestJob job(worker);
    for (size_t index = 0; index < kCapacity / 2; ++index) {
      job.cache.insert_buffer({std::to_string(index)}, job.create_buffer({"spill"}), SpillPolicy::kAllowed);
      EXPECT_NE(job.cache.find_buffer({std::to_string(index)}), nullptr);
      EXPECT_LE(worker.cache.get_statistics().disk_bytes + measure_cluster_blocks(options_.owner), options_.disk_bytes);
    }
  }
  EXPECT_TRUE(wait_until([&] { return TestJob(worker).scan_blocks("s", kCapacity) == kCapacity; }));
  EXPECT_EQ(worker.cache.get_statistics().disk_bytes, 0);
}

TEST_P(BlockStoreTest, GivesEachWorkerItsOwnDirectoryAgain) {
  BlockStoreOptions other_options = options_;
  other_options.owner.listen_address = "a:2";
  for (const size_t expected_count : {0, 5, 5}) {
    std::swap(options_, other_options);
    TestWorker first(options_);
    TestWorker second(other_options);
    EXPECT_EQ(TestJob(first).scan_blocks(options_.owner.listen_address, 5), expected_count);
    EXPECT_EQ(TestJob(second).scan_blocks(other_options.owner.listen_address, 5), expected_count);
  }
  options_.is_temporary = true;
  EXPECT_EQ(restart_and_scan("a:1", 5) + restart_and_scan("a:2", 5), 10);
  options_.owner.cluster_id = "other";
  EXPECT_EQ(restart_and_scan("a:1", 5), 0);
}

TEST_P(BlockStoreTest, TemporaryWorkerLeavesFilesOnlyAfterPreparation) {
  options_.is_temporary = true;
  EXPECT_EQ(restart_and_scan("s", 5), 0);
  EXPECT_TRUE(fs::is_empty(options_.owner.cache_directory));
  {
    TestWorker worker(options_);
    EXPECT_EQ(TestJob(worker, /*is_preparation=*/true).scan_blocks("s", 5), 0);
  }
  EXPECT_EQ(restart_and_scan("s", 5), 5);
}

TEST_P(BlockStoreTest, TemporaryWorkerKeepsBlockInMemoryFromSecondRead) {
  EXPECT_EQ(restart_and_scan("s", 1), 0);
  options_.is_temporary = true;
  TestWorker worker(options_, /*cache_bytes=*/8 * kMebibyte);
  TestJob job(worker);
  const BlockKey key = create_key("s", 0);
  EXPECT_TRUE(job.find_block(key));
  const bool is_direct_io = GetParam() == 0;
  EXPECT_EQ(job.blocks.is_block_in_memory(key), is_direct_io);
  EXPECT_TRUE(job.find_block(key));
  EXPECT_TRUE(job.blocks.is_block_in_memory(key));
}

TEST_P(BlockStoreTest, DropsOnlyBlocksOfOneInput) {
  {
    TestWorker worker(options_);
    for (const char* input : {"a", "b"}) std::ignore = TestJob(worker, false, input).scan_blocks(input, 5);
    const std::vector<InputSummary> dropped = worker.store.drop_inputs(create_input_label({"a"}).id);
    ASSERT_EQ(dropped.size(), 1);
    EXPECT_EQ(dropped[0].label.description, "a");
    EXPECT_EQ(dropped[0].totals.block_count, 5);
  }
  EXPECT_EQ(restart_and_scan("a", 5), 0);
  EXPECT_EQ(restart_and_scan("b", 5), 5);
}

TEST_P(BlockStoreTest, RecoversWhenDirectoryIsDeleted) {
  TestWorker worker(options_);
  EXPECT_EQ(TestJob(worker).scan_blocks("s", 5), 0);
  fs::remove_all(options_.owner.cache_directory);
  EXPECT_EQ(TestJob(worker).scan_blocks("s", 5), 0);
  EXPECT_EQ(TestJob(worker).scan_blocks("s", 5), 5);
}

TEST_P(BlockStoreTest, MissesWhenDirectoryCannotBeCreated) {
  std::ofstream(options_.owner.cache_directory) << "a file";
  EXPECT_EQ(restart_and_scan("s", 5) + restart_and_scan("s", 5), 0);
}

TEST_P(BlockStoreTest, RemovesFreeDirectoryAfterSevenIdleDaysOrWithoutItsStore) {
  EXPECT_EQ(restart_and_scan("s", 1), 0);
  remove_abandoned_directories(options_.owner.cache_directory);
  ASSERT_EQ(list_files().size(), 1);
  {
    const TestWorker worker(options_);
    fs::last_write_time(list_files()[0], fs::file_time_type::clock::now() - std::chrono::days(8));
    remove_abandoned_directories(options_.owner.cache_directory);
    EXPECT_EQ(list_files().size(), 1);
  }
  remove_abandoned_directories(options_.owner.cache_directory);
  EXPECT_EQ(list_files().size(), 0);
  options_.owner.store_uri = directory_.get_path() / "deleted";
  EXPECT_EQ(restart_and_scan("s", 1), 0);
  remove_abandoned_directories(options_.owner.cache_directory);
  EXPECT_EQ(list_files().size(), 0);
}

TEST_P(BlockStoreTest, ReturnsExactBytesUnderConcurrentJobsAndDrops) {
  TestWorker worker(options_);
  std::vector<std::jthread> threads(4);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index] {
      for (size_t round = 0; round < 12; ++round) {
        std::ignore = TestJob(worker).scan_blocks(std::to_string((index + round / 2) % 3), kCapacity / 2);
        if (round == 3 * index) worker.store.drop_inputs(std::nullopt);
      }
    });
  }
  threads.clear();
  worker.store.drop_inputs(std::nullopt);
  EXPECT_EQ(worker.store.get_statistics().disk_bytes, 0);
  EXPECT_EQ(list_files().size(), 0);
}

}  // namespace
}  // namespace exactsplit
