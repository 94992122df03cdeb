#include "step/known_results.h"

namespace exactsplit {
namespace {

class KnownResultStep final : public Step {
 public:
  KnownResultStep(std::unique_ptr<Step> step, KnownResultLookup find_result, ResultConsumer keep_result)
      : step_(std::move(step)), find_result_(std::move(find_result)), keep_result_(std::move(keep_result)) {}

  [[nodiscard]] StepLayout get_layout() const override {
    StepLayout layout = step_->get_layout();
    for (TileLayout& tile : layout.tiles) tile.part_count = 1;
    return layout;
  }

  TileLookup look_up_tile(const TileTask& task, bool /*is_owner*/) override {
    TileLookup lookup;
    if (std::optional<ResultEntries> entries = find_result_(task.tile_index)) {
      lookup.parts.insert(0);
      lookup.entries = std::move(*entries);
    }
    return lookup;
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override { return step_->compute_partial(task, shard); }

  std::unique_ptr<PartialBuilder> create_builder(const TileTask& task) override { return step_->create_builder(task); }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    return step_->list_reads(tile_index, shard);
  }

  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) override {
    return step_->merge_partials(task, partials);
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    TileResult result = step_->finalize_tile(task, partials);
    if (keep_result_) keep_result_(task.tile_index, result.entries);
    return result;
  }

  void merge_entry(uint64_t key, ByteView entry, Bytes& merged) const override {
    step_->merge_entry(key, entry, merged);
  }

 private:
  std::unique_ptr<Step> step_;
  KnownResultLookup find_result_;
  ResultConsumer keep_result_;
};

}  // namespace

std::unique_ptr<Step> skip_known_tiles(std::unique_ptr<Step> step, KnownResultLookup find_result,
                                       ResultConsumer keep_result) {
  if (!step) return nullptr;
  return std::make_unique<KnownResultStep>(std::move(step), std::move(find_result), std::move(keep_result));
}

void record_passed_check(JobCache& cache, const CacheKey& key) {
  cache.find_or_create_object<bool>(key, [] { return SizedObject<bool>{std::make_shared<bool>(true), sizeof(bool)}; });
}

std::optional<ResultEntries> find_passed_check(JobCache& cache, const CacheKey& key) {
  return cache.contains_entry(key) ? std::optional(ResultEntries()) : std::nullopt;
}

}  // namespace exactsplit
