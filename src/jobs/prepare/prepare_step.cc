#include "jobs/prepare/prepare_step.h"

#include <algorithm>
#include <future>
#include <map>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "blocks/block_archive.h"
#include "blocks/job_blocks.h"
#include "common/canonical_json.h"
#include "common/even_runs.h"
#include "common/io_task_runner.h"
#include "input/dataset.h"
#include "input/io/read_statistics.h"
#include "input/paths/file_uri.h"
#include "jobs/apply/output_directory.h"
#include "model/job.h"
#include "model/score_columns.h"
#include "shard/block_transfer.h"
#include "shard/column_sums.h"
#include "step/counter_step.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxTileColumnCount = 8;
constexpr int kMaxAttemptCount = 3;
constexpr uint64_t kPartialBytes = 64;
constexpr std::chrono::seconds kUploadTimeout{60};

Bytes encode_totals(const PreparedTotals& totals) {
  return encode_counters({totals.stored_bytes, totals.unstored_bytes, totals.new_bytes, totals.uploaded_bytes});
}

struct PrepareTile {
  std::vector<const ManifestColumn*> columns;
  TileLayout layout;
};

std::vector<PrepareTile> plan_prepare_tiles(const JobContext& context, ColumnSpan columns, bool is_second_copy) {
  std::map<uint32_t, std::vector<const ManifestColumn*>> groups;
  for (const ManifestColumn* column : columns)
    groups[context.dataset->get_column_group(column->name)].push_back(column);
  std::vector<PrepareTile> tiles;
  for (const auto& [group, group_columns] : groups) {
    for (size_t index = 0; index < group_columns.size(); ++index) {
      if (index % kMaxTileColumnCount == 0) {
        tiles.push_back({.layout = {.group_index = static_cast<uint32_t>(tiles.size()),
                                    .partial_bytes = kPartialBytes,
                                    .stores_blocks = true,
                                    .column_group = group,
                                    .is_second_copy = is_second_copy}});
      }
      tiles.back().columns.push_back(group_columns[index]);
    }
  }
  return tiles;
}

// Searches count these columns in steps of their own, in which each member counts its own rows.
PrepareTile plan_score_tile(const Job& job, ColumnSpan columns) {
  const std::set<std::string> names = list_score_columns(job.settings);
  PrepareTile tile{.layout = {.partial_bytes = kPartialBytes, .is_stealable = false, .is_second_copy = true}};
  std::ranges::copy_if(columns, std::back_inserter(tile.columns),
                       [&](const ManifestColumn* column) { return names.contains(column->name); });
  return tile;
}

void run_uploads(const std::vector<std::function<void()>>& uploads) {
  IoTaskRunner().run_parallel(uploads.size(), [&](size_t index) { uploads[index](); });
}

// Returns whether the member with the first row of the piece's stripe uploads all of its rows, which serve any later
// plan. Otherwise each member uploads its piece.
bool is_uploaded_as_stripe(const JobContext& context, const Piece& piece) {
  return piece.rows != piece.stripe && piece.stripe.size() <= context.cluster.shard_rows &&
         std::ranges::none_of(context.dataset->list_files(piece.stripe), is_local_uri);
}

void store_column_sums(const BinSource& source, const BlockTransfer& transfer, const ColumnSums* column_sums,
                       RowRange shard, const PrepareTile& tile) {
  const auto has_blocks = [&](const ManifestColumn* column) { return source.has_blocks(shard, *column); };
  if (column_sums == nullptr || !std::ranges::all_of(tile.columns, has_blocks)) return;
  try {
    std::ignore = column_sums->compute_sums(shard, tile.columns);
  } catch (const StepCancelledError&) {
    throw;
  } catch (const Error& error) {
    // A block was evicted or the anchors are late, and this worker has no file to fall back on. A search can sum them.
    if (error.get_kind() != ErrorKind::kUnavailable || !transfer.needs_transfer(shard)) throw;
  }
}

bool takes_second_copy(JobBlocks& blocks, RowRange shard) {
  return !blocks.is_shared_with_later_workers() && blocks.can_store_block(shard.size());
}

