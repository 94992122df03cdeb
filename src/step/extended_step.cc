#include "step/extended_step.h"

#include <algorithm>
#include <utility>

#include "step/block_loading.h"

namespace exactsplit {
namespace {

class ExtendedStep final : public Step, public BlockLoading {
 public:
  ExtendedStep(std::unique_ptr<Step> step, std::unique_ptr<Step> extension)
      : step_(std::move(step)),
        extension_(std::move(extension)),
        layout_(step_->get_layout()),
        first_extension_index_(layout_.tiles.size()) {
    // Groups of their own spread the tiles over further owners.
    const uint32_t first_group_index = std::ranges::max(layout_.tiles, {}, &TileLayout::group_index).group_index + 1;
    for (TileLayout tile : extension_->get_layout().tiles) {
      tile.group_index += first_group_index;
      layout_.tiles.push_back(tile);
    }
  }

  [[nodiscard]] StepLayout get_layout() const override { return layout_; }

  TileLookup look_up_tile(const TileTask& task, bool is_owner) override {
    return select_step(task).look_up_tile(convert_task(task), is_owner);
  }

  OtherJobWait check_other_jobs(std::span<const TileTask> tasks) override {
    return step_->check_other_jobs(
        {tasks.begin(), std::ranges::lower_bound(tasks, first_extension_index_, {}, &TileTask::tile_index)});
  }

  void prefetch_row_state(std::span<const RowRange> shards) override { step_->prefetch_row_state(shards); }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    return select_step(task).compute_partial(convert_task(task), shard);
  }

  std::unique_ptr<PartialBuilder> create_builder(const TileTask& task) override {
    return select_step(task).create_builder(convert_task(task));
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    return select_step({tile_index}).list_reads(convert_task({tile_index}).tile_index, shard);
  }

  [[nodiscard]] bool can_load_blocks(uint32_t tile_index) const override {
    const auto* step = dynamic_cast<const BlockLoading*>(&select_step({tile_index}));
    return step != nullptr && step->can_load_blocks(convert_task({tile_index}).tile_index);
  }

  [[nodiscard]] bool load_block(uint32_t tile_index, RowRange shard, const ColumnRead& read) const override {
    return dynamic_cast<const BlockLoading&>(select_step({tile_index}))
        .load_block(convert_task({tile_index}).tile_index, shard, read);
  }

  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) override {
    return select_step(task).merge_partials(convert_task(task), partials);
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    return select_step(task).finalize_tile(convert_task(task), partials);
  }

  void merge_entry(uint64_t key, ByteView entry, Bytes& merged) const override {
    step_->merge_entry(key, entry, merged);
  }

 private:
  [[nodiscard]] Step& select_step(const TileTask& task) const {
    return task.tile_index < first_extension_index_ ? *step_ : *extension_;
  }

  [[nodiscard]] TileTask convert_task(const TileTask& task) const {
    if (task.tile_index >= first_extension_index_) return {task.tile_index - first_extension_index_, task.cached_parts};
    return task.next_tile_index < first_extension_index_ ? task : TileTask{task.tile_index, task.cached_parts};
  }

  std::unique_ptr<Step> step_;
  std::unique_ptr<Step> extension_;
  StepLayout layout_;
  uint32_t first_extension_index_;
};

}  // namespace

std::unique_ptr<Step> append_tiles(std::unique_ptr<Step> step, std::unique_ptr<Step> extension) {
  return std::make_unique<ExtendedStep>(std::move(step), std::move(extension));
}

}  // namespace exactsplit
