#include "jobs/train/row_fingerprint_step.h"

#include <algorithm>
#include <deque>

#include "input/dataset.h"
#include "jobs/train/fingerprint_entries.h"
#include "model/job.h"
#include "shard/striped_lock.h"

namespace exactsplit {
namespace {

class RowFingerprintStep final : public Step {
 public:
  RowFingerprintStep(const BinSource& source, std::vector<const ManifestColumn*> columns, double progress)
      : source_(source),
        context_(source.get_context()),
        columns_(std::move(columns)),
        digest_(source.compute_rules_digest(columns_)),
        layout_{"fingerprint", {}, progress, progress} {
    std::vector<std::vector<RowRange>> tiles =
        plan_row_tiles(context_.dataset->list_file_rows(), context_.cluster.worker_count);
    for (uint32_t index = 0; index < tiles.size(); ++index) {
      layout_.tiles.push_back({.group_index = index, .partial_bytes = sizeof(Fingerprint)});
      if (tiles.size() > 1) tile_sources_.emplace_back(source, std::move(tiles[index]));
    }
  }

  [[nodiscard]] StepLayout get_layout() const override { return layout_; }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    const BinSource& source = get_source(tile_index);
    if (source.count_rows(shard) == 0 || context_.cache->contains_entry(get_key(source, shard))) return {};
    return source.list_reads(shard, columns_);
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    const BinSource& source = get_source(task.tile_index);
    if (source.count_rows(shard) == 0) return encode_fingerprint({});
    const auto create_fingerprint = [&]() -> SizedObject<const Fingerprint> {
      return {std::make_shared<Fingerprint>(compute_fingerprint(source, shard)), sizeof(Fingerprint)};
    };
    return encode_fingerprint(
        *context_.cache->find_or_create_object<const Fingerprint>(get_key(source, shard), create_fingerprint));
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    Fingerprint sum;
    for (const ByteView partial : partials) sum += decode_fingerprint(partial);
    return encode_fingerprint(sum);
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    TileResult result;
    add_fingerprint_entry(task.tile_index, decode_fingerprint(merge_partials(task, partials)), result.entries);
    return result;
  }

 private:
  [[nodiscard]] const BinSource& get_source(uint32_t tile_index) const {
    return tile_sources_.empty() ? source_ : tile_sources_.at(tile_index);
  }

  [[nodiscard]] CacheKey get_key(const BinSource& source, RowRange shard) const {
    CacheKey key{fmt::format("fingerprint/{}/{}", digest_, context_.dataset->identify_rows(shard)->digest)};
    for (const RowRange rows : source.list_input_ranges(shard))
      key.name += fmt::format("/{}-{}", rows.begin - shard.begin, rows.end - shard.begin);
    return key;
  }

  [[nodiscard]] Fingerprint compute_fingerprint(const BinSource& source, RowRange shard) const {
    constexpr uint64_t kStratumOffset = 65'537;
    Buffer buffer = context_.cache->allocate_buffer(source.count_rows(shard) * sizeof(uint64_t));
    const std::span<uint64_t> row_sums = buffer.get_span<uint64_t>();
    if (source.has_strata()) {
      const uint64_t key = compute_fingerprint_key(*context_.job->settings.treatment.strata);
      std::ranges::transform(source.list_strata(shard), row_sums.begin(),
                             [key](uint8_t index) { return key * (index + kStratumOffset); });
    } else {
      std::ranges::fill(row_sums, 0);
    }
    StripedLock stripes(row_sums.size());
    context_.task_runner->run_parallel(columns_.size(), [&](size_t index) {
      const BinColumn bins = source.get_column(shard, *columns_[index], Reuse::kUnlikely);
      const FingerprintColumn column{compute_fingerprint_key(columns_[index]->name), bins.view};
      stripes.visit_stripes([&](Range rows) {
        add_fingerprint_columns({&column, 1}, rows.begin, row_sums.subspan(rows.begin, rows.size()));
      });
    });
    return finish_fingerprint(row_sums, *source.get_classes(shard), context_.job->settings.get_class_count());
  }

  const BinSource& source_;
  const JobContext& context_;
  std::vector<const ManifestColumn*> columns_;
  std::string digest_;  // Of everything but the rows that determines a fingerprint.
  StepLayout layout_;
  std::deque<BinSource> tile_sources_;  // Empty with one tile, which can use cached bins.
};

}  // namespace

std::vector<std::vector<RowRange>> plan_row_tiles(std::span<const RowRange> files, uint32_t worker_count) {
  constexpr uint64_t kMaxTileCount = 32;
  constexpr uint64_t kMinBlockRows = uint64_t{1} << 16;
  const uint64_t row_count = files.back().end;
  const uint64_t block_rows = std::max(kMinBlockRows, row_count / worker_count / kMaxTileCount);
  std::vector<RowRange> blocks;
  for (const RowRange file : files) {
    for (uint64_t begin = file.begin; begin < file.end; begin = blocks.back().end) {
      if (blocks.empty() || blocks.back().size() >= block_rows) blocks.push_back({begin, begin});
      blocks.back().end = std::min(file.end, begin + std::max(block_rows, kMaxShardRows));
    }
  }
  std::vector<std::vector<RowRange>> tiles(std::max<size_t>(1, blocks.size() / worker_count));
  for (size_t index = 0; index < blocks.size(); ++index) tiles[index % tiles.size()].push_back(blocks[index]);
  return tiles;
}

std::unique_ptr<Step> create_row_fingerprint_step(const BinSource& source, std::vector<const ManifestColumn*> columns,
                                                  double progress) {
  return std::make_unique<RowFingerprintStep>(source, std::move(columns), progress);
}

}  // namespace exactsplit
