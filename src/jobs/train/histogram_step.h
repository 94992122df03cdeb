#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "counting/statistic.h"
#include "jobs/train/tile_finalizer.h"
#include "jobs/train/tile_plan.h"
#include "shard/node_counter.h"
#include "step/block_loading.h"
#include "step/summary_step.h"

namespace exactsplit {

// The referenced objects must outlive the step.
struct HistogramStepInput {
  const BinSource& source;
  TreePointer tree;
  std::vector<const ManifestColumn*> columns;  // At least one.
  std::vector<SiblingSet> sibling_sets;        // At least one.
  std::string phase;
  ProgressRange progress;
  const ColumnSums* column_sums = nullptr;  // If set, the decision has the fingerprint terms of `columns`.
  Reuse reuse = Reuse::kExpected;
  bool is_first_pass = false;
  bool has_fixed_owners = true;  // As in TilePlanInput.
  // As in HistogramCacheInput.
  uint32_t max_searched_depth = 0;
  bool needs_wide_counts = false;
};

// A step whose partials are those of NodeCounter for those columns and nodes of a tile that no member has
// cached.
class HistogramStep : public Step, public BlockLoading {
 public:
  [[nodiscard]] StepLayout get_layout() const final { return layout_; }
  TileLookup look_up_tile(const TileTask& task, bool is_owner) final;
  OtherJobWait check_other_jobs(std::span<const TileTask> tasks) final;
  void prefetch_row_state(std::span<const RowRange> shards) final;
  Bytes compute_partial(const TileTask& task, RowRange shard) final;
  std::unique_ptr<PartialBuilder> create_builder(const TileTask& task) final;
  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const final;
  [[nodiscard]] bool can_load_blocks(uint32_t tile_index) const final;
  [[nodiscard]] bool load_block(uint32_t tile_index, RowRange shard, const ColumnRead& read) const final;
  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) final;
  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) final;

 protected:
  explicit HistogramStep(HistogramStepInput input);

  // Its indices are those of the input's columns and tree.
  virtual std::unique_ptr<HistogramScorer> create_scorer() = 0;

 private:
  [[nodiscard]] StepLayout create_layout() const;
  [[nodiscard]] ColumnSpan get_columns(Range indices) const;
  [[nodiscard]] std::span<const SiblingSet> get_sibling_sets(uint32_t tile_index) const;
  // A column's first tile sums it over all rows.
  [[nodiscard]] bool has_column_sums(uint32_t tile_index) const;
  [[nodiscard]] TileParts get_parts(uint32_t tile_index) const;
  [[nodiscard]] TileWork plan_work(const TileTask& task) const;
  [[nodiscard]] std::vector<uint32_t> list_counted_nodes(uint32_t tile_index, const TileWork& work) const;
  [[nodiscard]] TileFinalizer create_finalizer(uint32_t tile_index);
  [[nodiscard]] ResultKey get_column_sum_key(size_t column_index) const;
  [[nodiscard]] bool is_mostly_claimed(const ClaimList& claims, std::span<const TileTask> tasks) const;
  void look_up_histograms(const TileTask& task, TileLookup& lookup);
  void look_up_column_sums(const TileTask& task, TileLookup& lookup) const;
  void pin_parents(const TileTask& task, TileLookup& lookup);

  const JobContext& context_;
  HistogramStepInput input_;
  StatisticPointer statistic_;
  uint32_t max_bin_count_;
  std::vector<HistogramTile> tiles_;
  HistogramCache cache_;
  std::optional<CountingClaim> claim_;  // Unless the job has turned reuse off.
  StepLayout layout_;
  NodeCounter counter_;
};

}  // namespace exactsplit
