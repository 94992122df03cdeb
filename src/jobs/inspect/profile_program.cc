#include "jobs/inspect/profile_program.h"

#include "cache/cache.h"
#include "input/dataset.h"
#include "jobs/inspect/amount_distribution.h"
#include "jobs/inspect/column_profile.h"
#include "jobs/validation/validation_step.h"
#include "model/job.h"
#include "model/json_field.h"
#include "shard/row_classes.h"
#include "step/staged_program.h"

namespace exactsplit {
namespace {

ColumnProfile merge_profiles(std::span<const ByteView> partials) {
  ColumnProfile profile;
  for (const ByteView partial : partials) profile.add_encoded_profile(partial);
  return profile;
}

// One tile for each column. A decision entry is the JSON of that column's statistics.
class ProfileStep final : public Step {
 public:
  ProfileStep(const JobContext& context, std::vector<std::string> column_names,
              const std::optional<AmountDistribution>& distribution)
      : context_(context),
        distribution_(distribution),
        column_names_(std::move(column_names)),
        column_indices_(context.dataset->sort_by_storage_order(column_names_)) {}

  [[nodiscard]] StepLayout get_layout() const override {
    constexpr uint64_t kEntryCount = ColumnProfile::kDistinctSampleCapacity + RepetitionSample::kCapacity;
    StepLayout layout{.phase = "profile", .progress_begin = 0, .progress_end = 1};
    for (uint32_t index = 0; index < column_names_.size(); ++index) {
      layout.tiles.push_back(
          {.group_index = index,
           .partial_bytes = DistinctSample::kTypicalEntryBytes * kEntryCount + LabelSample::kMaxEncodedBytes});
    }
    return layout;
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    const auto sampled_rows = get_sampled_rows(shard);
    const Settings& settings = context_.job->settings;
    const auto row_classes = settings.treatment.column || !settings.filter.empty() ? get_row_classes(context_, shard)
                                                                                   : std::make_shared<RowClasses>();
    ColumnProfile profile(*sampled_rows, *row_classes);
    const RowPredicate is_ignored = ignore_filtered_rows(context_, shard, shard);
    context_.dataset->read_cells(get_column_name(task), shard, profile, is_ignored);
    if (auto sink = profile.create_large_integer_sink())
      context_.dataset->read_cells(get_column_name(task), shard, *sink, is_ignored);
    return profile.encode_profile();
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    return {{get_column_name({tile_index}), shard}};
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    return merge_profiles(partials).encode_profile();
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    nlohmann::json statistics = merge_profiles(partials).convert_to_json();
    statistics["name"] = get_column_name(task);
    return {.entries = {{column_indices_[task.tile_index], statistics.dump()}}};
  }

 private:
  using SampledRows = const std::vector<SampledRow>;

  [[nodiscard]] std::vector<SampledRow> select_rows(RowRange shard) const {
    const LabelSettings& label = context_.job->settings.label;
    if (!distribution_) {
      return LabelSample::select_rows(
          context_.dataset->read_texts(label.column, shard, ignore_filtered_rows(context_, shard, shard)), label,
          shard.begin);
    }
    // A filtered row has no label.
    const auto classes = get_row_classes(context_, shard);
    const auto select_by_range = [&](const AmountRanges& ranges) {
      TextColumn labels{.texts = {label.values[kNegativeLabel], label.values[kPositiveLabel], ""}};
      for (const uint8_t range : ranges.list_row_ranges(context_, shard, *classes))
        labels.codes.push_back((*classes)[labels.codes.size()] == kFilteredRowClass ? kLabelCount : range % 2);
      return LabelSample::select_rows(labels, label, shard.begin);
    };
    std::vector<SampledRow> rows;
    for (uint8_t first_label = 0;
         const AmountRanges& ranges : distribution_->list_labels(context_.job->settings.get_treatment_count())) {
      for (SampledRow row : select_by_range(ranges)) {
        row.label += first_label;
        rows.push_back(row);
      }
      first_label += kLabelCount;
    }
    std::ranges::stable_sort(rows, {}, &SampledRow::offset);
    return rows;
  }

  [[nodiscard]] std::shared_ptr<SampledRows> get_sampled_rows(RowRange shard) const {
    const CacheKey key{
        fmt::format("label-sample/{}/{}-{}", compute_row_class_digest(context_), shard.begin, shard.end)};
    return context_.cache->find_or_create_object<SampledRows>(key, [&] {
      const auto rows = std::make_shared<SampledRows>(select_rows(shard));
      return SizedObject<SampledRows>{rows, std::span(*rows).size_bytes()};
    });
  }

  [[nodiscard]] const std::string& get_column_name(const TileTask& task) const {
    return column_names_[column_indices_[task.tile_index]];
  }

  const JobContext& context_;
  const std::optional<AmountDistribution>& distribution_;
  std::vector<std::string> column_names_;
  std::vector<uint32_t> column_indices_;  // By tile.
};

class ProfileProgram final : public StagedProgram {
 public:
  explicit ProfileProgram(JobContext context) : context_(std::move(context)) {
    add_stage([this] { return context_.job->settings.sums ? create_validation_step(context_, 0) : nullptr; },
              [this](const ResultEntries& decision) { read_validation_decision(context_, decision); });
    add_stage([this] { return AmountDistribution::create_step(context_, 0); },
              [this](const ResultEntries& decision) { distribution_.emplace(decision); });
    add_stage([this] { return create_job_profile_step(); },
              [this](const ResultEntries& decision) {
                for (const auto& [index, entry] : decision) columns_.push_back(nlohmann::json::parse(entry));
              });
  }

  JobOutput build_output() override {
    const uint64_t row_count = context_.dataset->get_row_count();
    const nlohmann::json result = {{"format", 1}, {"row_count", row_count}, {"columns", columns_}};
    return {result.dump() + "\n", {{"row_count", row_count}}};
  }

 private:
  std::unique_ptr<Step> create_job_profile_step() {
    std::vector<std::string> names(context_.job->columns.size());
    std::ranges::transform(context_.job->columns, names.begin(), &JobColumn::name);
    return std::make_unique<ProfileStep>(context_, std::move(names), distribution_);
  }

  JobContext context_;
  std::optional<AmountDistribution> distribution_;  // Of an outcome.
  std::vector<nlohmann::json> columns_;
};

}  // namespace

void validate_profile_request(const nlohmann::json& parameters, const Job& job) {
  JsonField(parameters, "parameters").check_keys({});
  if (job.columns.empty()) throw_refused("cannot profile the input: $.features lists no column");
}

std::unique_ptr<JobProgram> create_profile_program(const JobContext& context) {
  return std::make_unique<ProfileProgram>(context);
}

}  // namespace exactsplit
