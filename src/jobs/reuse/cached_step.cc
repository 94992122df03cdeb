#include "jobs/reuse/cached_step.h"

#include "jobs/reuse/result_cache.h"
#include "protocol/core/wire.h"
#include "step/known_results.h"

namespace exactsplit {

std::unique_ptr<Step> create_cached_step(std::unique_ptr<Step> step, const JobContext& context, ByteView description) {
  if (!step || !parse_histogram_reuse(context.parameters)) return step;
  const auto results = std::make_shared<ResultCache>(context);
  const ResultDigest digest =
      results->compute_group_digest(fmt::format("step/{}/{}", step->get_layout().phase, description));
  const auto get_key = [digest](uint32_t tile_index) {
    return ResultKey{digest, compute_result_digest(std::to_string(tile_index))};
  };
  const auto find_result = [=](uint32_t tile_index) -> std::optional<ResultEntries> {
    const auto result = results->find_result(get_key(tile_index), ResultOrigin::kOtherJobs);
    return result ? std::optional(decode_decision(result->content)) : std::nullopt;
  };
  const auto keep_result = [=](uint32_t tile_index, const ResultEntries& entries) {
    ResultBatch batch{.content = encode_entries(entries).SerializeAsString()};
    batch.end_result(get_key(tile_index));
    results->insert_batch(batch);
  };
  return skip_known_tiles(std::move(step), find_result, keep_result);
}

}  // namespace exactsplit
