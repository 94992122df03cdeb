#include "jobs/checks/checked_columns.h"

#include <algorithm>

#include "jobs/checks/outcome_filter.h"
#include "jobs/checks/weight_check_step.h"
#include "model/job.h"
#include "scoring/randomization/confounding.h"
#include "scoring/sums/propensity_check.h"

namespace exactsplit {

CheckedColumns::CheckedColumns(const JobContext& context, const StratumCounts& stratum_counts) : context_(context) {
  const Settings& settings = context.job->settings;
  scan_.is_training = true;
  scan_.check.column_names = settings.treatment.check_columns;
  scan_.required_count = scan_.named_count = scan_.check.column_names.size();
  for (const auto& [stratum, counts] : stratum_counts) {
    scan_.check.strata.push_back(stratum);
    scan_.totals.insert(scan_.totals.end(), counts.begin(), counts.end());
  }
  const bool needs_check = needs_confounding_check(settings);
  if (needs_check && !context.job->input.is_replay_before_release_07())
    check_outcome_filter(settings, scan_.totals, kBalanceCheckOption);
  if (!needs_check || scan_.check.column_names.empty()) stage_ = Stage::kDone;
}

std::unique_ptr<Step> CheckedColumns::create_step(double progress) {
  if (stage_ == Stage::kDone) return nullptr;
  if (stage_ == Stage::kWeights) return create_weight_check_step(context_, scan_, {progress, progress});
  if (std::unique_ptr<Step> step = scan_.create_level_step(context_, progress)) return step;
  scan_.identify_rows(context_);
  return create_column_scan_step(context_, scan_, {progress, progress});
}

void CheckedColumns::apply_decision(const ResultEntries& decision) {
  if (scan_.needs_level_step(context_)) return scan_.apply_level_decision(context_, decision);
  const Settings& settings = context_.job->settings;
  if (stage_ == Stage::kScan) {
    check_scan_decision(decision);
    stage_ = settings.has_weights() ? Stage::kWeights : Stage::kDone;
    return;
  }
  keep_weight_check_decision(context_, scan_, decision);
  stage_ = Stage::kDone;
  if (!decision.empty())
    throw_propensity_error(settings, encode_confounding_entry(scan_.check.column_names.at(decision.begin()->first), 1),
                           {});
}

void CheckedColumns::check_scan_decision(const ResultEntries& decision) {
  std::vector<ColumnFindings> findings;
  for (const ColumnResults& column : read_column_scan_decision(decision))
    findings.push_back(decode_findings(column.findings));
  if (!context_.job->input.is_replay_before_release_07()) check_dependent_training_rows(scan_.check, findings);
  const auto worst = std::ranges::min_element(findings, {}, [](const ColumnFindings& column) {
    return std::tuple(!column.is_confounded(), column.stratum_index, -column.excess);
  });
  if (context_.job->settings.has_weights() || !worst->is_confounded()) return;
  throw_confounding_error(encode_confounding_entry(scan_.check.column_names[worst - findings.begin()], worst->excess,
                                                   {worst->has_times, worst->range}),
                          kBalanceCheckOption, scan_.check.strata.at(worst->stratum_index));
}

}  // namespace exactsplit
