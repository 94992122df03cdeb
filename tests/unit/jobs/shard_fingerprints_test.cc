#include "shard/shard_fingerprints.h"

#include <gtest/gtest.h>

#include "input/dataset.h"
#include "input/inventory/file_inspection.h"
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
  }

  void add_first_columns(RowRange rows, size_t column_count) const {
    fingerprints.add_columns(rows, std::span(column_pointers).first(column_count), [](const auto&...) {});
  }

  [[nodiscard]] std::string compute_fingerprint(RowRange rows) const {
    return fingerprints.compute_fingerprint(rows, column_pointers).to_string();
  }

  TaskRunner task_runner;
  Cache cache{{.memory_bytes = uint64_t{64} << 20}};
  JobCache job_cache{cache};
  std::shared_ptr<const Job> job = create_job();
  Dataset dataset{std::make_shared<Inventory>(build_inventory(job->input, {}, task_runner)), *job, "", job_cache,
                  task_runner};
  JobContext context{.job = job, .dataset = &dataset, .cache = &job_cache, .task_runner = &task_runner};
  std::vector<ManifestColumn> columns;
  std::vector<const ManifestColumn*> column_pointers;
  BinSource bin_source{context};
  ShardFingerprints fingerprints{context, bin_source};
};

TEST(ShardFingerprintsTest, DoesNotBinAddedColumnsAgainAfterShardIsTrimmed) {
  const FingerprintWorker worker;
  worker.add_first_columns({100, 30'000}, worker.columns.size());
  const uint64_t initial_miss_count = worker.cache.get_statistics().miss_count;
  EXPECT_EQ(worker.compute_fingerprint({100, 20'000}), FingerprintWorker().compute_fingerprint({100, 20'000}));
  EXPECT_LT(worker.cache.get_statistics().miss_count - initial_miss_count, worker.columns.size());
}

TEST(ShardFingerprintsTest, MatchesNewWorkerAfterEachChangeOfShard) {
  const FingerprintWorker worker;
  size_t column_count = 0;
  for (const RowRange rows : {RowRange{0, 30'000}, {0, 29'999}, {0, 9'000}, {0, 20'000}, {5, 10'000}, {0, 1}}) {
    worker.add_first_columns(rows, column_count += 3);
    const RowRange trimmed{rows.begin, rows.end / 2 + 1};
    EXPECT_EQ(worker.compute_fingerprint(trimmed), FingerprintWorker().compute_fingerprint(trimmed)) << rows.end;
  }
}

}  // namespace
}  // namespace exactsplit
