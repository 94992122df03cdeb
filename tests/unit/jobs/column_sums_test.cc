#include "shard/column_sums.h"

#include <gtest/gtest.h>

#include <numeric>

#include "blocks/job_blocks.h"
#include "input/dataset.h"
#include "input/inspection/file_inspection.h"
#include "model/job.h"
#include "unit/jobs/simulated_cluster.h"

namespace exactsplit {
namespace {

// One worker's state for a job with a filter.
struct FingerprintWorker {
  static std::shared_ptr<const Job> create_job() {
    nlohmann::json document = create_synthetic_job(30'000, 24);
    document["input"]["filter"] = R"([{"column": "risk_score", "op": ">", "value": 500}])"_json;
    return std::make_shared<Job>(parse_job(document));
  }

  FingerprintWorker() {
    for (const auto& column : job->columns) columns.push_back(create_numeric_column(column.name, {0, 0.5, 4, 600}));
    for (const ManifestColumn& column : columns) column_pointers.push_back(&column);
    sums.emplace(bin_source, column_pointers);
  }

  [[nodiscard]] std::vector<uint64_t> compute_sums(RowRange rows) const {
    return sums->compute_sums(rows, column_pointers);
  }

  TaskRunner task_runner;
  Cache cache{{.memory_bytes = uint64_t{64} << 20}};
  JobCache job_cache{cache};
  JobBlocks blocks{job_cache};
  std::shared_ptr<const Job> job = create_job();
  Dataset dataset{
      std::make_shared<Inventory>(build_inventory(job->input, {}, task_runner)), *job, {}, job_cache, task_runner};
  JobContext context{
      .job = job, .dataset = &dataset, .cache = &job_cache, .blocks = &blocks, .task_runner = &task_runner};
  std::vector<ManifestColumn> columns;
  std::vector<const ManifestColumn*> column_pointers;
  BinSource bin_source{context};
  std::optional<ColumnSums> sums;
};

TEST(ColumnSumsTest, AddsUpOverAnyShardsAndTiles) {
  const std::vector<uint64_t> expected = FingerprintWorker().compute_sums({0, 30'000});
  const std::vector<uint64_t> first_sums = FingerprintWorker().compute_sums({0, 7'777});
  const FingerprintWorker worker;
  for (size_t index = 0; index < expected.size(); ++index) {
    const ColumnSpan tile = std::span(worker.column_pointers).subspan(index, 1);
    EXPECT_EQ(first_sums[index] + worker.sums->compute_sums({7'777, 30'000}, tile)[0], expected[index]);
  }
}

TEST(ColumnSumsTest, ObservesNoColumnWhoseSumAnEarlierJobHasCached) {
  FingerprintWorker worker;
  const std::vector<uint64_t> expected = worker.compute_sums({0, 9'000});
  worker.sums.emplace(worker.bin_source, worker.column_pointers);
  const auto expect_no_observer = [](std::span<const BinConsumer> observers) {
    for (const BinConsumer& observe : observers) EXPECT_FALSE(observe);
  };
  EXPECT_EQ(worker.sums->observe_columns({0, 9'000}, worker.column_pointers, expect_no_observer), expected);
  EXPECT_NE(worker.compute_sums({0, 9'001}), expected);
}

TEST(ColumnSumsTest, RejectsAReadOfTooFewRows) {
  const FingerprintWorker worker;
  EXPECT_THROW(worker.sums->observe_columns({0, 9'000}, worker.column_pointers, [](auto /*observers*/) {}), Error);
  EXPECT_EQ(worker.compute_sums({0, 9'000}), FingerprintWorker().compute_sums({0, 9'000}));
}

TEST(ColumnSumsTest, SelectsAnchorColumnsWithTheMostEdgesUntilTheySuffice) {
  for (const auto& [edge_count, expected_count] : {std::pair{4095, 3}, {255, 4}, {254, 5}, {2, 8}}) {
    std::vector<double> edges(edge_count);
    std::iota(edges.begin(), edges.end(), 1);
    std::vector<ManifestColumn> columns;
    for (char name = 'a'; name < 'z'; ++name)
      columns.push_back(create_numeric_column({name}, name % 2 == 0 ? edges : std::vector<double>{1}));
    std::vector<const ManifestColumn*> pointers(columns.size());
    std::iota(pointers.begin(), pointers.end(), columns.data());
    const std::vector<const ManifestColumn*> selected = select_anchor_columns(pointers);
    EXPECT_EQ(selected.size(), expected_count);
    for (const ManifestColumn* column : selected) EXPECT_EQ(column->edges, edges);
  }
}

}  // namespace
}  // namespace exactsplit
