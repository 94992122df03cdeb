#include "shard/bin_source.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <numeric>
#include <random>

#include "blocks/block_store.h"
#include "blocks/job_blocks.h"
#include "input/dataset.h"
#include "input/inspection/file_inspection.h"
#include "input/stripe_map.h"
#include "model/job.h"
#include "shard/block_export.h"
#include "shard/coarse_column.h"
#include "unit/jobs/simulated_cluster.h"

namespace exactsplit {
namespace {

constexpr uint64_t kRowCount = 2 * kMaxStripeRows + 70'001;
constexpr RowRange kAllRows{0, kRowCount};

// Has no disk.
struct Storage {
  explicit Storage(uint64_t cache_bytes)
      : cache({.memory_bytes = cache_bytes}), store({.memory_bytes = cache_bytes}, cache) {}

  Cache cache;
  BlockStore store;
};

// One worker's state for a job on three stripes.
struct BlockWorker {
  explicit BlockWorker(uint64_t cache_bytes = uint64_t{64} << 20) : storage(std::make_shared<Storage>(cache_bytes)) {}
  // A further job on the same worker.
  explicit BlockWorker(std::shared_ptr<Storage> other_storage) : storage(std::move(other_storage)) {}

  // Returns the bins of the rows that `shard` stands for in file order, without any block.
  [[nodiscard]] std::vector<uint16_t> bin_input(const BinSource& source, RowRange shard,
                                                const ManifestColumn& binned_column) const {
    std::vector<uint16_t> bins;
    const auto add_values = [&](auto values) {
      for (const double value : values) {
        bins.push_back(std::isnan(value)
                           ? binned_column.get_missing_bin()
                           : std::ranges::lower_bound(binned_column.edges, value) - binned_column.edges.begin());
      }
    };
    for (const RowRange rows : source.list_input_ranges(shard))
      dataset.read_numbers(binned_column.name, rows,
                           [&](uint64_t, NumericBatch batch) { std::visit(add_values, batch); });
    return bins;
  }

