#include "jobs/reuse/cached_step.h"

#include "jobs/reuse/result_cache.h"
#include "protocol/core/wire.h"

namespace exactsplit {
namespace {

class CachedStep final : public Step {
 public:
  CachedStep(std::unique_ptr<Step> step, const JobContext& context, ByteView description)
      : step_(std::move(step)),
        results_(context),
        digest_(results_.compute_group_digest(fmt::format("step/{}/{}", step_->get_layout().phase, description))) {}

  [[nodiscard]] StepLayout get_layout() const override {
    StepLayout layout = step_->get_layout();
    for (TileLayout& tile : layout.tiles) tile.part_count = 1;
    return layout;
  }

  TileLookup look_up_tile(const TileTask& task, bool /*is_owner*/) override {
    TileLookup lookup;
    if (const auto result = results_.find_result(get_key(task), ResultOrigin::kOtherJobs)) {
      lookup.parts.insert(0);
      lookup.entries = decode_decision(result->content);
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
    ResultBatch batch{.content = encode_entries(result.entries).SerializeAsString()};
    batch.end_result(get_key(task));
    results_.insert_batch(batch);
    return result;
  }

  void merge_entry(uint64_t key, ByteView entry, Bytes& merged) const override {
    step_->merge_entry(key, entry, merged);
  }

 private:
  [[nodiscard]] ResultKey get_key(const TileTask& task) const {
    return {digest_, compute_result_digest(std::to_string(task.tile_index))};
  }

  std::unique_ptr<Step> step_;
  ResultCache results_;
  ResultDigest digest_;
};

}  // namespace

std::unique_ptr<Step> create_cached_step(std::unique_ptr<Step> step, const JobContext& context, ByteView description) {
  if (!step || !parse_histogram_reuse(context.parameters)) return step;
  return std::make_unique<CachedStep>(std::move(step), context, description);
}

}  // namespace exactsplit
