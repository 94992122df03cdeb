#include "jobs/train/cutoff_builder.h"

#include <algorithm>
#include <ranges>
#include <type_traits>

#include "jobs/train/column_step.h"
#include "jobs/train/policy_nodes.h"
#include "model/job.h"
#include "scoring/cutoff/cutoff_search.h"
#include "scoring/randomization/balance.h"
#include "scoring/sums/sum_cutoff_search.h"

namespace exactsplit {
namespace {

TreePointer pool_roots(const Tree& tree, StratumSpan strata, const Settings& settings) {
  ClassCounts counts(settings.get_class_count());
  SumVector sums(settings.sums ? settings.get_treatment_count() : 0);
  for (const uint32_t index : tree.list_roots()) {
    counts = add_counts(strata[index].expand_counts(*tree[index].counts, counts.size()), counts);
    sums = add_sums(strata[index].expand_sums(tree[index].get_totals().sums, sums.size()), sums);
  }
  return std::make_shared<const Tree>(std::vector<ClassCounts>{counts}, std::vector<SumVector>{sums});
}

// The result's counts and treatment refer to the treatments of `stratum`.
template <typename Histogram>
CutoffResult search_in_stratum(const Stratum& stratum, CutoffSettings cutoff, TotalsView totals,
                               const Histogram& histogram) {
  if (cutoff.treatment) {
    const auto match = std::ranges::find(stratum.treatments, *cutoff.treatment);
    if (match == stratum.treatments.end()) {
      return {.status = cutoff.min_selected_fraction == 0 ? CutoffStatus::kEmpty : CutoffStatus::kInfeasible,
              .counts = ClassCounts(totals.counts.size()),
              .sums = SumVector(totals.sums.size())};
    }
    cutoff.treatment = match - stratum.treatments.begin();
  }
  if constexpr (std::is_same_v<Histogram, SumHistogram>) {
    return search_sum_cutoff(*stratum.settings, cutoff, totals, histogram);
  } else {
    return search_cutoff(*stratum.settings, cutoff, totals.counts, histogram);
  }
}

}  // namespace

CutoffBuilder::CutoffBuilder(const BinSource& source, const Manifest& manifest, StratumSpan strata, TreePointer tree)
    : source_(source),
      settings_(source.get_context().job->settings),
      manifest_(manifest),
      strata_(strata),
      tree_(std::move(tree)),
      pooled_tree_(pool_roots(*tree_, strata, settings_)),
      pooled_stratum_(create_strata(settings_, {{std::nullopt, *(*pooled_tree_)[0].counts}}).front()),
      policy_order_(list_nodes_in_policy_order(*tree_)),
      policy_indices_(tree_->size()) {
  for (uint32_t index = 0; index < tree_->size(); ++index) policy_indices_[policy_order_[index]] = index;
}

SearchScope CutoffBuilder::get_search_scope(const CutoffSettings& cutoff) const {
  if (cutoff.scope == Scope::kLeaf) return SearchScope::kLeaf;
  return settings_.treatment.strata && !is_searched_by_stratum(cutoff) ? SearchScope::kAllRows : SearchScope::kRoot;
}

const Stratum& CutoffBuilder::get_stratum(SearchScope scope, const TreeNode& node) const {
  return scope == SearchScope::kAllRows ? pooled_stratum_ : strata_[node.stratum_index];
}

std::unique_ptr<Step> CutoffBuilder::create_step(SearchScope scope, double progress) const {
  const TreePointer& tree = scope == SearchScope::kAllRows ? pooled_tree_ : tree_;
  ColumnStepInput input{source_, tree, scope == SearchScope::kLeaf ? tree->list_leaves() : tree->list_roots()};
  for (const CutoffSettings& cutoff : settings_.cutoffs) {
    const ManifestColumn* score = manifest_.find_column(cutoff.score);
    if (get_search_scope(cutoff) == scope && std::ranges::count(input.columns, score) == 0)
      input.columns.push_back(score);
  }
  input.evaluate_histogram = [this, scope, tree](const ManifestColumn& score, uint32_t node_index,
                                                 HistogramView<uint64_t> histogram, SumHistogramView sums,
                                                 ResultEntries& entries) {
    const TreeNode& node = (*tree)[node_index];
    const Stratum& stratum = get_stratum(scope, node);
    const auto search_cutoffs = [&](const auto& compacted) {
      for (uint64_t index = 0; index < settings_.cutoffs.size(); ++index) {
        const CutoffSettings& cutoff = settings_.cutoffs[index];
        if (get_search_scope(cutoff) != scope || cutoff.score != score.name) continue;
        entries[index << 32 | policy_indices_[node_index]] =
            encode_cutoff_result(search_in_stratum(stratum, cutoff, node.get_totals(), compacted));
      }
    };
    if (settings_.sums) return search_cutoffs(SumHistogram({histogram, {}, sums}, stratum.treatments));
    stratum.visit_compacted_histogram(histogram, search_cutoffs);
  };
  return create_column_step(std::move(input), "cutoffs", progress);
}

void CutoffBuilder::apply_decision(const ResultEntries& decision) {
  for (const auto& [key, entry] : decision) {
    const CutoffSettings& cutoff = settings_.cutoffs.at(key >> 32);
    const TreeNode& node = (*tree_)[policy_order_.at(static_cast<uint32_t>(key))];
    const Stratum& stratum = get_stratum(get_search_scope(cutoff), node);
    CutoffResult result = decode_cutoff_result(entry);
    if (cutoff.objective == Objective::kUplift && result.status == CutoffStatus::kSelected) {
      check_balance(*stratum.settings, cutoff.score, node.id, *node.counts, result.counts, stratum.text);
    }
    std::optional<double> threshold;
    if (result.edge_index) threshold = manifest_.find_column(cutoff.score)->edges.at(*result.edge_index);
    if (result.treatment) result.treatment = stratum.treatments.at(*result.treatment);
    cutoffs_[key] = {.name = cutoff.name,
                     .node = node.id,
                     .status = result.status,
                     .threshold = threshold,
                     .treatment = result.treatment,
                     .counts = stratum.expand_counts(result.counts, settings_.get_class_count()),
                     .value = result.value,
                     .stratum = stratum.text,
                     .sums = stratum.expand_sums(result.sums, settings_.get_treatment_count())};
  }
}

std::vector<PolicyCutoff> CutoffBuilder::list_cutoffs() const {
  const auto cutoffs = std::views::values(cutoffs_);
  return {cutoffs.begin(), cutoffs.end()};
}

}  // namespace exactsplit