// Uploads one shard's blocks while the next is prepared.
class PrepareBuilder final : public PartialBuilder {
 public:
  // `column_sums` and `archive` may be null.
  PrepareBuilder(const BinSource& source, BlockTransfer& transfer, const ColumnSums* column_sums,
                 const PrepareTile& tile, BlockArchive* archive, const std::string& archive_uri)
      : source_(source),
        blocks_(*source.get_context().blocks),
        tile_(tile),
        transfer_(transfer),
        fetcher_(transfer, tile.columns),
        column_sums_(column_sums),
        archive_(archive),
        archive_uri_(archive_uri) {}

  std::optional<Bytes> add_shard(RowRange shard, RowRange next_shard) override {
    has_shards_ = true;
    blocks_.retain_group(*tile_.layout.column_group);
    for (const ManifestColumn* column : tile_.columns) source_.prefetch_column(shard, *column);
    fetcher_.request_blocks(shard, next_shard);
    if (column_sums_ != nullptr) column_sums_->prefetch_anchors(shard, next_shard, tile_.columns);
    const auto prepare_blocks = [&] {
      fetcher_.receive_blocks();
      for (const ManifestColumn* column : tile_.columns) source_.prepare_blocks(shard, *column);
    };
    std::vector<RecordedBlock> recorded;
    for (int attempt_count = 1;; ++attempt_count) {
      std::vector<RecordedBlock> uploaded = prepare_last_stripe(shard);
      recorded = JobBlocks::record_blocks(/*keeps_contents=*/archive_ != nullptr, prepare_blocks);
      if (archive_ == nullptr) break;
      append_uploaded_blocks(shard, recorded, uploaded);
      if (try_start_uploads(uploaded)) break;
      if (attempt_count == kMaxAttemptCount)
        throw_unavailable("cannot upload blocks to {}: this worker cannot read its copies", quote_text(archive_uri_));
    }
    for (RecordedBlock& block : recorded) {
      block.content.reset();
      block.size_bytes = source_.prorate_block_size(shard, block.key, block.size_bytes);
      // Each tile has these too, so only one counts them.
      if (block.key.column_group != kNoColumnGroup || tile_.layout.group_index == 0)
        counted_blocks_.push_back(std::move(block));
    }
    store_column_sums(source_, transfer_, column_sums_, shard, tile_);
    return std::nullopt;
  }

  std::optional<Bytes> flush() override {
    if (!std::exchange(has_shards_, false)) return std::nullopt;
    wait_for_uploads();
    blocks_.wait_for_writes();
    for (const RecordedBlock& block : std::exchange(counted_blocks_, {})) {
      (blocks_.is_block_written(block.key) ? totals_.stored_bytes : totals_.unstored_bytes) += block.size_bytes;
      if (block.is_new) totals_.new_bytes += block.size_bytes;
    }
    return encode_totals(std::exchange(totals_, {}));
  }

 private:
  void wait_for_uploads() {
    const InputWaitScope wait_scope;
    if (uploads_.valid()) uploads_.get();
  }

  // Returns the blocks of a stripe that begins in `shard` and ends after it, if this member uploads those.
  [[nodiscard]] std::vector<RecordedBlock> prepare_last_stripe(RowRange shard) const {
    if (archive_ == nullptr) return {};
    const std::shared_ptr<const ShardPieces> pieces = source_.get_pieces(shard);
    const Piece& piece = pieces->pieces.back();
    if (piece.rows.begin != piece.stripe.begin || !is_uploaded_as_stripe(source_.get_context(), piece)) return {};
    return JobBlocks::record_blocks(/*keeps_contents=*/true, [&] {
      for (const ManifestColumn* column : tile_.columns) source_.prepare_blocks(piece.stripe, *column);
    });
  }

  void append_uploaded_blocks(RowRange shard, const std::vector<RecordedBlock>& recorded,
                              std::vector<RecordedBlock>& uploaded) const {
    const std::shared_ptr<const ShardPieces> pieces = source_.get_pieces(shard);
    std::set<std::string> omitted_stripes;
    for (const Piece& piece : pieces->pieces) {
      if (is_uploaded_as_stripe(source_.get_context(), piece)) omitted_stripes.insert(piece.stripe_digest);
    }
    std::ranges::copy_if(recorded, std::back_inserter(uploaded),
                         [&](const RecordedBlock& block) { return !omitted_stripes.contains(block.key.stripe); });
  }

