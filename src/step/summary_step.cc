#include "step/summary_step.h"

#include <algorithm>

namespace exactsplit {
namespace {

class ExtendedStep final : public Step {
 public:
  ExtendedStep(std::unique_ptr<Step> step, std::unique_ptr<SummaryStep> summary)
      : step_(std::move(step)), summary_(std::move(summary)), layout_(step_->get_layout()) {
    TileLayout tile = summary_->get_layout().tiles.front();
    // A group of its own, because a tile that retains nothing would invalidate the owner state of its group.
    tile.group_index = std::ranges::max(layout_.tiles, {}, &TileLayout::group_index).group_index + 1;
    tile.reads_shard_state = true;
    layout_.tiles.push_back(tile);
  }

  [[nodiscard]] StepLayout get_layout() const override { return layout_; }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    return select_step(task).compute_partial(task, shard);
  }

  std::unique_ptr<PartialBuilder> create_builder(const TileTask& task) override {
    return select_step(task).create_builder(task);
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    return tile_index + 1 < layout_.tiles.size() ? step_->list_reads(tile_index, shard)
                                                 : summary_->list_reads(0, shard);
  }

  Bytes export_shard_state(RowRange shard) override { return summary_->export_shard_state(shard); }

  void import_shard_state(RowRange shard, ByteView state) override { summary_->import_shard_state(shard, state); }

  [[nodiscard]] Bytes convert_shard_state(RowRange shard, ByteView state, RowRange rows) const override {
    return summary_->convert_shard_state(shard, state, rows);
  }

  void rebuild_shard_state(uint32_t tile_index, RowRange shard) override {
    select_step({tile_index}).rebuild_shard_state(tile_index, shard);
  }

  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) override {
    return select_step(task).merge_partials(task, partials);
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    return select_step(task).finalize_tile(task, partials);
  }

  void merge_entry(uint64_t key, ByteView entry, Bytes& merged) const override {
    step_->merge_entry(key, entry, merged);
  }

 private:
  Step& select_step(const TileTask& task) { return task.tile_index + 1 < layout_.tiles.size() ? *step_ : *summary_; }

  std::unique_ptr<Step> step_;
  std::unique_ptr<SummaryStep> summary_;
  StepLayout layout_;
};

}  // namespace

std::unique_ptr<Step> append_summary_tile(std::unique_ptr<Step> step, std::unique_ptr<SummaryStep> summary) {
  return std::make_unique<ExtendedStep>(std::move(step), std::move(summary));
}

}  // namespace exactsplit
