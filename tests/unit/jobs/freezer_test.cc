#include "jobs/freeze/freezer.h"

#include <gmock/gmock.h>

#include <mutex>
#include <ranges>

#include "jobs/freeze/column_freezer.h"
#include "jobs/memory/memory_demand.h"
#include "model/job.h"
#include "model/manifest.h"
#include "unit/input/input_fixture.h"
#include "unit/jobs/program_driver.h"
#include "unit/quantile/quantile_fixture.h"

namespace exactsplit {
namespace {

const DriverOptions kFaultOptions{.worker_count = 3,
                                  .shard_count = 5,
                                  .thread_count = 2,
                                  .reshard_probability = 0.3,
                                  .restart_probability = 0.2,
                                  .repeat_probability = 0.3};

// One worker that only freezes. Its output is the manifest's digest.
class FreezeOnlyProgram : public JobProgram {
 public:
  FreezeOnlyProgram(JobContext context, const CacheOptions& cache_options, FrozenColumnCallback on_frozen_column)
      : cache_(cache_options), context_(std::move(context)), freezer_(context_, std::move(on_frozen_column)) {
    context_.cache = &job_cache_;
  }

  std::unique_ptr<Step> create_step() override { return freezer_.create_step(0.25, 0.75); }
  void apply_decision(const ResultEntries& decision) override { freezer_.apply_decision(decision); }
  JobOutput build_output() override {
    if (context_.job->settings.filter.empty()) {
      EXPECT_EQ(cache_.get_statistics().memory_bytes + cache_.get_statistics().disk_bytes,
                cache_.get_statistics().reserved_bytes);
    }
    return {freezer_.take_manifest().compute_digest()};
  }

 private:
  Cache cache_;
  JobCache job_cache_{cache_};
  JobContext context_;
  Freezer freezer_;
};

class FreezerTest : public InputTest {
 protected:
  void use_synthetic_input(uint64_t row_count) {
    job_.input.paths = {fmt::format("synthetic://loans?rows={}&features=10", row_count)};
    job_.max_bins = 256;
    for (int index = 0; index < 10; ++index) job_.columns.push_back({fmt::format("f{:04}", index)});
  }

  std::string compute_expected_digest() {
    const Dataset dataset = open_dataset();
    std::vector<ManifestColumn> columns;
    for (const JobColumn& column : job_.columns) {
      std::vector<double> values;
      for (const auto& number : read_numbers(dataset, column.name)) {
        if (number) values.push_back(*number);
      }
      columns.push_back(create_numeric_column(column.name, compute_expected_edges(values, job_.max_bins)));
    }
    return create_manifest(columns).compute_digest();
  }

  std::string freeze_manifest(const DriverOptions& options, const FrozenColumnCallback& on_frozen_column = {}) {
    Dataset dataset = open_dataset();
    cluster_.worker_count = options.worker_count;
    const JobContext context{
        .job = std::make_shared<Job>(job_), .cluster = cluster_, .dataset = &dataset, .task_runner = &runner_};
    ProgramDriver driver(
        [&](uint32_t) { return std::make_unique<FreezeOnlyProgram>(context, cache_options_, on_frozen_column); },
        dataset.get_row_count(), options);
    Bytes digest = driver.run_to_completion().result;
    layouts_ = driver.get_layouts();
    return digest;
  }

  void write_categories(uint32_t category_count) {
    std::string content = "x,c\n0,\n";
    for (uint32_t index = 0; index < category_count; ++index) content += fmt::format("0,c{}\n", index);
    write_file("a.csv", content);
    job_.columns = {{"c", ColumnKind::kCategorical}};
  }

