#include "input/io/read_pipeline.h"

#include <random>

#include "common/file.h"
#include "unit/input/input_fixture.h"
#include "unit/temporary_directory.h"
#include "unit/wait_until.h"

namespace exactsplit {
namespace {

constexpr uint64_t kChunkBytes = 100'000;
constexpr size_t kColumnCount = 40;
constexpr size_t kGroupCount = 3;

class FakeObjectReader final : public FileReader {
 public:
  explicit FakeObjectReader(ByteView content) : FileReader("s3://a/b", {"1", content.size()}), content_(content) {}

  [[nodiscard]] bool is_remote() const override { return true; }
  [[nodiscard]] size_t get_merged_read_size() const override { return merged_read_size; }

  size_t merged_read_size = size_t{4} << 20;
  std::atomic<bool> is_available = true;
  mutable std::atomic<int> failure_count = 0;

 private:
  void read_range(uint64_t offset, std::span<char> destination) const override {
    if (!is_available) throw_unavailable("outage {}", ++failure_count);
    content_.copy(destination.data(), destination.size(), offset);
    count_request(destination.size());
  }

  ByteView content_;
};

class ReadPipelineTest : public testing::Test {
 protected:
  void create_pipeline(uint64_t cache_bytes) {
    std::ranges::generate(content_, std::minstd_rand(1));
    reader_->set_counters(counters_);
    pipeline_.emplace(job_cache_.emplace(cache_.emplace(CacheOptions{.memory_bytes = cache_bytes})));
  }

  [[nodiscard]] std::vector<FileExtent> list_chunks(size_t column) const {
    std::vector<FileExtent> extents;
    for (size_t group = 0; group < kGroupCount; ++group) {
      const uint64_t offset = (group * kColumnCount + column) * kChunkBytes;
      extents.push_back({reader_, {offset, offset + kChunkBytes}});
    }
    return extents;
  }

  void plan_columns(size_t stride, size_t repeat_count = 1) {
    for (size_t index = 0; index < kColumnCount * repeat_count; ++index) {
      extents_.push_back(list_chunks(index / repeat_count * stride % kColumnCount));
      reads_.push_back(pipeline_->plan_read(extents_.back()));
    }
  }

  void consume_read(size_t index) {
    for (const auto& [reader, bytes] : extents_[index]) {
      EXPECT_TRUE(reads_[index]->take_extent(*reader, bytes.begin) == content_.substr(bytes.begin, bytes.size()));
      EXPECT_LE(cache_->get_statistics().reserved_bytes, job_cache_->get_capacity_bytes() / 4);
    }
    reads_[index].reset();
  }

  void consume_all_reads(TaskRunner&& runner) {
    runner.run_parallel(reads_.size(), [this](size_t index) { consume_read(index); });
  }