  // Returns false if a block that must be uploaded is unreadable. It is then erased, so the next attempt builds it.
  bool try_start_uploads(std::vector<RecordedBlock>& recorded) {
    std::map<std::tuple<std::string, uint32_t, uint32_t, uint32_t>, std::vector<RecordedBlock*>> objects;
    for (RecordedBlock& block : recorded) {
      const BlockKey& key = block.key;
      objects[{key.stripe, key.coverage.first_row, key.coverage.end_row, key.column_group}].push_back(&block);
    }
    wait_for_uploads();
    std::erase_if(objects, [&](const auto& object) {
      std::vector<BlockKey> keys;
      keys.reserve(object.second.size());
      for (const RecordedBlock* block : object.second) keys.push_back(block->key);
      return archive_->contains_object(keys);
    });
    bool is_readable = true;
    for (RecordedBlock* block : objects | std::views::values | std::views::join) {
      if (!block->content) block->content = blocks_.find_block(block->key, BlockMemory::kBypass);
      if (!block->content) blocks_.erase_block(block->key);
      is_readable = is_readable && block->content;
    }
    if (!is_readable || objects.empty()) return is_readable;
    std::vector<std::function<void()>> uploads;
    for (const std::vector<RecordedBlock*>& object : objects | std::views::values) {
      std::vector<ArchivedBlock> blocks;
      for (const RecordedBlock* block : object) {
        blocks.push_back({block->key, {block->content->get_span<char>().data(), block->content->size()}});
        totals_.uploaded_bytes += block->content->size();
      }
      uploads.push_back(archive_->create_upload(blocks, source_.get_context().dataset->get_storage().scope));
    }
    const JobContext& context = source_.get_context();
    uploads_ = std::async(std::launch::async | std::launch::deferred, &OutputDirectory::run_shared_write,
                          OutputDirectory(context.dataset->get_storage(), archive_uri_, {}, context.output_volume),
                          kUploadTimeout, std::bind_front(run_uploads, std::move(uploads)));
    return true;
  }

  const BinSource& source_;
  JobBlocks& blocks_;
  const PrepareTile& tile_;
  const BlockTransfer& transfer_;
  BlockFetcher fetcher_;
  const ColumnSums* column_sums_;
  BlockArchive* archive_;
  const std::string& archive_uri_;
  bool has_shards_ = false;
  std::vector<RecordedBlock> counted_blocks_;
  PreparedTotals totals_;
  std::future<void> uploads_;
};

// Adds a tile's blocks as far as this worker has room. It builds those of the rows that it can read, and copies the
// others from their first holder, if that has them.
class SecondCopyBuilder final : public PartialBuilder {
 public:
  // `column_sums` may be null.
  SecondCopyBuilder(const BinSource& source, BlockTransfer& transfer, const ColumnSums* column_sums,
                    const PrepareTile& tile)
      : source_(source),
        blocks_(*source.get_context().blocks),
        tile_(tile),
        transfer_(transfer),
        fetcher_(transfer, tile.columns, BlockOrigin::kOtherHolder),
        column_sums_(column_sums) {}

  std::optional<Bytes> add_shard(RowRange shard, RowRange next_shard) override {
    has_shards_ = true;
    if (tile_.layout.column_group) blocks_.retain_group(*tile_.layout.column_group);
    if (!takes_second_copy(blocks_, shard)) return std::nullopt;
    fetcher_.request_blocks(shard, next_shard);
    JobBlocks::record_blocks(/*keeps_contents=*/false, [&] {
      fetcher_.receive_blocks();
      for (const ManifestColumn* column : tile_.columns) {
        // has_blocks also writes the blocks that are only in memory.
        if (!source_.has_blocks(shard, *column) && !transfer_.needs_transfer(shard))
          source_.prepare_blocks(shard, *column);
      }
    });
    store_column_sums(source_, transfer_, column_sums_, shard, tile_);
    return std::nullopt;
  }

  std::optional<Bytes> flush() override {
    if (!std::exchange(has_shards_, false)) return std::nullopt;
    blocks_.wait_for_writes();
    return encode_totals({});
  }

 private:
  const BinSource& source_;
  JobBlocks& blocks_;
  const PrepareTile& tile_;
  const BlockTransfer& transfer_;
  BlockFetcher fetcher_;
  const ColumnSums* column_sums_;
  bool has_shards_ = false;
};