  ClusterShape cluster_;
  CacheOptions cache_options_{.memory_bytes = 64 << 20};
  std::vector<StepLayout> layouts_;
};

TEST_F(FreezerTest, ReturnsEmptyManifestWithoutStepsWhenJobHasNoColumns) {
  write_file("a.csv", "x,y\n1,2\n");
  EXPECT_EQ(freeze_manifest({}), Manifest().compute_digest());
  EXPECT_TRUE(layouts_.empty());
}

TEST_F(FreezerTest, FreezesSmallInputInOneStep) {
  use_synthetic_input(5000);
  EXPECT_EQ(freeze_manifest({.worker_count = 7, .shard_count = 9}), compute_expected_digest());
  EXPECT_EQ(layouts_.size(), 1);
}

TEST_F(FreezerTest, UsesSeveralRoundsForOneShardOfLocalInputBecauseWorkersMayJoin) {
  use_synthetic_input(100'000);
  Dataset dataset = open_dataset();
  EXPECT_TRUE(is_single_round_freeze({.job = std::make_shared<Job>(job_), .dataset = &dataset}));
  job_.input.paths = {"local://data"};
  EXPECT_FALSE(is_single_round_freeze({.job = std::make_shared<Job>(job_), .dataset = &dataset}));
}

TEST_F(FreezerTest, PassesFinalColumnsWithValuesToCallbackWhenOneShardCoversAllRows) {
  use_synthetic_input(100'000);
  std::vector<ManifestColumn> columns;
  const std::string digest =
      freeze_manifest({}, [&](RowRange shard, const ManifestColumn& column, NumericValueSpan values) {
        EXPECT_EQ(std::get<std::span<const float>>(values).size(), shard.size());
        columns.push_back(column);
      });
  EXPECT_EQ(digest, compute_expected_digest());
  EXPECT_EQ(create_manifest(columns).compute_digest(), digest);
  EXPECT_EQ(layouts_.size(), 1);

  EXPECT_EQ(freeze_manifest({.shard_count = 3}), digest);
  EXPECT_EQ(layouts_.size(), 1);
}

TEST_F(FreezerTest, PassesEachCachedShardToCallbackAfterLastRound) {
  constexpr uint64_t kRowCount = 100'000;
  std::string content = "x,y\n";
  for (uint64_t row = 0; row < kRowCount; ++row) content += fmt::format("{},0\n", row);
  write_file("a.csv", content);
  job_.columns = {{"x"}};
  RangeSet reported_rows;
  std::vector<ManifestColumn> columns;
  const auto check_values = [&](RowRange shard, const ManifestColumn& column, NumericValueSpan values) {
    EXPECT_TRUE(std::ranges::equal(std::get<std::span<const float>>(values), std::views::iota(shard.begin, shard.end)));
    static std::mutex mutex;
    const std::scoped_lock lock(mutex);
    reported_rows.insert(shard);
    columns = {column};
  };
  const std::string digest = freeze_manifest({.worker_count = 2, .shard_count = 4}, check_values);
  EXPECT_GT(layouts_.size(), 1);
  EXPECT_EQ(reported_rows.size(), kRowCount);
  EXPECT_EQ(create_manifest(columns).compute_digest(), digest);
  EXPECT_EQ(digest, compute_expected_digest());
}

TEST_F(FreezerTest, ReturnsExactManifestForAnyCacheWhenWorkersRestartAndShardsChange) {
  use_synthetic_input(100'000);
  const std::string expected_digest = compute_expected_digest();
  const TemporaryDirectory spill_directory;
  cluster_.cache_bytes = 200 << 10;
  for (const CacheOptions& options : {CacheOptions{64 << 20}, {0}, {100 << 10, 64 << 20, spill_directory.get_path()}}) {
    cache_options_ = options;
    EXPECT_EQ(freeze_manifest(kFaultOptions), expected_digest);
  }
  for (const StepLayout& layout : layouts_) {
    EXPECT_LE(layout.tiles.size(), 2);
  }
  EXPECT_EQ(layouts_.front().progress_begin, 0.25);
  EXPECT_EQ(layouts_.back().progress_end, 0.75);
}

TEST_F(FreezerTest, HoldsOrSpillsValuesOfFilesWhenWorkersRestartAndShardsChange) {
  std::string content = "a,b,y\n";
  for (uint64_t row = 0; row < 100'000; ++row) content += fmt::format("{}.1,{},0\n", row * row % 99'991, row % 7);
  write_file("a.csv", content);
  job_.columns = {{"a"}, {"b"}};
  const std::string expected_digest = compute_expected_digest();
  const TemporaryDirectory spill_directory;
  for (const CacheOptions& options : {CacheOptions{64 << 20}, {0}, {100 << 10, 64 << 20, spill_directory.get_path()}}) {
    cache_options_ = options;
    EXPECT_EQ(freeze_manifest(kFaultOptions), expected_digest);
  }
}

TEST_F(FreezerTest, ReturnsExactManifestWhenEveryStealableTaskIsStolen) {
  use_synthetic_input(100'000);
  Dataset dataset = open_dataset();
  const JobContext context{
      .job = std::make_shared<Job>(job_), .cluster = {.worker_count = 2}, .dataset = &dataset, .task_runner = &runner_};
  FreezeOnlyProgram member(context, cache_options_, {});
  FreezeOnlyProgram thief(context, cache_options_, {});
  const RowRange shard{0, dataset.get_row_count()};
  size_t stolen_count = 0;
  while (auto step = member.create_step()) {
    auto thief_step = thief.create_step();
    ResultEntries decision;
    TileTask task;
    for (const TileLayout& tile : step->get_layout().tiles) {
      stolen_count += tile.is_stealable ? 1 : 0;
      const Bytes partial = (tile.is_stealable ? thief_step : step)->compute_partial(task, shard);
      decision.merge(step->finalize_tile(task, std::array<ByteView, 1>{partial}).entries);
      ++task.tile_index;
    }
    step.reset();
    thief_step.reset();
    member.apply_decision(decision);
    thief.apply_decision(decision);
  }
  EXPECT_GT(stolen_count, 0);
  EXPECT_EQ(member.build_output().result, compute_expected_digest());
}

TEST_F(FreezerTest, IgnoresFilteredRows) {
  job_ = parse_job(
      {{"input", {{"paths", {directory_.get_path()}}, {"filter", {{{"column", "x"}, {"op", "<"}, {"value", 4}}}}}},
       {"label", {{"column", "y"}}},
       {"features", {"c", "x"}},
       {"categorical", {"c"}}});
  write_file("a.csv", "x,c,y\n3,b,0\n4,removed,0\n1,a,1\n5,b,1\n2,,0\n");
  const Manifest expected =
      create_manifest({create_categorical_column("c", {"a", "b"}), create_numeric_column("x", {1, 2})});
  EXPECT_EQ(freeze_manifest({}), expected.compute_digest());
  EXPECT_EQ(freeze_manifest({.worker_count = 2, .shard_count = 4}), expected.compute_digest());
}

TEST_F(FreezerTest, Accepts65534CategoriesAndRefusesOneMore) {
  write_categories(kMaxEdgeCount);
  EXPECT_EQ(freeze_manifest({.worker_count = 3, .shard_count = 5}), freeze_manifest({}));
  write_categories(kMaxEdgeCount + 1);
  for (const uint32_t shard_count : {1, 5}) {
    EXPECT_THAT([&] { freeze_manifest({.shard_count = shard_count}); }, is_refused("\"c\": it has more than 65534"));
  }
}

}  // namespace
}  // namespace exactsplit
