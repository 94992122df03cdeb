#include "jobs/train/randomization_check.h"

#include <algorithm>

#include "jobs/train/column_step.h"
#include "jobs/train/pass_step.h"
#include "jobs/train/policy_nodes.h"
#include "model/job.h"
#include "scoring/randomization/balance.h"
#include "scoring/randomization/confounding.h"
#include "scoring/sums/propensity_check.h"

namespace exactsplit {

std::unique_ptr<Step> RandomizationCheck::create_confounding_step(const TreePointer& tree,
                                                                  std::vector<const ManifestColumn*> columns,
                                                                  double progress) const {
  if (columns.empty() || !needs_confounding_check(source_.get_context().job->settings)) return nullptr;
  const auto check_column = [columns, tree, strata = strata_](const ManifestColumn& column, uint32_t root_index,
                                                              HistogramView<uint64_t> histogram, SumHistogramView sums,
                                                              ResultEntries& entries) {
    const Stratum& stratum = strata[root_index];
    std::optional<Bytes> entry =
        stratum.settings->sums
            ? create_propensity_entry(*stratum.settings, (*tree)[root_index].get_totals(), column.name, column.kind,
                                      SumHistogram({histogram, {}, sums}, stratum.treatments))
            : create_confounding_entry(column.name, group_bins(column.kind, histogram),
                                       stratum.settings->treatment.design_effect);
    if (entry) {
      const uint64_t column_index = std::ranges::find(columns, &column) - columns.begin();
      entries[column_index << 32 | root_index] = *std::move(entry);
    }
  };
  return create_column_step({source_, tree, tree->list_roots(), std::move(columns), check_column}, "confounding",
                            progress);
}

void RandomizationCheck::add_confounding_entry(uint32_t root_index, const Bytes& entry) {
  merge_confounding_entry(entry, confounding_entries_.try_emplace(root_index, entry).first->second);
}

void RandomizationCheck::apply_confounding_decision(const ResultEntries& decision) {
  for (const auto& [key, entry] : decision) add_confounding_entry(static_cast<uint32_t>(key), entry);
}

void RandomizationCheck::apply_pass_decision(const ResultEntries& decision) {
  for (const auto& [key, entry] : decision) {
    const auto [kind, root_index] = PassKey::decode_key(key);
    if (kind == PassEntryKind::kConfounding) add_confounding_entry(root_index, entry);
  }
}

void RandomizationCheck::check_tree(const Tree& tree, uint32_t complete_depth) {
  if (!confounding_entries_.empty()) {
    const auto& [root_index, entry] = *confounding_entries_.begin();
    const Stratum& stratum = strata_[root_index];
    if (stratum.settings->sums) throw_propensity_error(*stratum.settings, entry, stratum.text);
    throw_confounding_error(entry, kBalanceCheckOption, stratum.text);
  }
  std::vector<uint32_t> indices = list_nodes_in_policy_order(tree);
  std::ranges::stable_sort(indices, {}, [&](uint32_t index) { return tree[index].get_depth(); });
  for (const uint32_t index : indices) {
    const TreeNode& node = tree[index];
    if (node.split && node.get_depth() >= checked_depth_ && node.get_depth() < complete_depth) {
      const Stratum& stratum = strata_[node.stratum_index];
      check_balance(*stratum.settings, node.split->column->name, node.id, *node.counts, *tree[node.left_index].counts,
                    stratum.text);
    }
  }
  checked_depth_ = complete_depth;
}

}  // namespace exactsplit