class PrepareStep final : public Step {
 public:
  PrepareStep(const BinSource& source, ColumnSpan columns, std::vector<PrepareTile> tiles, std::string archive_uri,
              ProgressRange progress)
      : source_(source),
        tiles_(std::move(tiles)),
        archive_uri_(std::move(archive_uri)),
        archive_(archive_uri_.empty() ? nullptr : source.get_context().blocks->open_archive(archive_uri_)),
        progress_(progress),
        transfer_(source, "prepare", {columns.begin(), columns.end()}) {
    // A holder that knows its fingerprint sums spares each search the anchors, which exceed all of its other traffic.
    if (source.get_context().cluster.row_group_width > 1)
      column_sums_.emplace(source, std::vector(columns.begin(), columns.end()));
  }

  [[nodiscard]] StepLayout get_layout() const override {
    StepLayout layout{
        tiles_.front().layout.is_second_copy ? "second copies" : "blocks", {}, progress_.begin, progress_.end};
    for (const PrepareTile& tile : tiles_) layout.tiles.push_back(tile.layout);
    return layout;
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    const std::unique_ptr<PartialBuilder> builder = create_builder(task);
    std::optional<Bytes> partial = builder->add_shard(shard, {});
    return *(partial ? std::move(partial) : builder->flush());
  }

  std::unique_ptr<PartialBuilder> create_builder(const TileTask& task) override {
    const PrepareTile& tile = tiles_.at(task.tile_index);
    const ColumnSums* column_sums = column_sums_ && tile.layout.column_group ? &*column_sums_ : nullptr;
    if (tile.layout.is_second_copy) return std::make_unique<SecondCopyBuilder>(source_, transfer_, column_sums, tile);
    return std::make_unique<PrepareBuilder>(source_, transfer_, column_sums, tile, archive_.get(), archive_uri_);
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    const PrepareTile& tile = tiles_.at(tile_index);
    if (tile.layout.is_second_copy && !takes_second_copy(*source_.get_context().blocks, shard)) return {};
    return transfer_.list_reads(shard, tile.columns);
  }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> partials) override {
    return encode_counters(sum_encoded_counters(partials));
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    if (tiles_.at(task.tile_index).layout.is_second_copy) return {};
    return {.entries = {{task.tile_index, merge_partials(task, partials)}}};
  }

  // A repeated tile finds other blocks on the disks.
  void merge_entry(uint64_t /*key*/, ByteView entry, Bytes& merged) const override {
    if (entry > merged) merged = entry;
  }

 private:
  const BinSource& source_;
  const std::vector<PrepareTile> tiles_;
  const std::string archive_uri_;
  const std::shared_ptr<BlockArchive> archive_;
  const ProgressRange progress_;
  BlockTransfer transfer_;
  std::optional<ColumnSums> column_sums_;
};

}  // namespace

std::unique_ptr<Step> create_prepare_step(const BinSource& source, const std::vector<const ManifestColumn*>& columns,
                                          const std::string& archive_uri, ProgressRange progress) {
  return std::make_unique<PrepareStep>(source, columns,
                                       plan_prepare_tiles(source.get_context(), columns, /*is_second_copy=*/false),
                                       archive_uri, progress);
}

std::unique_ptr<Step> create_second_copy_step(const BinSource& source,
                                              const std::vector<const ManifestColumn*>& columns, double fraction,
                                              ProgressRange progress) {
  std::vector<PrepareTile> tiles = plan_prepare_tiles(source.get_context(), columns, /*is_second_copy=*/true);
  const uint32_t width = source.get_context().cluster.row_group_width;
  // On S3 each holder has one run of column groups, whose end it counts last.
  if (source.get_context().dataset->is_remote()) {
    std::ranges::stable_sort(tiles, {}, [width, count = tiles.size()](const PrepareTile& tile) {
      return compute_run_offset(tile.layout.group_index, count, width);
    });
  }
  tiles.erase(tiles.begin(), tiles.end() - static_cast<ptrdiff_t>(fraction * static_cast<double>(tiles.size())));
  if (PrepareTile tile = plan_score_tile(*source.get_context().job, columns); !tile.columns.empty())
    tiles.insert(tiles.begin(), std::move(tile));
  if (tiles.empty() || width == 1) return nullptr;
  return std::make_unique<PrepareStep>(source, columns, std::move(tiles), "", progress);
}

PreparedTotals read_prepare_decision(const ResultEntries& decision) {
  const auto entries = decision | std::views::values;
  const Counters sums = sum_encoded_counters(std::vector<ByteView>(entries.begin(), entries.end()));
  return {sums.at(0), sums.at(1), sums.at(2), sums.at(3)};
}

}  // namespace exactsplit
