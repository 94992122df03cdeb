#include "input/read_plan.h"

#include <numeric>

#include "input/io/read_statistics.h"
#include "unit/input/input_fixture.h"
#include "unit/input/parquet_encoding.h"
#include "unit/store/minio_server.h"

namespace exactsplit {
namespace {

constexpr uint64_t kRowCount = 200'000;
constexpr uint64_t kColumnBytes = kRowCount * sizeof(float);
constexpr uint64_t kColumnCount = 8;
constexpr uint64_t kRequestsPerRead = 2;  // Over plain HTTP, a second response confirms each read.

// One row group on S3. Each cell is its row index plus its column index.
class ReadPlanTest : public InputTest {
 protected:
  ReadPlanTest() {
    start_minio_server();
    put_file(parquet::WriterProperties::Builder().enable_write_page_index());
    job_.input.paths = {"s3://test-bucket/planned.parquet"};
  }

  static void put_file(parquet::WriterProperties::Builder* properties) {
    NamedArrays columns;
    for (uint64_t column = 0; column < kColumnCount; ++column) {
      std::vector<float> values(kRowCount);
      std::iota(values.begin(), values.end(), column);
      arrow::FloatBuilder builder;
      PARQUET_THROW_NOT_OK(builder.AppendValues(values));
      columns.emplace_back(std::to_string(column), *builder.Finish());
    }
    get_test_s3_client()->put_object({kTestBucket, "planned.parquet"},
                                     encode_parquet(columns, properties->disable_dictionary()->build()));
  }

  static void check_read(const Dataset& dataset, const ColumnRead& read) {
    Numbers expected(read.rows.size());
    std::iota(expected.begin(), expected.end(), std::stod(read.column_name) + read.rows.begin);
    EXPECT_EQ(read_numbers(dataset, read.column_name, read.rows), expected);
  }
};

TEST_F(ReadPlanTest, SharesOneRequestBetweenShardsAndOmitsSkippedTasks) {
  const Dataset dataset = open_dataset();
  const auto list_reads = [](uint64_t task_index) -> ColumnReads {
    const uint64_t first_row = task_index % 2 * kRowCount / 2;
    return {{std::to_string(task_index / 2), {first_row, first_row + kRowCount / 2}}};
  };
  ReadPlan plan(dataset, 2 * kColumnCount, list_reads);
  plan.skip_tasks({0, kColumnCount});
  runner_.run_parallel(kColumnCount, [&](size_t index) {
    const PlannedReads reads = plan.start_task(kColumnCount + index);
    check_read(dataset, list_reads(kColumnCount + index).front());
  });
  EXPECT_EQ(dataset.get_read_counters().request_count, 3 * kRequestsPerRead)
      << "the footer, the offset index and the data";
  EXPECT_EQ(dataset.get_read_counters().byte_count / kRequestsPerRead / kColumnBytes, kColumnCount / 2);
}

TEST_F(ReadPlanTest, WrongListChangesNoValue) {
  const Dataset dataset = open_dataset();
  ReadPlan plan(dataset, 1, [](uint64_t) { return ColumnReads{{"absent", {0, 9}}, {"1", {0, 9}}, {"2", {0, 0}}}; });
  const PlannedReads reads = plan.start_task(0);
  check_read(dataset, {"1", {5, kRowCount}});
  check_read(dataset, {"0", {kRowCount - 1, kRowCount}});
}

TEST_F(ReadPlanTest, FetchesOnlyThePagesThatTheOffsetIndexLocates) {
  const Dataset dataset = open_dataset();
  check_read(dataset, {"3", {kRowCount - 10'000, kRowCount}});
  EXPECT_EQ(dataset.get_read_counters().request_count, 3 * kRequestsPerRead);
  EXPECT_LT(dataset.get_read_counters().byte_count / kRequestsPerRead, kColumnBytes / 4);
}

TEST_F(ReadPlanTest, FetchesOnlyTheFirstPagesForTheFirstRowsWithoutAnIndex) {
  put_file(parquet::WriterProperties::Builder().disable_write_page_index());
  const Dataset dataset = open_dataset();
  check_read(dataset, {"3", {0, 10'000}});
  EXPECT_EQ(dataset.get_read_counters().request_count, 2 * kRequestsPerRead);
  EXPECT_LT(dataset.get_read_counters().byte_count / kRequestsPerRead, kColumnBytes / 4);
}

}  // namespace
}  // namespace exactsplit
