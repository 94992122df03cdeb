#include "jobs/train/tree_builder.h"

#include <cmath>

#include "input/dataset.h"
#include "model/constraint_settings.h"
#include "model/job.h"
#include "scoring/randomization/confounding.h"

namespace exactsplit {
namespace {

constexpr double kGuessStepShare = 0.015;
constexpr double kGuessedPassShare = 0.9;
// The first pass also reads and bins the rows, so it takes about as long as this many others.
constexpr double kFirstPassWeight = 3;

std::vector<const ManifestColumn*> list_features(const Dataset& dataset, const Settings& settings,
                                                 const Manifest& manifest) {
  std::vector<const ManifestColumn*> features;
  features.reserve(settings.features.size());
  for (const uint32_t index : dataset.sort_by_storage_order(settings.features)) {
    features.push_back(manifest.find_column(settings.features[index]));
  }
  return features;
}

}  // namespace

TreeBuilder::TreeBuilder(const BinSource& source, const Manifest& manifest, StratumSpan strata,
                         const FixedTree& fixed_tree, Speculation speculation, ProgressRange progress)
    : job_(*source.get_context().job),
      manifest_(manifest),
      features_(list_features(*source.get_context().dataset, job_.settings, manifest)),
      max_depth_(job_.settings.tree ? job_.settings.tree->max_depth : 0),
      grower_({source, job_.settings, strata, features_, &fixed_tree}, max_depth_, fixed_tree.get_initial_tree(),
              fixed_tree.get_initial_tree()->list_leaves()),
      are_roots_counted_(!grower_.get_frontier().empty() && get_tree()->size() == strata.size()),
      guesser_({source, job_.settings, strata, features_, &fixed_tree}, grower_, speculation),
      randomization_check_(source, strata),
      remaining_progress_(progress) {}

ProgressRange TreeBuilder::advance_progress(double share) {
  const double end = std::lerp(remaining_progress_.begin, remaining_progress_.end, share);
  return {std::exchange(remaining_progress_.begin, end), end};
}

std::unique_ptr<Step> TreeBuilder::create_confounding_step() {
  std::vector<const ManifestColumn*> columns;
  for (const JobColumn& column : job_.columns) {
    if (column.name == get_rate_column(job_.settings)) continue;  // It is an outcome of the treatment.
    if (!column.is_feature || !are_roots_counted_) columns.push_back(manifest_.find_column(column.name));
  }
  return randomization_check_.create_confounding_step(get_tree(), std::move(columns), remaining_progress_.begin);
}

std::unique_ptr<Step> TreeBuilder::create_preparation_step() {
  if (step_kind_ == StepKind::kNone) {
    step_kind_ = StepKind::kConfounding;
    if (std::unique_ptr<Step> step = create_confounding_step()) return step;
  }
  std::unique_ptr<Step> step = guesser_.create_step(advance_progress(kGuessStepShare));
  if (step) step_kind_ = StepKind::kGuess;
  return step;
}

std::unique_ptr<Step> TreeBuilder::create_pass(const ColumnSums* column_sums) {
  if (grower_.get_frontier().empty()) return nullptr;
  step_kind_ = StepKind::kPass;
  const uint32_t depth = grower_.get_complete_depth();
  const double weight = depth == 0 ? kFirstPassWeight : 1;
  const bool has_guess = guesser_.get_guess() != get_tree();
  std::unique_ptr<Step> step = grower_.create_pass(
      guesser_.get_guess(),
      {.phase = fmt::format("level {}", depth),
       .progress = advance_progress(has_guess ? kGuessedPassShare : weight / (weight + max_depth_ - depth - 1)),
       .is_first_pass = statistics_.pass_count == 0,
       .checks_confounding = are_roots_counted_ && needs_confounding_check(job_.settings),
       .ranked_depth = guesser_.get_ranked_depth(),
       .runner_up_count = job_.settings.tree->runner_up_count,
       .expects_refutation = has_guess && guesser_.is_guess_doubtful(),
       .column_sums = column_sums});
  if (statistics_.pass_count++ > 0) statistics_.recounted_row_count += grower_.get_counted_row_count();
  return step;
}

void TreeBuilder::apply_decision(const ResultEntries& decision) {
  if (step_kind_ == StepKind::kGuess) return guesser_.apply_decision(decision);
  if (step_kind_ == StepKind::kConfounding) {
    randomization_check_.apply_confounding_decision(decision);
    // The first pass may find a worse column.
    if (are_roots_counted_) return;
  } else {
    randomization_check_.apply_pass_decision(decision);
    grower_.apply_decision(decision);
    guesser_.observe_pass(decision);
  }
  randomization_check_.check_tree(*get_tree(), grower_.get_complete_depth());
}

}  // namespace exactsplit
