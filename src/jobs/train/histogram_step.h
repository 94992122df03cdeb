#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "encoding/histogram_view.h"
#include "jobs/train/tile_plan.h"
#include "shard/node_counter.h"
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

struct HistogramStepPlan {
  std::vector<CountedColumn> columns;
  std::vector<HistogramTile> tiles;  // At least one.
  uint32_t state_step_distance = 1;  // See StepLayout.
};

// A step whose partials are what NodeCounter::count_nodes returns for the columns and nodes of a tile.
class HistogramStep : public Step {
 public:
  [[nodiscard]] StepLayout get_layout() const final;
  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) final;

 protected:
  // `context` must outlive the step.
  HistogramStep(const JobContext& context, std::string phase, ProgressRange progress, HistogramStepPlan plan);

  [[nodiscard]] const HistogramTile& get_tile(const TileTask& task) const { return plan_.tiles.at(task.tile_index); }
  [[nodiscard]] CountedColumnSpan get_columns(const TileTask& task) const;
  [[nodiscard]] HistogramShape get_shape(const CountedColumn& column) const;
  // Returns the partial of `task`, given the ids of the tile's nodes that are counted.
  [[nodiscard]] Bytes count_nodes(const NodeCounter& counter, const TileTask& task, RowRange shard,
                                  std::span<const uint32_t> node_ids) const;
  // Returns memory for one dense histogram of any column of the tile, with counts of up to 64 bits.
  [[nodiscard]] Buffer allocate_histogram(const TileTask& task) const;

 private:
  const JobContext& context_;
  std::string phase_;
  ProgressRange progress_;
  HistogramStepPlan plan_;
};

}  // namespace exactsplit
