#include "jobs/validation/validation_step.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/canonical_json.h"
#include "input/dataset.h"
#include "model/job.h"
#include "scoring/class_counts.h"
#include "shard/amount_reader.h"
#include "shard/class_summary.h"
#include "shard/row_classes.h"
#include "step/summary_step.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxDisplayedValueBytes = 200;

class ValidationStep final : public SummaryStep {
 public:
  ValidationStep(const JobContext& context, double progress_end)
      : SummaryStep("validate", {0, progress_end}), context_(context) {}

  Bytes compute_partial(const TileTask& /*task*/, RowRange shard) override {
    return summarize_row_classes(context_, shard);
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    ClassSummary summary(context_.job->settings.get_class_count());
    for (const ByteView partial : partials) summary.add_encoded_summary(partial);
    return summary.encode_summary();
  }

 private:
  const JobContext& context_;
};

std::string quote_value(const std::string& value) {
  if (value.size() <= kMaxDisplayedValueBytes) return quote_text(value);
  return fmt::format("{}... ({} bytes)", quote_text(value.substr(0, kMaxDisplayedValueBytes)), value.size());
}

// Returns a heading and one line for each unknown value, or the empty string if there is none.
std::string describe_unknown_values(const Dataset& dataset, std::string_view role, const std::string& column,
                                    std::span<const std::string> declared_values, const UnknownValues& unknown) {
  if (unknown.get_values().empty()) return "";
  std::vector<std::string> quoted_values(declared_values.size());
  std::ranges::transform(declared_values, quoted_values.begin(), quote_value);
  std::string text = fmt::format("\n{} column {}: expected one of [{}], found", role, quote_text(column),
                                 fmt::join(quoted_values, ", "));
  if (unknown.get_values().size() == UnknownValues::kMaxValueCount) {
    text += fmt::format(" (first {} values in byte order)", UnknownValues::kMaxValueCount);
  }
  for (const auto& [value, occurrences] : unknown.get_values()) {
    const RowLocation location = dataset.locate_row(occurrences.first_row);
    text += fmt::format("\n  {}: row_count={}, first in {} at row_index={}", quote_value(value), occurrences.row_count,
                        location.uri, location.row_index);
  }
  return text;
}

[[noreturn]] void throw_unknown_values(const JobContext& context, const ClassSummary& summary) {
  const Settings& settings = context.job->settings;
  throw_invalid_input(
      "cannot validate the input: unknown label or treatment in {} of {} rows; correct the rows, declare the values in "
      "label or treatment.values, or exclude the rows with input.filter on a column that the "
      "treatment does not affect{}{}",
      summary.invalid_row_count, context.dataset->get_row_count() + context.dataset->get_pruned_row_count(),
      describe_unknown_values(*context.dataset, "label", settings.label.column, settings.label.values,
                              summary.unknown_labels),
      describe_unknown_values(*context.dataset, "treatment", settings.treatment.column.value_or(""),
                              settings.treatment.values, summary.unknown_treatments));
}

}  // namespace

std::unique_ptr<Step> create_validation_step(const JobContext& context, double progress_end) {
  return std::make_unique<ValidationStep>(context, progress_end);
}

RowTotals read_validation_decision(const JobContext& context, const ResultEntries& decision) {
  ClassSummary summary(context.job->settings.get_class_count());
  summary.add_encoded_summary(SummaryStep::get_sum(decision));
  if (summary.invalid_amounts.row_count > 0) throw_invalid_amounts(context, summary.invalid_amounts);
  if (summary.invalid_row_count > 0) throw_unknown_values(context, summary);

  const uint64_t row_count = count_rows(summary.class_counts);
  if (row_count + summary.filtered_row_count != context.dataset->get_row_count()) {
    throw_internal("cannot validate the input: row_count={} and filtered_row_count={}, expected a sum of {}", row_count,
                   summary.filtered_row_count, context.dataset->get_row_count());
  }
  summary.filtered_row_count += context.dataset->get_pruned_row_count();
  if (row_count == 0) {
    throw_invalid_input("cannot validate the input: input.filter removes all {} rows", summary.filtered_row_count);
  }
  return {std::move(summary.class_counts), row_count, summary.filtered_row_count};
}

void check_treatment_rows(const Settings& settings, const ClassCounts& class_counts) {
  if (!settings.treatment.column) return;
  std::vector<std::string> violations;
  for (uint32_t treatment = 0; treatment < settings.get_treatment_count(); ++treatment) {
    const uint64_t row_count = count_treatment_rows(class_counts, treatment);
    if (row_count >= settings.min_treatment_rows) continue;
    violations.push_back(
        fmt::format("treatment {} has {} rows", quote_value(settings.treatment.values[treatment]), row_count));
  }
  if (violations.empty()) return;
  throw_invalid_input(
      "cannot validate the input: {}; expected at least min_treatment_rows={}; remove the value from treatment.values "
      "or lower min_treatment_rows",
      fmt::join(violations, ", "), settings.min_treatment_rows);
}

}  // namespace exactsplit
