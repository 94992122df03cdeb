#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "counting/statistic.h"
#include "jobs/train/tile_plan.h"
#include "shard/node_counter.h"
#include "step/block_loading.h"
#include "step/summary_step.h"

namespace exactsplit {

// Iterates over the histograms of several partials of one tile. `partials` must outlive the reader.
class HistogramReader {
 public:
  explicit HistogramReader(std::span<const ByteView> partials)
      : readers_(partials.begin(), partials.end()), histograms_(partials.size()) {}

  // Returns the next encoded histogram of each partial, valid until the next call. Throws kInternal past the end.
  std::span<const ByteView> read_histograms();
  [[nodiscard]] bool is_at_end() const;

 private:
  std::vector<ByteReader> readers_;
  std::vector<ByteView> histograms_;
};

// The referenced objects must outlive the step.
struct HistogramStepInput {
  const BinSource& source;
  TreePointer tree;
  std::vector<const ManifestColumn*> columns;  // At least one.
  std::vector<NodeSetSize> node_sets;          // At least one.
  std::string phase;
  ProgressRange progress;
  const ColumnSums* column_sums = nullptr;  // If set, the decision has the fingerprint terms of `columns`.
  Reuse reuse = Reuse::kExpected;
  bool is_first_pass = false;
  bool has_fixed_owners = true;  // As in TilePlanInput.
};

// A step whose partials are those of NodeCounter for the columns and nodes of a tile.
class HistogramStep : public Step, public BlockLoading {
 public:
  [[nodiscard]] StepLayout get_layout() const final { return layout_; }
  Bytes compute_partial(const TileTask& task, RowRange shard) final;
  std::unique_ptr<PartialBuilder> create_builder(const TileTask& task) final;
  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const final;
  [[nodiscard]] bool can_load_blocks(uint32_t tile_index) const final;
  [[nodiscard]] bool load_block(uint32_t tile_index, RowRange shard, const ColumnRead& read) const final;
  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) final;
  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) final;

 protected:
  explicit HistogramStep(HistogramStepInput input);

  // Like finalize_tile, for `partials` that hold only histograms. `workspace` has room for any column of the tile.
  virtual TileResult finalize_histograms(const TileTask& task, std::span<const ByteView> partials,
                                         HistogramWorkspace& workspace) = 0;
  // Returns the indices of the nodes that the task's partials have histograms of.
  [[nodiscard]] virtual std::vector<uint32_t> list_counted_nodes(const TileTask& task) const = 0;

  [[nodiscard]] const HistogramTile& get_tile(const TileTask& task) const { return tiles_.at(task.tile_index); }
  [[nodiscard]] ColumnSpan get_columns(const TileTask& task) const;

 private:
  [[nodiscard]] StepLayout create_layout() const;
  // A column's first tile sums it over all rows.
  [[nodiscard]] bool has_column_sums(const TileTask& task) const;

  const JobContext& context_;
  HistogramStepInput input_;
  StatisticPointer statistic_;
  uint32_t max_bin_count_;
  std::vector<HistogramTile> tiles_;
  StepLayout layout_;
  NodeCounter counter_;
};

}  // namespace exactsplit
