#include "jobs/train/fingerprint_builder.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>

#include "input/dataset.h"
#include "jobs/reuse/cached_step.h"
#include "jobs/reuse/result_cache.h"
#include "jobs/train/fingerprint_entries.h"
#include "jobs/train/row_fingerprint_step.h"
#include "model/job.h"
#include "model/reader_rules.h"
#include "step/extended_step.h"

namespace exactsplit {
namespace {

// Release 0.5 verifies each bundle whose inventory it can read, and knows only version 1.
uint32_t choose_version(const JobContext& context) {
  if (context.job->settings.sums) return 2;
  return context.job->fingerprint_version.value_or(
      reader_rules::kSecondFingerprint.applies_to(context.dataset->get_reader_version()) ? 2 : 1);
}

// Sums the columns that no pass reads.
class ColumnSumStep final : public Step {
 public:
  ColumnSumStep(const ColumnSums& column_sums, std::vector<const ManifestColumn*> columns, double progress)
      : column_sums_(column_sums), columns_(std::move(columns)), progress_(progress) {}

  [[nodiscard]] StepLayout get_layout() const override {
    StepLayout layout{"fingerprint", {}, progress_, progress_};
    for (uint32_t index = 0; index * kTileColumnCount < columns_.size(); ++index)
      layout.tiles.push_back({.group_index = index, .partial_bytes = kTileColumnCount * sizeof(uint64_t)});
    return layout;
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    return column_sums_.list_reads(shard, get_columns({tile_index}));
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    return append_column_sums({}, column_sums_.compute_sums(shard, get_columns(task)));
  }

  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) override {
    return append_column_sums({}, add_partials(task, partials));
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    TileResult result;
    add_fingerprint_entries(column_sums_, get_columns(task), add_partials(task, partials), result.entries);
    return result;
  }

 private:
  static constexpr size_t kTileColumnCount = 32;

  [[nodiscard]] ColumnSpan get_columns(const TileTask& task) const {
    const ColumnSpan columns = std::span(columns_).subspan(task.tile_index * kTileColumnCount);
    return columns.first(std::min(kTileColumnCount, columns.size()));
  }

  [[nodiscard]] std::vector<uint64_t> add_partials(const TileTask& task, std::span<const ByteView> partials) const {
    std::vector<ByteView> views(partials.begin(), partials.end());
    return take_column_sums(views, get_columns(task).size());
  }

  const ColumnSums& column_sums_;
  std::vector<const ManifestColumn*> columns_;
  double progress_;
};

std::unique_ptr<Step> create_column_sum_step(const ColumnSums& column_sums, std::vector<const ManifestColumn*> columns,
                                             double progress) {
  const JobContext& context = column_sums.get_source().get_context();
  const ResultCache results(context);
  ByteWriter description;
  description.write_string(column_sums.get_rules_digest());
  for (const ManifestColumn* column : columns) {
    const ResultDigest digest = results.compute_column_digest(*column);
    description.write_raw({digest.data(), digest.size()});
    description.write_varint(column_sums.find_column_index(*column));  // The key of its entry.
  }
  return create_cached_step(std::make_unique<ColumnSumStep>(column_sums, std::move(columns), progress), context,
                            description.take_bytes());
}

}  // namespace

FingerprintBuilder::FingerprintBuilder(const BinSource& source, const Manifest& manifest,
                                       std::span<const ClassCounts> stratum_counts,
                                       std::span<const SumVector> stratum_sums)
    : source_(source), manifest_(manifest), version_(choose_version(source.get_context())) {
  if (version_ == 1) return;
  for (uint32_t stratum_index = 0; stratum_index < stratum_counts.size(); ++stratum_index) {
    for (uint32_t class_index = 0; class_index < stratum_counts[stratum_index].size(); ++class_index)
      fingerprint_ += hash_class_count(class_index, stratum_index, stratum_counts[stratum_index][class_index]);
  }
  for (uint32_t stratum_index = 0; stratum_index < stratum_sums.size(); ++stratum_index)
    fingerprint_ += hash_stratum_sums(stratum_index, stratum_sums[stratum_index]);
  const Job& job = *source.get_context().job;
  if (job.columns.empty()) {
    state_ = State::kComplete;
  } else {
    column_sums_.emplace(source, manifest.select_columns(job.columns));
  }
}

std::vector<const ManifestColumn*> FingerprintBuilder::list_columns(bool includes_features) const {
  const JobContext& context = source_.get_context();
  std::vector<std::string> names;
  for (const JobColumn& column : context.job->columns) {
    if (includes_features || !column.is_feature) names.push_back(column.name);
  }
  std::vector<const ManifestColumn*> columns;
  columns.reserve(names.size());
  for (const uint32_t index : context.dataset->sort_by_storage_order(names))
    columns.push_back(manifest_.find_column(names[index]));
  return columns;
}

std::unique_ptr<Step> FingerprintBuilder::extend_pass(std::unique_ptr<Step> pass) {
  if (!pass || !column_sums_) return pass;
  state_ = State::kAwaitingDecision;
  return append_tiles(std::move(pass),
                      create_column_sum_step(*column_sums_, list_columns(/*includes_features=*/false), 0));
}

std::unique_ptr<Step> FingerprintBuilder::create_step(double progress) {
  if (state_ == State::kComplete) return nullptr;
  state_ = State::kAwaitingDecision;
  std::vector<const ManifestColumn*> columns = list_columns(/*includes_features=*/true);
  if (version_ == 1) return create_row_fingerprint_step(source_, std::move(columns), progress);
  return create_column_sum_step(column_sums_.value(), std::move(columns), progress);
}

void FingerprintBuilder::apply_decision(const ResultEntries& decision) {
  if (state_ != State::kAwaitingDecision) return;
  state_ = State::kComplete;
  fingerprint_ += sum_fingerprint_entries(decision);
  column_sums_.reset();
}

void FingerprintBuilder::write_details(nlohmann::json& details) const {
  details["data_fingerprint"] = fingerprint_.to_string();
  details["fingerprint_version"] = version_;
}

}  // namespace exactsplit