  Bytes content_ = Bytes(kGroupCount * kColumnCount * kChunkBytes, '\0');
  std::shared_ptr<FakeObjectReader> reader_ = std::make_shared<FakeObjectReader>(content_);
  std::shared_ptr<ReadCounters> counters_ = std::make_shared<ReadCounters>();
  std::optional<Cache> cache_;
  std::optional<JobCache> job_cache_;
  std::optional<ReadPipeline> pipeline_;
  std::vector<std::vector<FileExtent>> extents_;
  std::vector<std::unique_ptr<ReadPipeline::Read>> reads_;
};

TEST_F(ReadPipelineTest, FetchesEachRowGroupWithOneRequestForShuffledAndRepeatedColumns) {
  create_pipeline(uint64_t{1} << 30);
  plan_columns(17, 2);
  // As Dataset::prefetch_reads does. Otherwise the requests' boundaries would depend on which thread starts first.
  pipeline_->prefetch_from(0);
  consume_all_reads(FourThreadRunner());
  EXPECT_EQ(counters_->request_count, kGroupCount);
  EXPECT_EQ(counters_->byte_count, content_.size());
  EXPECT_TRUE(wait_until([this] { return cache_->get_statistics().reserved_bytes == 0; }));
}

TEST_F(ReadPipelineTest, FetchesEachByteOnceWhicheverThreadStartsFirst) {
  create_pipeline(uint64_t{1} << 30);
  plan_columns(17, 2);
  consume_all_reads(FourThreadRunner());
  EXPECT_EQ(counters_->byte_count, content_.size());
  EXPECT_TRUE(wait_until([this] { return cache_->get_statistics().reserved_bytes == 0; }));
}

TEST_F(ReadPipelineTest, MergesUpToTheSizeThatTheReaderPrefers) {
  create_pipeline(uint64_t{1} << 30);
  reader_->merged_read_size = 10 * kChunkBytes;
  plan_columns(1);
  consume_all_reads(TaskRunner());
  EXPECT_EQ(counters_->request_count, kGroupCount * kColumnCount / 10);
}

TEST_F(ReadPipelineTest, MergesFourMebibytesOfLocalFileButNoLargeGaps) {
  constexpr size_t kExtentCount = 8;
  create_pipeline(uint64_t{1} << 30);
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "input";
  replace_file(path, content_);
  const InputStorage storage;
  const std::shared_ptr<FileReader> reader = open_file(path, fetch_file_status(path, storage), storage);
  reader->set_counters(counters_);
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    extents_.push_back({{reader, {index * kMebibyte, (index + 1) * kMebibyte}}});
    reads_.push_back(pipeline_->plan_read(extents_.back()));
  }
  for (uint64_t index = 1; index <= kExtentCount; ++index) {
    const uint64_t offset = kExtentCount * kMebibyte + index * 40'000;
    extents_.push_back({{reader, {offset, offset + 8'000}}});
    reads_.push_back(pipeline_->plan_read(extents_.back()));
  }
  consume_all_reads(TaskRunner());
  EXPECT_EQ(counters_->request_count, kExtentCount / 4 + kExtentCount);
}

TEST_F(ReadPipelineTest, MergesFewerColumnsWhenMemoryIsShort) {
  create_pipeline(uint64_t{16} << 20);
  plan_columns(1);
  consume_all_reads(TaskRunner());
  EXPECT_LE(counters_->request_count, kGroupCount * kColumnCount / 4);
  EXPECT_EQ(counters_->byte_count, content_.size());
}

TEST_F(ReadPipelineTest, ReadsFromScratchMemoryWhenNothingCanBeReserved) {
  create_pipeline(uint64_t{16} << 20);
  job_cache_->resize_state_reservation(uint64_t{16} << 20);
  const auto read = pipeline_->plan_read(list_chunks(0));
  EXPECT_EQ(read->take_extent(*reader_, 0).size(), kChunkBytes);
  EXPECT_TRUE(wait_until([this] { return counters_->request_count == kGroupCount; }));
}

TEST_F(ReadPipelineTest, RepeatsFailedRequestsWholeAfterAnOutage) {
  create_pipeline(uint64_t{1} << 30);
  reader_->is_available = false;
  plan_columns(1);
  pipeline_->prefetch_from(0);
  EXPECT_THAT([&] { pipeline_->plan_read(list_chunks(0))->take_extent(*reader_, 0); }, is_unavailable("outage"));
  ASSERT_TRUE(wait_until([this] { return reader_->failure_count == kGroupCount + 1; }));
  reader_->is_available = true;
  consume_all_reads(FourThreadRunner());
  EXPECT_EQ(counters_->request_count, kGroupCount);
}

TEST_F(ReadPipelineTest, ReturnsTheRightBytesForRandomOverlappingExtents) {
  create_pipeline(uint64_t{32} << 20);
  std::mt19937 random(1);
  extents_.resize(300);
  for (std::vector<FileExtent>& extents : extents_) {
    for (size_t count = 1 + random() % 5; count > 0; --count) {
      const uint64_t offset = random() % (content_.size() - kChunkBytes);
      extents.push_back({reader_, {offset, offset + 1 + random() % kChunkBytes}});
    }
    reads_.push_back(pipeline_->plan_read(extents));
  }
  consume_all_reads(FourThreadRunner());
}

}  // namespace
}  // namespace exactsplit
