#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "jobs/train/sample_ranking.h"
#include "jobs/train/tree_grower.h"

namespace exactsplit {

enum class Speculation { kAutomatic, kAlways, kNever };

// Guesses the next levels of a tree, so that one pass can prove them (journal/speculation.md). A guess is the exact
// tree of a few candidate features. A sample selects the first candidates, or else the first pass does. A pass that
// refutes a guess selects the next. Not thread-safe.
class TreeGuesser {
 public:
  // `grower`, which grows the job's tree, and the objects of `search` must outlive the guesser.
  TreeGuesser(const SearchInput& search, const TreeGrower& grower, Speculation speculation);

  // Returns the next step of the current guess, or null if get_guess is ready.
  std::unique_ptr<Step> create_step(ProgressRange progress);
  void apply_decision(const ResultEntries& decision);

  // Returns the grower's tree, extended by the guessed splits if there are any.
  [[nodiscard]] TreePointer get_guess() const { return guess_ ? guess_ : grower_.get_tree(); }

  // Returns whether a pass will probably refute some guessed split. Requires one.
  [[nodiscard]] bool is_guess_doubtful() const;

  // Returns PassOptions::ranked_depth for the next pass.
  [[nodiscard]] uint32_t get_ranked_depth() const { return guess_ ? max_depth_ : 0; }

  // Prepares the next guess. Call it after the grower has applied `decision`.
  void observe_pass(const ResultEntries& decision);

 private:
  [[nodiscard]] bool is_predictable(const Tree& tree, std::span<const uint32_t> split_nodes) const;
  [[nodiscard]] bool fits_in_tile(const Tree& guess) const;
  // Returns the depth of the leaves of the next guess, below the shallowest nodes of the frontier.
  [[nodiscard]] uint32_t get_end_depth() const;
  [[nodiscard]] std::vector<uint32_t> select_candidates(const FeatureRanking& ranking, const Tree& tree,
                                                        std::span<const uint32_t> nodes, uint32_t end_depth) const;
  void apply_sample(const ResultEntries& decision);
  void start_guess(std::span<const uint32_t> feature_indices);
  // Searches these features below `frontier` of `tree`.
  void start_search(std::span<const uint32_t> feature_indices, TreePointer tree, std::vector<uint32_t> frontier);

  SearchInput search_;
  const TreeGrower& grower_;
  bool is_forced_;
  uint32_t max_depth_;  // Of a guess. A pass searches its leaves, so the last level needs none.
  bool has_sample_ = false;
  std::optional<SampleRanking> sample_ranking_;  // Until the sample's decision is applied.
  std::vector<const ManifestColumn*> candidates_;
  std::vector<uint32_t> deeper_candidates_;  // They replace candidates_ after the first level, unless they are none.
  std::optional<TreeGrower> candidate_grower_;
  TreePointer guess_;
  uint32_t guessed_level_count_ = 0;
  uint32_t guess_count_ = 0;
};

}  // namespace exactsplit
