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
#include "step/counter_step.h"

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
                               const Histogram& histogram, Range row_counts) {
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
    return search_sum_cutoff(*stratum.settings, cutoff, totals, histogram, row_counts);
  } else {
    return search_cutoff(*stratum.settings, cutoff, totals.counts, histogram);
  }
}

}  // namespace

struct CutoffBuilder::CutoffInput {
  uint64_t key = 0;
  const CutoffSettings& cutoff;
  const Stratum& stratum;
  const TreeNode& node;
  HistogramView<uint64_t> counts;
  SumHistogramView sums;

  [[nodiscard]] SumHistogram create_sum_histogram() const { return {{counts, {}, sums}, stratum.treatments}; }
};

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
  if (std::ranges::none_of(settings_.cutoffs, std::bind_front(&Settings::needs_sampling_weights, &settings_))) return;
  sampling_context_ = source.get_context();
  const auto job = std::make_shared<Job>(*sampling_context_.job);
  job->settings.sums->sums_sampling_weights = true;
  job->counting_digest += "/sampling weights";
  sampling_context_.job = job;
  sampling_source_.emplace(sampling_context_).set_stratum_texts(source.get_stratum_texts());
}

SearchScope CutoffBuilder::get_search_scope(const CutoffSettings& cutoff) const {
  if (cutoff.scope == Scope::kLeaf) return SearchScope::kLeaf;
  return settings_.treatment.strata && !is_searched_by_stratum(cutoff) ? SearchScope::kAllRows : SearchScope::kRoot;
}

const Stratum& CutoffBuilder::get_stratum(SearchScope scope, const TreeNode& node) const {
  return scope == SearchScope::kAllRows ? pooled_stratum_ : strata_[node.stratum_index];
}

std::unique_ptr<Step> CutoffBuilder::create_score_step(const BinSource& source, SearchScope scope, double progress,
                                                       const std::function<bool(const CutoffSettings&)>& is_included,
                                                       std::function<Bytes(const CutoffInput&)> evaluate) const {
  const TreePointer& tree = scope == SearchScope::kAllRows ? pooled_tree_ : tree_;
  ColumnStepInput input{source, tree, scope == SearchScope::kLeaf ? tree->list_leaves() : tree->list_roots()};
  std::vector<uint64_t> cutoff_indices;
  for (uint64_t index = 0; index < settings_.cutoffs.size(); ++index) {
    const CutoffSettings& cutoff = settings_.cutoffs[index];
    if (get_search_scope(cutoff) != scope || !is_included(cutoff)) continue;
    cutoff_indices.push_back(index);
    const ManifestColumn* score = manifest_.find_column(cutoff.score);
    if (std::ranges::count(input.columns, score) == 0) input.columns.push_back(score);
  }
  input.evaluate_histogram = [this, scope, tree, cutoff_indices, evaluate = std::move(evaluate)](
                                 const ManifestColumn& score, uint32_t node_index, HistogramView<uint64_t> histogram,
                                 SumHistogramView sums, ResultEntries& entries) {
    const TreeNode& node = (*tree)[node_index];
    const Stratum& stratum = get_stratum(scope, node);
    for (const uint64_t index : cutoff_indices) {
      const uint64_t key = index << 32 | policy_indices_[node_index];
      const CutoffSettings& cutoff = settings_.cutoffs[index];
      if (cutoff.score == score.name) entries[key] = evaluate({key, cutoff, stratum, node, histogram, sums});
    }
  };
  return create_column_step(std::move(input), "cutoffs", progress);
}

std::unique_ptr<Step> CutoffBuilder::create_fraction_step(SearchScope scope, double progress) const {
  if (!sampling_source_) return nullptr;
  const auto encode_range = [](const CutoffInput& input) {
    const Range row_counts = find_fraction_range(input.cutoff, *input.node.counts, input.create_sum_histogram());
    return encode_counters({row_counts.begin, row_counts.end});
  };
  return create_score_step(*sampling_source_, scope, progress,
                           std::bind_front(&Settings::needs_sampling_weights, &settings_), encode_range);
}

void CutoffBuilder::apply_fraction_decision(const ResultEntries& decision) {
  for (const auto& [key, entry] : decision) {
    ByteReader reader(entry);
    row_count_ranges_[key] = {reader.read_varint(), reader.read_varint()};
  }
}

std::unique_ptr<Step> CutoffBuilder::create_step(SearchScope scope, double progress) const {
  const auto encode_result = [this](const CutoffInput& input) {
    const Range row_counts =
        settings_.needs_sampling_weights(input.cutoff) ? row_count_ranges_.at(input.key) : Range{0, UINT64_MAX};
    CutoffResult result;
    const auto search_histogram = [&](const auto& histogram) {
      result = search_in_stratum(input.stratum, input.cutoff, input.node.get_totals(), histogram, row_counts);
    };
    if (settings_.sums) {
      search_histogram(input.create_sum_histogram());
    } else {
      input.stratum.visit_compacted_histogram(input.counts, search_histogram);
    }
    return encode_cutoff_result(result);
  };
  return create_score_step(source_, scope, progress, [](const CutoffSettings&) { return true; }, encode_result);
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
