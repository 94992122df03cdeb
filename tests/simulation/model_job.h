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
  bool has_parts = true;    // Each step begins with a lookup, in which owners offer the state of the previous one.
  double cached_share = 0;  // The probability that a member finds a part of a tile, or waits for another job.
  bool stores_blocks = false;
  double request_seconds = 0;  // As in wire::JobSummary.
  // Each decision has an entry that depends on the machine that finalizes the first tile, as that of a lookup does.
  bool has_divergent_decisions = false;
  static constexpr uint64_t kDivergentKey = UINT64_MAX;
  // A tile's parts are its sum and a further entry. The owner sets the third index if it has state.
  static constexpr uint32_t kSumPart = 0;
  static constexpr uint32_t kPartCount = 2;
  static constexpr uint32_t kOwnerStatePart = kPartCount;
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
  // Omits the entries of task.cached_parts.
  [[nodiscard]] ResultEntries finalize_tile(const TileTask& task, std::span<const Bytes> partials) const;
  // Returns the entries of one part.
  [[nodiscard]] ResultEntries compute_part(uint64_t state, uint32_t tile_index, uint32_t part) const;

  // Returns whether one process computes `decision` after `decisions`, apart from the entry of kDivergentKey.
  [[nodiscard]] bool is_expected_decision(const DecisionLog& decisions, const Bytes& decision) const;
};

}  // namespace exactsplit
