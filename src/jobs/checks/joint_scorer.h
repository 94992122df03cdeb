#pragma once

#include <span>
#include <vector>

#include "cache/cache.h"
#include "jobs/checks/column_scan_step.h"
#include "scoring/randomization/joint_check.h"
#include "step/counter_step.h"

namespace exactsplit {

// Returns a column's encoded score differences and GroupEffects. Thread-safe.
Bytes summarize_column_effects(const LevelTotals& totals, std::span<const KeyBin> bins);

// Computes the rows' scores (joint_check.h) in rounds, each on further stripes, until their sums decide the check.
// The methods have the contracts of JobProgram.
class JointScorer {
 public:
  // Scores the named columns of `scan`. `results` are like its columns. `context` and `scan` must outlive the scorer.
  JointScorer(const JobContext& context, const ColumnScan& scan, std::span<const ColumnResults> results);

  // Returns the step of the next round, or null if the check is decided. The scorer must outlive it.
  [[nodiscard]] std::unique_ptr<Step> create_step(ProgressRange progress) const;

  // Returns the result of find_joint_imbalance after the last round. Keeps the step's decision for later jobs.
  [[nodiscard]] std::optional<JointImbalance> apply_decision(const ResultEntries& decision);

  // Returns the index of the column that adds the most to `imbalance`, or nothing in a job with weights.
  [[nodiscard]] std::optional<size_t> find_leading_column(const JointImbalance& imbalance) const;

 private:
  // The members of a GroupEffect, as one SIMD vector.
  using EffectVector [[gnu::vector_size(16)]] = float;

  struct ColumnEffects {
    std::vector<CellKey> first_keys;  // Ascending.
    std::vector<EffectVector> groups;
    std::vector<double> differences;
  };

  [[nodiscard]] CacheKey get_decision_key() const;
  [[nodiscard]] size_t count_score_counters() const { return 2 * scan_.totals.size() * ScoreSums::kCounterCount; }
  // Returns the parts of `shard` that this round reads.
  [[nodiscard]] std::vector<RowRange> list_round_chunks(RowRange shard) const;
  // Returns counters that may be summed over shards: the ScoreSums of each score and row code, and with weights the
  // TreatmentSums of each score, stratum and treatment.
  [[nodiscard]] Counters count_shard(RowRange shard) const;
  // Returns the sum of the columns' effects for each of `rows`. That of a filtered row is unspecified.
  [[nodiscard]] std::vector<EffectVector> sum_effects(RowRange rows, const RowPredicate& is_ignored) const;
  // Returns the column's effects, and writes the index of its own for each of `rows`.
  [[nodiscard]] std::vector<EffectVector> find_effects(size_t column_index, RowRange rows,
                                                       const RowPredicate& is_ignored,
                                                       std::span<uint16_t> indices) const;

  const JobContext& context_;
  const ColumnScan& scan_;
  std::vector<ColumnEffects> columns_;
  std::vector<Residuals> residuals_;  // Like scan_.totals.
  // The greatest magnitudes of the two sums of effects. Dividing by them lets the scores use all of their integer
  // units.
  Residuals scales_;
  std::vector<double> differences_;
  std::string columns_digest_;
  size_t round_index_ = 0;
  Counters counters_;  // Of the rounds so far.
};

}  // namespace exactsplit
