#include "jobs/train/cutoff_step.h"

#include "model/job.h"
#include "scoring/balance.h"
#include "scoring/cutoff_search.h"

namespace exactsplit {

std::unique_ptr<Step> create_cutoff_step(const JobContext& context, const Manifest& manifest,
                                         const NodeCounter& counter, std::span<const PolicyNode> nodes, Scope scope,
                                         ProgressRange progress) {
  const Settings& settings = context.job->settings;
  const auto search_node = [&settings](const CutoffSettings& cutoff, const PolicyNode& node,
                                       HistogramView<const uint64_t> histogram) {
    return encode_cutoff_result(search_cutoff(settings, cutoff, node.counts, histogram));
  };
  return create_score_step({context, manifest, counter, nodes, settings.cutoffs, search_node}, scope, progress);
}

PolicyCutoff read_cutoff_entry(const Settings& settings, const Manifest& manifest, const PolicyNode& node,
                               uint32_t cutoff_index, ByteView entry) {
  const CutoffSettings& cutoff = settings.cutoffs.at(cutoff_index);
  CutoffResult result = decode_cutoff_result(entry);
  if (cutoff.objective == Objective::kUplift && result.status == CutoffStatus::kSelected) {
    check_balance(settings, cutoff.score, node.id, node.counts, result.counts);
  }
  std::optional<double> threshold;
  if (result.edge_index) threshold = manifest.find_column(cutoff.score)->edges.at(*result.edge_index);
  return {cutoff.name, node.id, result.status, threshold, result.treatment, std::move(result.counts), result.value};
}

}  // namespace exactsplit
