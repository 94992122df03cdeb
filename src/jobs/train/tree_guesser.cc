#include "jobs/train/tree_guesser.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "counting/statistic.h"
#include "jobs/train/tile_plan.h"
#include "scoring/split/criteria.h"

namespace exactsplit {
namespace {

// With fewer features, a fifth of them omits winners.
constexpr size_t kMinFeatureCount = 400;
// With fewer rows, a sample of realistic data omits winners, so the first pass ranks the features.
constexpr uint64_t kMinSampledInputRowCount = uint64_t{1} << 26;
// In a grid, the tables of a guess's leaves cost little (journal/grid-on-machines.md).
constexpr uint64_t kMinSampledGridRowCount = 50'000'000;
// A guess saves reads of the rows, and adds tables. With fewer rows for each cell, the tables dominate a level.
constexpr uint64_t kMinRowsPerTableCell = 8;
// The counters of more than 32 leaves overflow the CPU's cache.
constexpr uint32_t kMaxLevelCount = 5;
// A feature outside the candidates often wins where the guessed split has less than this compute_significance.
constexpr double kMinReliableSignificance = 2;
// Bounds the time that wrong guesses waste.
constexpr uint32_t kMaxGuessCount = 3;

// Unless the criterion rejects insignificant splits, noise refutes some guessed one, and the repairs cancel the gain
// (journal/later-levels.md). A member counts `member_row_count` rows into each table.
bool can_gain_without_sample(const SearchInput& search, uint64_t member_row_count) {
  const Criterion criterion = search.settings.tree->criterion;
  const uint64_t table_cell_count = uint64_t{search.settings.get_class_count()} * find_max_bin_count(search.features);
  return (uses_payoff(criterion) || criterion == Criterion::kInteraction) &&
         member_row_count >= kMinRowsPerTableCell * table_cell_count;
}

}  // namespace

TreeGuesser::TreeGuesser(const SearchInput& search, const TreeGrower& grower, Speculation speculation)
    : search_(search),
      grower_(grower),
      is_forced_(speculation == Speculation::kAlways),
      max_depth_(grower.get_frontier().empty() ? 0 : search.settings.tree->max_depth - 1) {
  if (max_depth_ == 0 || speculation == Speculation::kNever) return;
  if (!is_forced_ && search.features.size() < kMinFeatureCount) return;
  uint64_t row_count = 0;
  for (const uint32_t index : grower.get_tree()->list_roots()) row_count += (*grower.get_tree())[index].row_count;
  const ClusterShape& cluster = search.source.get_context().cluster;
  if (is_forced_ || row_count >= (cluster.row_group_width > 1 ? kMinSampledGridRowCount : kMinSampledInputRowCount)) {
    sample_ranking_.emplace(search, grower.get_tree(), grower.get_frontier());
    has_sample_ = true;
  } else if (can_gain_without_sample(search, row_count / cluster.worker_count * cluster.row_group_width)) {
    guess_ = grower.get_tree();  // The first pass then ranks the features.
  }
}

bool TreeGuesser::is_predictable(const Tree& tree, std::span<const uint32_t> split_nodes) const {
  if (is_forced_) return !split_nodes.empty();
  // Below splits that noise can explain, any feature may win.
  return has_majority(tree, split_nodes,
                      [&](uint32_t index) { return is_split_significant(search_.strata, tree, index, 1); });
}

bool TreeGuesser::is_guess_doubtful() const {
  const Tree& guess = *guess_;
  std::vector<uint32_t> leaves = guess.list_leaves();
  std::erase_if(leaves, [&](uint32_t index) { return index < grower_.get_tree()->size(); });
  return !has_majority(guess, leaves, [&](uint32_t index) {
    return guess[index].get_depth() == max_depth_ &&
           is_split_significant(search_.strata, guess, guess[index].parent_index, kMinReliableSignificance);
  });
}

// One column's histograms of a guessed subtree travel in one tile, and a merger holds those of many members.
bool TreeGuesser::fits_in_tile(const Tree& guess) const {
  constexpr uint64_t kMinTilesInFlight = 4;
  const ClusterShape& cluster = search_.source.get_context().cluster;
  const StatisticPointer statistic = create_statistic(search_.settings);
  const uint32_t bin_count = find_max_bin_count(search_.features);
  uint64_t size_bytes = 0;
  for (uint32_t index = grower_.get_tree()->size(); index < guess.size(); ++index) {
    if (guess[index].split) continue;
    size_bytes += statistic->estimate_encoded_size(bin_count, guess[index].row_count / cluster.worker_count);
  }
  return size_bytes <= cluster.credit_bytes / kMinTilesInFlight;
}

uint32_t TreeGuesser::get_end_depth() const {
  return std::min(max_depth_, grower_.get_complete_depth() + kMaxLevelCount);
}

std::vector<uint32_t> TreeGuesser::select_candidates(const FeatureRanking& ranking, const Tree& tree,
                                                     std::span<const uint32_t> nodes, uint32_t end_depth) const {
  return ranking.select_candidates(
      tree, nodes, end_depth,
      predict_holders(create_tile_plan_input(search_.source, /*is_first_pass=*/false), search_.features));
}

// The sample has ranked the features in the first level's own nodes, so few can win there. Without the others'
// histograms the second level counts both children, which costs less than counting their parent and one child.
void TreeGuesser::apply_sample(const ResultEntries& decision) {
  const std::optional<FeatureRanking> ranking = sample_ranking_->read_decision(decision, is_forced_);
  if (!ranking) return;
  const auto select_above = [&](uint32_t depth) {
    return select_candidates(*ranking, *grower_.get_tree(), grower_.get_frontier(), depth);
  };
  const std::vector<uint32_t> first_candidates = select_above(grower_.get_complete_depth() + 1);
  std::vector<uint32_t> candidates = select_above(get_end_depth());
  if (first_candidates.empty() || 3 * first_candidates.size() > 2 * candidates.size()) return start_guess(candidates);
  start_guess(first_candidates);
  deeper_candidates_ = std::move(candidates);
}

void TreeGuesser::start_guess(std::span<const uint32_t> feature_indices) {
  if (feature_indices.empty()) return;
  ++guess_count_;
  deeper_candidates_.clear();
  start_search(feature_indices, grower_.get_tree(), grower_.get_frontier());
}

void TreeGuesser::start_search(std::span<const uint32_t> feature_indices, TreePointer tree,
                               std::vector<uint32_t> frontier) {
  candidates_.clear();
  for (const uint32_t index : feature_indices) candidates_.push_back(search_.features[index]);
  candidate_grower_.emplace(
      SearchInput{search_.source, search_.settings, search_.strata, candidates_, search_.fixed_tree}, max_depth_,
      std::move(tree), frontier);
}

std::unique_ptr<Step> TreeGuesser::create_step(ProgressRange progress) {
  if (sample_ranking_) {
    if (!guess_) {
      // Even without guessed splits, the first pass ranks the features.
      guess_ = grower_.get_tree();
      return sample_ranking_->create_step(progress.begin);
    }
    sample_ranking_.reset();
  }
  if (candidate_grower_ && !candidate_grower_->get_frontier().empty() && guessed_level_count_ < kMaxLevelCount) {
    return candidate_grower_->create_pass(candidate_grower_->get_tree(), {.phase = "guess", .progress = progress});
  }
  candidate_grower_.reset();
  return nullptr;
}

void TreeGuesser::apply_decision(const ResultEntries& decision) {
  if (sample_ranking_) return apply_sample(decision);
  const std::vector<uint32_t> split_nodes = candidate_grower_->apply_decision(decision);
  const TreePointer tree = candidate_grower_->get_tree();
  if (!is_predictable(*tree, split_nodes) || !fits_in_tile(*tree)) return candidate_grower_.reset();
  guess_ = tree;
  ++guessed_level_count_;
  if (!deeper_candidates_.empty())
    start_search(std::exchange(deeper_candidates_, {}), tree, candidate_grower_->get_frontier());
}

void TreeGuesser::observe_pass(const ResultEntries& decision) {
  const TreePointer guess = std::move(guess_);
  guessed_level_count_ = 0;
  const uint32_t depth = grower_.get_complete_depth();
  if (!guess || depth >= max_depth_ || guess_count_ == kMaxGuessCount) return;
  // The shallowest nodes of the frontier determine the number of further passes.
  const Tree& tree = *grower_.get_tree();
  const std::vector<uint32_t> guess_indices = guess->map_nodes(tree);
  std::vector<uint32_t> shallowest_parents;
  std::vector<uint32_t> refuted_nodes;
  for (const uint32_t index : grower_.get_frontier()) {
    if (tree[index].get_depth() == depth) shallowest_parents.push_back(tree[index].parent_index);
    refuted_nodes.push_back(guess_indices[index]);
  }
  if (!is_predictable(tree, shallowest_parents)) return;
  FeatureRanking ranking(search_.features.size());
  ranking.add_decision(decision);
  // Without a sample, passes are so short that only a guess of several right levels repays its steps.
  if (!has_sample_ && !has_majority(*guess, refuted_nodes, std::bind_front(&FeatureRanking::is_selective, &ranking)))
    return;
  start_guess(select_candidates(ranking, *guess, refuted_nodes, get_end_depth()));
}

}  // namespace exactsplit