  TaskRunner task_runner;
  std::shared_ptr<Storage> storage;
  JobCache job_cache{storage->cache};
  JobBlocks blocks{job_cache, &storage->store};
  std::shared_ptr<const Job> job = std::make_shared<Job>(parse_job(create_synthetic_job(kRowCount, 24)));
  Dataset dataset{
      std::make_shared<Inventory>(build_inventory(job->input, {}, task_runner)), *job, {}, job_cache, task_runner};
  JobContext context{
      .job = job, .dataset = &dataset, .cache = &job_cache, .blocks = &blocks, .task_runner = &task_runner};
  ManifestColumn column = create_numeric_column("risk_score", {100, 300, 450, 500, 550, 600, 700});
  const ManifestColumn* column_pointer = &column;
  ColumnSpan columns{&column_pointer, 1};
  BinSource source{context};
};

std::vector<uint16_t> read_bins(const BinSource& source, RowRange shard, const ManifestColumn& column) {
  std::vector<uint16_t> bins;
  source.read_bins(shard, column, Reuse::kExpected,
                   [&](std::span<const uint16_t> part) { bins.insert(bins.end(), part.begin(), part.end()); });
  return bins;
}

RowRange select_rows(std::mt19937& random) {
  const uint64_t begin = random() % kRowCount;
  return {begin, begin + 1 + random() % (kRowCount - begin)};
}

TEST(BinSourceTest, GroupsEachStripesRowsByTreatment) {
  const BlockWorker worker;
  const RowClasses classes = *worker.source.get_classes(kAllRows);
  EXPECT_EQ(classes, worker.source.order_rows<uint8_t>(kAllRows, *get_row_classes(worker.context, kAllRows)));
  size_t run_count = 1;
  for (size_t row = 1; row < kRowCount; ++row) run_count += classes[row] / 2 != classes[row - 1] / 2 ? 1 : 0;
  EXPECT_EQ(run_count, 3 * worker.job->settings.treatment.values.size());
}

TEST(BinSourceTest, ReadsAnyShardFromBlocksOfWholeStripes) {
  const BlockWorker prepared;
  prepared.source.prepare_blocks(kAllRows, prepared.column);
  for (int seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    const RowRange shard = select_rows(random);
    const BlockWorker fresh;
    const std::vector<uint16_t> expected =
        fresh.source.order_rows<uint16_t>(shard, fresh.bin_input(fresh.source, shard, fresh.column));
    EXPECT_FALSE(fresh.source.has_blocks(shard, fresh.column));
    EXPECT_EQ(read_bins(fresh.source, shard, fresh.column), expected) << seed;
    EXPECT_TRUE(prepared.source.has_blocks(shard, prepared.column)) << seed;
    EXPECT_TRUE(prepared.source.list_reads(shard, prepared.columns).empty()) << seed;
    EXPECT_EQ(read_bins(prepared.source, shard, prepared.column), expected) << seed;
    EXPECT_EQ(*prepared.source.get_classes(shard), *fresh.source.get_classes(shard)) << seed;
    EXPECT_EQ(export_blocks(prepared.source, shard, prepared.columns),
              export_blocks(BlockWorker().source, shard, fresh.columns))
        << seed;
  }
}

// Few selected rows are not packed for the consumer, so a missing block ends the collection of the others.
TEST(BinSourceTest, PassesSelectedBinsOnceWhicheverBlocksExist) {
  for (int seed = 0; seed < 12; ++seed) {
    std::mt19937 random(seed);
    const BlockWorker worker;
    const bool has_all_blocks = seed % 3 == 0;
    worker.source.prepare_blocks({0, has_all_blocks ? kRowCount : kRowCount * 2 / 3}, worker.column);
    const RowRange shard{random() % 1000, kRowCount};
    const std::vector<uint16_t> all_bins =
        worker.source.order_rows<uint16_t>(shard, worker.bin_input(worker.source, shard, worker.column));
    std::vector<uint64_t> mask((shard.size() + 63) / 64);
    std::vector<uint16_t> expected;
    for (size_t row = 0; row < shard.size(); row += 1 + random() % 5) {
      mask[row / 64] |= uint64_t{1} << row % 64;
      expected.push_back(all_bins[row]);
    }
    const RowSelection selection(mask, shard.size());
    const auto append_to = [](std::vector<uint16_t>& bins) -> BinConsumer {
      return [&bins](std::span<const uint16_t> part) { bins.insert(bins.end(), part.begin(), part.end()); };
    };
    std::vector<uint16_t> streamed_bins;
    std::vector<uint16_t> packed_bins;
    std::vector<uint16_t> observed_bins;
    const auto read_packed_rows = [&](const PackedRows& rows) {
      rows.read_bins(selection, {0, shard.size()}, append_to(packed_bins));
    };
    const bool is_observed = seed % 2 == 0;
    worker.source.read_selected_bins(shard, worker.column, selection, Reuse::kExpected,
                                     {append_to(streamed_bins), read_packed_rows},
                                     is_observed ? append_to(observed_bins) : BinConsumer());
    EXPECT_TRUE(streamed_bins.empty() || (packed_bins.empty() && !has_all_blocks)) << seed;
    EXPECT_TRUE((packed_bins.empty() ? streamed_bins : packed_bins) == expected) << seed;
    EXPECT_TRUE(!is_observed || observed_bins == all_bins) << seed;
  }
}

ManifestColumn create_fine_column() {
  std::vector<double> edges(200);
  std::iota(edges.begin(), edges.end(), 580);
  return create_numeric_column("risk_score", edges);
}

TEST(BinSourceTest, ReadsCoarseColumnOfSampleFromFineBlocks) {
  const BlockWorker worker;
  const ManifestColumn fine = create_fine_column();
  const ManifestColumn coarse = coarsen_column(fine);
  BinSource sample(worker.source, {{10, 5000}, {9000, kMaxStripeRows + 7}, {2 * kMaxStripeRows, kRowCount}});
  sample.add_coarse_column(coarse, fine);
  const std::vector<uint16_t> expected =
      sample.order_rows<uint16_t>(kAllRows, worker.bin_input(sample, kAllRows, coarse));
  EXPECT_EQ(read_bins(sample, kAllRows, coarse), expected);
  EXPECT_FALSE(sample.has_blocks(kAllRows, coarse));
  worker.source.prepare_blocks(kAllRows, fine);
  EXPECT_TRUE(sample.has_blocks(kAllRows, coarse));
  EXPECT_EQ(read_bins(sample, kAllRows, coarse), expected);
}

TEST(BinSourceTest, SampleOfSharedScanLeavesFineBlocksForOtherJob) {
  const BlockWorker first;
  const BlockWorker second(first.storage);
  const ManifestColumn fine = create_fine_column();
  const ManifestColumn coarse = coarsen_column(fine);
  const auto check_sample = [&](const BlockWorker& worker, bool has_blocks) {
    BinSource sample(worker.source, {{10, 5000}, {9000, kMaxStripeRows + 7}, {2 * kMaxStripeRows, kRowCount}});
    sample.add_coarse_column(coarse, fine);
    EXPECT_EQ(sample.has_blocks(kAllRows, coarse), has_blocks);
    EXPECT_EQ(read_bins(sample, kAllRows, coarse),
              sample.order_rows<uint16_t>(kAllRows, worker.bin_input(sample, kAllRows, coarse)));
  };
  check_sample(first, /*has_blocks=*/false);
  check_sample(second, /*has_blocks=*/true);
  EXPECT_TRUE(second.source.has_blocks({2 * kMaxStripeRows, kRowCount}, fine));
  const BlockWorker alone;
  EXPECT_EQ(read_bins(second.source, kAllRows, fine), read_bins(alone.source, kAllRows, fine));
}

TEST(BinSourceTest, SharedScanBuildsEachBlockOnceAlthoughBlocksExceedMemory) {
  const BlockWorker first(/*cache_bytes=*/uint64_t{24} << 20);
  const BlockWorker second(first.storage);
  std::deque<ManifestColumn> columns;
  std::vector<double> edges(1000);
  for (int index = 0; index < 60; ++index) {
    std::iota(edges.begin(), edges.end(), index);
    const ManifestColumn& column = columns.emplace_back(create_numeric_column("risk_score", edges));
    const std::vector<uint16_t> bins = read_bins(first.source, kAllRows, column);
    ASSERT_TRUE(second.source.has_blocks(kAllRows, column)) << index;
    ASSERT_EQ(read_bins(second.source, kAllRows, column), bins) << index;
  }
  EXPECT_FALSE(second.source.has_blocks(kAllRows, columns[45]));
}

TEST(BinSourceTest, FindsImportWithoutRoomOnlyWhileItIsPinned) {
  const BlockWorker sender;
  const BlockWorker receiver(/*cache_bytes=*/0);
  constexpr RowRange kShard{1000, kRowCount};
  const Bytes encoded = export_blocks(sender.source, kShard, sender.columns);
  std::shared_ptr<void> pin = import_blocks(receiver.source, kShard, receiver.columns, encoded);
  EXPECT_TRUE(receiver.source.has_blocks(kShard, receiver.column));
  EXPECT_EQ(read_bins(receiver.source, kShard, receiver.column), read_bins(sender.source, kShard, sender.column));
  pin.reset();
  EXPECT_FALSE(receiver.source.has_blocks(kShard, receiver.column));
  EXPECT_THROW(import_blocks(receiver.source, kShard, receiver.columns, encoded.substr(0, encoded.size() - 1)), Error);
  EXPECT_THROW(import_blocks(receiver.source, kAllRows, receiver.columns, encoded), Error);
}

TEST(BinSourceTest, FindsImportThatReplacesThePinnedBlockOfAnotherFilter) {
  constexpr RowRange kShard{0, kMaxStripeRows};
  BlockWorker worker;
  Job job = *worker.job;
  job.settings.filter = {{.column = "risk_score", .comparison = Comparison::kLess, .number = -1}};
  JobContext context = worker.context;
  context.job = std::make_shared<Job>(job);
  const BinSource source(context);
  const BlockTable& table = source.get_block_table();
  const BlockColumn& column = source.describe_column(worker.column);
  const auto pieces = source.get_pieces(kShard);
  const Piece& piece = pieces->pieces.at(0);
  const auto create_block = [&](uint64_t checksum_offset) {
    BlockDescription description = table.describe_block(nullptr, RangeSet(kShard));
    description.rules_checksum += checksum_offset;
    return BlockWriter(worker.job_cache, kShard.size(), worker.column.get_bin_count()).finish_block(description);
  };
  table.insert_block(piece, column, create_block(2), /*is_complete=*/false);
  const std::shared_ptr<void> pin = pin_blocks(source, kShard, worker.column);
  EXPECT_FALSE(table.contains_block(piece, column));
  const Buffer content = create_block(0);
  const SharedBuffer import = table.import_block(piece, column, {content.get_span<char>().data(), content.size()});
  EXPECT_TRUE(table.contains_block(piece, column));
}

TEST(BinSourceTest, DiscardsBlockInAnotherRowOrder) {
  const BlockWorker worker;
  constexpr RowRange kShard{0, kMaxStripeRows};
  const std::vector<uint16_t> expected =
      worker.source.order_rows<uint16_t>(kShard, worker.bin_input(worker.source, kShard, worker.column));
  const Bytes other_rows = export_blocks(worker.source, {kMaxStripeRows, 2 * kMaxStripeRows}, worker.columns);
  import_blocks(worker.source, kShard, worker.columns, other_rows);
  EXPECT_EQ(read_bins(worker.source, kShard, worker.column), expected);
}

}  // namespace
}  // namespace exactsplit
