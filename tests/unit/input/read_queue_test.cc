#include "input/io/read_queue.h"

#include <fcntl.h>
#include <unistd.h>

#include "unit/input/input_fixture.h"
#include "unit/input/parquet_encoding.h"

namespace exactsplit {
namespace {

class ReadQueueTest : public InputTest {
 protected:
  Inventory pin_content() {
    write_file("content", content_);
    return {{{get_path("content"), fetch_file_status(get_path("content"), {}).version, content_.size()}}};
  }

  const Bytes content_ = generate_random_bytes(job_cache_.get_max_queue_bytes() * 3 / 4 + 1);
  const Inventory inventory_ = pin_content();
  PinnedFiles files_{inventory_, {}};
  ReadQueue queue_{files_, job_cache_};
};

TEST_F(ReadQueueTest, ReturnsEachUnalignedRangeOnce) {
  const std::vector<FileRange> ranges = {{0, {4090, 4100}}, {0, {0, 1}}, {0, {777, content_.size()}}};
  ASSERT_TRUE(queue_.try_start_reads(ranges));
  for (const FileRange& range : ranges) {
    EXPECT_TRUE(queue_.take_bytes(range).bytes == content_.substr(range.bytes.begin, range.bytes.size()));
    EXPECT_EQ(queue_.take_bytes(range).bytes, "");
  }
}

TEST_F(ReadQueueTest, DeclinesReadsBeyondItsReservation) {
  const std::vector<FileRange> first = {{0, {0, content_.size()}}};
  const std::vector<FileRange> second = {{0, {1, content_.size()}}};
  ASSERT_TRUE(queue_.try_start_reads(first));
  EXPECT_EQ(cache_.get_statistics().reserved_bytes, job_cache_.get_max_queue_bytes());
  EXPECT_FALSE(queue_.try_start_reads(second));
  queue_.take_bytes(first.front());
  EXPECT_EQ(cache_.get_statistics().reserved_bytes, 0);
  EXPECT_TRUE(queue_.try_start_reads(second));
}

TEST_F(ReadQueueTest, DiscardsBytesOfChangedFile) {
  const std::vector<FileRange> ranges = {{0, {0, 10}}};
  write_file("content", "prefix" + content_);
  ASSERT_TRUE(queue_.try_start_reads(ranges));
  EXPECT_EQ(queue_.take_bytes(ranges.front()).bytes, "");
}

TEST_F(InputTest, ReadsParquetColumnsThatAreAbsentFromPageCache) {
  job_.columns = {{"1"}, {"2"}, {"3"}, {"4"}};
  NamedArrays arrays;
  for (const JobColumn& column : job_.columns) {
    arrays.emplace_back(column.name, parse_array(arrow::int32(), fmt::format("[0, 7, {0}, 8{0}, 9, 0]", column.name)));
  }
  write_file("a.parquet",
             encode_parquet(arrays, parquet::WriterProperties::Builder().max_row_group_length(2)->build()));
  const Dataset dataset = open_dataset();
  const int descriptor = open(get_path("a.parquet").c_str(), O_RDONLY);
  fsync(descriptor);
  for (const JobColumn& column : job_.columns) {
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    EXPECT_EQ(read_texts(dataset, column.name, RowRange{1, 5}), (Texts{"7", column.name, "8" + column.name, "9"}));
  }
  close(descriptor);
}

}  // namespace
}  // namespace exactsplit
