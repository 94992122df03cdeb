#include "simulation/model_job.h"

#include "common/hash.h"
#include "protocol/core/job_history.h"

namespace exactsplit {
namespace {

constexpr uint64_t kSecondPartKey = uint64_t{1} << 32;

Bytes encode_sum(uint64_t sum) {
  ByteWriter writer;
  writer.write_fixed(sum);
  Bytes encoded = writer.take_bytes();
  encoded.resize(sizeof(sum) + mix_bits(sum) % (ModelJob::kMaxPartialBytes + 1 - sizeof(sum)));
  return encoded;
}

uint64_t decode_sum(ByteView bytes) { return ByteReader(bytes).read_fixed<uint64_t>(); }

wire::Entries parse_entries(const Bytes& bytes) {
  wire::Decision decision;
  if (!decision.ParseFromString(bytes)) throw_internal("cannot decode a decision of {} bytes", bytes.size());
  return decision.entries();
}

}  // namespace

uint64_t ModelJob::compute_state(const DecisionLog& decisions) {
  return compute_checksum(
      decisions.empty() ? "" : parse_entries(decisions.get_decision(decisions.size() - 1)).SerializeAsString());
}

void ModelJob::summarize_columns(wire::JobSummary& summary) const {
  constexpr uint64_t kTableBytesPerGroup = 4'500'000;
  summary.set_column_groups(std::string(std::min(group_count, column_group_count), 8));
  summary.set_table_bytes(kTableBytesPerGroup * summary.column_groups().size());
  summary.set_requested_row_group_width(row_group_width);
  summary.set_request_seconds(request_seconds);
}

PreparedStep ModelJob::prepare_step(const DecisionLog& decisions) const {
  PreparedStep step{.merge_entry = [](uint64_t /*key*/, ByteView entry, Bytes& merged) {
    if (entry > merged) merged = entry;
  }};
  if (decisions.size() == step_count) return step;
  const bool is_short = decisions.size() < short_step_count;
  const uint32_t tile_count = is_short
                                  ? kShortStepTileCount
                                  : min_tile_count + compute_state(decisions) % (max_tile_count - min_tile_count + 1);
  for (uint32_t index = 0; index < tile_count; ++index)
    step.layout.tiles.push_back(
        {.group_index = index % group_count, .partial_bytes = kPartialBytes, .part_count = has_parts ? kPartCount : 0});
  if (is_short) return step;
  const double long_step_count = step_count - short_step_count;
  step.layout.progress_begin = static_cast<double>(decisions.size() - short_step_count) / long_step_count;
  step.layout.progress_end = step.layout.progress_begin + 1 / long_step_count;
  for (TileLayout& tile : step.layout.tiles) {
    tile.column_group = tile.group_index % column_group_count;
    tile.stores_blocks = stores_blocks;
  }
  step.layout.shard_setup_cost = shard_setup_cost;
  return step;
}

// A row's weight is the difference of two consecutive hashes, so the sum of a range telescopes. With owner state
// each row adds 1 more, which the owner subtracts: members that disagree on that flag produce a wrong sum.
Bytes ModelJob::compute_partial(uint64_t state, const TileTask& task, RowRange rows) {
  const uint64_t key = mix_bits(state + task.tile_index);
  return encode_sum(mix_bits(key + rows.end) - mix_bits(key + rows.begin) +
                    (task.cached_parts.contains(kOwnerStatePart) ? rows.size() : 0));
}

Bytes ModelJob::merge_partials(std::span<const Bytes> partials) {
  uint64_t sum = 0;
  for (const Bytes& partial : partials) sum += decode_sum(partial);
  return encode_sum(sum);
}

ResultEntries ModelJob::finalize_tile(const TileTask& task, std::span<const Bytes> partials) const {
  const Bytes sum =
      encode_sum(decode_sum(merge_partials(partials)) - (task.cached_parts.contains(kOwnerStatePart) ? row_count : 0));
  ResultEntries entries;
  if (!task.cached_parts.contains(kSumPart))
    entries = {{0, sum}, {task.tile_index + 1, sum}};  // All tiles compete for key 0.
  if (!task.cached_parts.contains(kSumPart + 1)) entries[kSecondPartKey + task.tile_index] = "";
  return entries;
}

ResultEntries ModelJob::compute_part(uint64_t state, uint32_t tile_index, uint32_t part) const {
  TileTask task{tile_index};
  task.cached_parts.insert(kPartCount - 1 - part);
  const Bytes partial = compute_partial(state, task, {0, row_count});
  return finalize_tile(task, {&partial, 1});
}

bool ModelJob::is_expected_decision(const DecisionLog& decisions, const Bytes& decision) const {
  JobHistory history;
  const PreparedStep step = prepare_step(decisions);
  const uint64_t state = compute_state(decisions);
  for (uint32_t tile_index = 0; tile_index < step.layout.tiles.size(); ++tile_index) {
    const Bytes partial = compute_partial(state, {tile_index}, {0, row_count});
    history.add_own_result(step, tile_index, {finalize_tile({tile_index}, {&partial, 1})});
  }
  wire::Entries encoded = parse_entries(decision);
  ResultEntries entries = take_entries(encoded);
  entries.erase(kDivergentKey);
  return !step.layout.tiles.empty() && entries == history.get_entries();
}

}  // namespace exactsplit
