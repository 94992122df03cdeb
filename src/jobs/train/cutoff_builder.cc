#include "jobs/train/cutoff_builder.h"

#include <algorithm>
#include <ranges>

#include "jobs/train/column_step.h"
#include "jobs/train/policy_nodes.h"
#include "model/job.h"
#include "scoring/balance.h"
#include "scoring/cutoff_search.h"

namespace exactsplit {

CutoffBuilder::CutoffBuilder(const BinSource& source, const Manifest& manifest, TreePointer tree)
    : source_(source),
      settings_(source.get_context().job->settings),
      manifest_(manifest),
      tree_(std::move(tree)),
      policy_order_(list_nodes_in_policy_order(*tree_)),
      policy_indices_(tree_->size()) {
  for (uint32_t index = 0; index < tree_->size(); ++index) policy_indices_[policy_order_[index]] = index;
}

std::unique_ptr<Step> CutoffBuilder::create_step(Scope scope, double progress) const {
  ColumnStepInput input{source_, tree_, scope == Scope::kGlobal ? tree_->list_roots() : tree_->list_leaves()};
  for (const CutoffSettings& cutoff : settings_.cutoffs) {
    const ManifestColumn* score = manifest_.find_column(cutoff.score);
    if (cutoff.scope == scope && std::ranges::count(input.columns, score) == 0) input.columns.push_back(score);
  }
  input.evaluate_histogram = [this, scope](const ManifestColumn& score, uint32_t node_index,
                                           HistogramView<const uint64_t> histogram, ResultEntries& entries) {
    for (uint64_t index = 0; index < settings_.cutoffs.size(); ++index) {
      const CutoffSettings& cutoff = settings_.cutoffs[index];
      if (cutoff.scope != scope || cutoff.score != score.name) continue;
      entries[index << 32 | policy_indices_[node_index]] =
          encode_cutoff_result(search_cutoff(settings_, cutoff, *(*tree_)[node_index].counts, histogram));
    }
  };
  return create_column_step(std::move(input), "cutoffs", progress);
}

void CutoffBuilder::apply_decision(const ResultEntries& decision) {
  for (const auto& [key, entry] : decision) {
    const CutoffSettings& cutoff = settings_.cutoffs.at(key >> 32);
    const TreeNode& node = (*tree_)[policy_order_.at(static_cast<uint32_t>(key))];
    CutoffResult result = decode_cutoff_result(entry);
    if (cutoff.objective == Objective::kUplift && result.status == CutoffStatus::kSelected) {
      check_balance(settings_, cutoff.score, node.id, *node.counts, result.counts);
    }
    std::optional<double> threshold;
    if (result.edge_index) threshold = manifest_.find_column(cutoff.score)->edges.at(*result.edge_index);
    cutoffs_[key] = {cutoff.name, node.id, result.status, threshold, result.treatment, std::move(result.counts),
                     result.value};
  }
}

std::vector<PolicyCutoff> CutoffBuilder::list_cutoffs() const {
  const auto cutoffs = std::views::values(cutoffs_);
  return {cutoffs.begin(), cutoffs.end()};
}

}  // namespace exactsplit
