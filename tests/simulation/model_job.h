#pragma once

#include <span>
#include <vector>

#include "protocol/core/actions.h"

namespace exactsplit {

// A job whose partial sums cost nothing to compute. Every (step, tile, row) has a random 64-bit weight, so counting any
// row twice, dropping it, or using an outdated decision changes the tile's sum and every later decision.
struct ModelJob {
  uint64_t row_count = 0;
  uint32_t step_count = 0;
  uint32_t min_tile_count = 1;
  uint32_t max_tile_count = 0;
  uint32_t group_count = 0;
  uint32_t row_group_width = 1;  // That the job requests. 0 lets the plan choose.
  double shard_setup_cost = 0;
  uint32_t short_step_count = 0;  // These first steps have kShortStepTileCount tiles and no column groups.
  uint32_t column_group_count = kMaxColumnGroupCount;  // Unless group_count is less.
  static constexpr uint32_t kShortStepTileCount = 8;
  // The estimate of an encoded sum's size. Actual sizes vary around it.
  static constexpr uint64_t kPartialBytes = 12;
  static constexpr uint64_t kMaxPartialBytes = 15;

  // Returns the state that follows `decisions`.
  [[nodiscard]] static uint64_t compute_state(const DecisionLog& decisions);
  // Sets the fields of `summary` that decide the placement.
  void summarize_columns(wire::JobSummary& summary) const;
  [[nodiscard]] PreparedStep prepare_step(const DecisionLog& decisions) const;
  [[nodiscard]] static Bytes compute_partial(uint64_t state, const TileTask& task, RowRange rows);
  [[nodiscard]] static Bytes merge_partials(std::span<const Bytes> partials);
  [[nodiscard]] ResultEntries finalize_tile(const TileTask& task, std::span<const Bytes> partials) const;

  // Computes the decisions in one process.
  [[nodiscard]] DecisionLog compute_expected_decisions() const;
};

}  // namespace exactsplit
