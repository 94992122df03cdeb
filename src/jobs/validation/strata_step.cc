#include "jobs/validation/strata_step.h"

#include "common/canonical_json.h"
#include "model/job.h"
#include "shard/row_strata.h"
#include "step/summary_step.h"

namespace exactsplit {
namespace {

class StrataStep final : public SummaryStep {
 public:
  StrataStep(const JobContext& context, double progress)
      : SummaryStep("strata", {progress, progress}), context_(context) {}

  Bytes compute_partial(const TileTask& /*task*/, RowRange shard) override {
    return summarize_row_strata(context_, shard);
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    StrataSummary summary{context_.job->settings.get_class_count()};
    for (const ByteView partial : partials) summary.add_encoded_summary(partial);
    return summary.encode_summary();
  }

 private:
  const JobContext& context_;
};

void check_stratum_rows(const Settings& settings, const std::string& text, CountSpan counts) {
  for (uint32_t treatment = 0; treatment < settings.get_treatment_count(); ++treatment) {
    const uint64_t row_count = count_treatment_rows(counts, treatment);
    if (row_count >= settings.min_treatment_rows || (treatment > 0 && row_count == 0)) continue;
    throw_invalid_input(
        "cannot validate the input: treatment {} has {} rows in stratum {} of column {}; expected at least "
        "min_treatment_rows={}; exclude the stratum with input.filter{}",
        quote_text(settings.treatment.values[treatment]), row_count, quote_text(text),
        quote_text(settings.treatment.strata.value()), settings.min_treatment_rows,
        row_count == 0 ? ", or use a control that every stratum has" : " or lower min_treatment_rows");
  }
}

}  // namespace

std::unique_ptr<Step> create_strata_step(const JobContext& context, double progress) {
  return context.job->settings.treatment.strata ? std::make_unique<StrataStep>(context, progress) : nullptr;
}

StratumCounts read_strata_decision(const Settings& settings, const ResultEntries& decision) {
  StrataSummary summary{settings.get_class_count()};
  summary.add_encoded_summary(SummaryStep::get_sum(decision));
  if (summary.counts.size() > kMaxStratumCount) {
    throw_invalid_input("cannot validate the input: column {} of treatment.strata has more than {} values",
                        quote_text(settings.treatment.strata.value()), kMaxStratumCount);
  }
  for (const auto& [text, counts] : summary.counts) check_stratum_rows(settings, text, counts);
  return {summary.counts.begin(), summary.counts.end()};
}

}  // namespace exactsplit
