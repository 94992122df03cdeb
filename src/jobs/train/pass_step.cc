#include "jobs/train/pass_step.h"

#include "jobs/train/tile_search.h"
#include "scoring/randomization/confounding.h"
#include "scoring/split/split_entry.h"

namespace exactsplit {
namespace {

// A pass that searches the deepest level is the last one, unless its guess is wrong.
Reuse predict_reuse(const PassInput& input, const PassOptions& options) {
  if (options.expects_refutation) return Reuse::kPossible;
  for (const SiblingSet& siblings : input.sibling_sets) {
    for (const ScoredNode& node : siblings.scored_nodes) {
      if ((*input.tree)[node.node_index].get_depth() + 1 >= input.search.settings.tree->max_depth)
        return Reuse::kUnlikely;
    }
  }
  return Reuse::kExpected;
}

class PassStep final : public HistogramStep {
 public:
  PassStep(const PassInput& input, PassOptions options)
      : HistogramStep({.source = input.search.source,
                       .tree = input.tree,
                       .columns = {input.search.features.begin(), input.search.features.end()},
                       .sibling_sets = input.sibling_sets,
                       .phase = options.phase,
                       .progress = options.progress,
                       .column_sums = options.column_sums,
                       .reuse = predict_reuse(input, options),
                       .is_first_pass = options.is_first_pass,
                       .max_searched_depth = input.search.settings.tree->max_depth - 1}),
        input_{input.search, input.tree},
        options_(std::move(options)),
        thresholds_(input_.tree->size()) {}

  void merge_entry(uint64_t key, ByteView entry, Bytes& merged) const override {
    const auto [kind, index] = PassKey::decode_key(key);
    if (kind == PassEntryKind::kSplit)
      merge_split_entry(input_.search.get_node_settings((*input_.tree)[index]), entry, merged,
                        1 + options_.runner_up_count);
    if (kind == PassEntryKind::kConfounding) merge_confounding_entry(entry, merged);
    if (kind == PassEntryKind::kFeatureGains) merge_feature_gains(entry, merged);
  }

 private:
  std::unique_ptr<HistogramScorer> create_scorer() override {
    return std::make_unique<TileSearch>(input_, options_, thresholds_);
  }

  PassInput input_;
  PassOptions options_;
  std::vector<NodeThresholds> thresholds_;  // By node index.
};

}  // namespace

std::unique_ptr<Step> create_pass_step(const PassInput& input, PassOptions options) {
  return std::make_unique<PassStep>(input, std::move(options));
}

}  // namespace exactsplit
