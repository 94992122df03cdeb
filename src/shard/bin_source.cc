#include "shard/bin_source.h"

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <utility>

#include "blocks/job_blocks.h"
#include "common/hash.h"
#include "input/dataset.h"
#include "model/job.h"
#include "shard/coarse_column.h"
#include "shard/column_reader.h"
#include "shard/input_binner.h"
#include "shard/row_strata.h"

namespace exactsplit {
namespace {

constexpr double kMaxTrackedCacheShare = 4;

uint64_t choose_binner_cache_bytes(const JobContext& context) {
  constexpr uint64_t kBytesPerThread = uint64_t{4} << 20;  // For the columns of its tile.
  const ClusterShape& cluster = context.cluster;
  if (context.dataset->get_row_count() <= cluster.shard_rows) return 0;
  return std::min(cluster.thread_count * kBytesPerThread, cluster.cache_bytes / 64);
}

double estimate_bin_bytes(const JobContext& context) {
  constexpr double kTypicalBytesPerBin = 1.25;
  return kTypicalBytesPerBin * context.job->columns.size() * context.dataset->get_row_count();
}

// Returns the part of a member's memory cache that all of its bins would take.
double estimate_cache_share(const JobContext& context) {
  return estimate_bin_bytes(context) / context.cluster.worker_count / context.cluster.cache_bytes;
}

// Returns whether the job's bins, and copies of them, leave most of the cache to others.
bool has_few_bins(const JobContext& context) { return estimate_cache_share(context) <= 0.25; }

bool may_be_disk_bound(const JobContext& context) {
  constexpr double kMinBinBytes = 256 << 20;  // Of a member.
  return estimate_bin_bytes(context) / context.cluster.worker_count >= kMinBinBytes && !has_few_bins(context) &&
         !is_preparation(context);
}

// Returns 0 for a worker whose blocks also serve later jobs.
uint32_t count_disk_threads(const JobContext& context) {
  return context.blocks->is_worker_temporary() ? context.cluster.worker_count * context.cluster.thread_count : 0;
}

// Reading such an input again takes a few milliseconds, so its blocks do not go to disk unless a job prepares them.
bool is_small_input(const JobContext& context) {
  constexpr double kMaxBinBytes = 4 << 20;
  return estimate_bin_bytes(context) <= kMaxBinBytes && !is_preparation(context);
}

std::string create_state_prefix(std::span<const RowRange> sample) {
  if (sample.empty()) return "";
  return fmt::format("sample/{:x}/",
                     compute_checksum({reinterpret_cast<const char*>(sample.data()), sample.size_bytes()}));
}

}  // namespace

// Many bins cost new pages or disk traffic, which pays only if reading the input again would move a comparable number
// of bytes (journal/bin-overflow.md).
bool is_caching_cheaper(const JobContext& context) {
  constexpr double kInputByteCost = 8;  // Of fetching and decoding, relative to a spilled byte.
  return has_few_bins(context) || estimate_bin_bytes(context) <= kInputByteCost * context.dataset->get_stored_bytes();
}

BinSource::BinSource(const JobContext& context, std::vector<RowRange> sample)
    : context_(context),
      cache_(*context.cache),
      sample_(std::move(sample)),
      state_prefix_(create_state_prefix(sample_)),
      is_caching_cheaper_(sample_.empty() && is_caching_cheaper(context)),
      may_bypass_disk_(is_caching_cheaper_ && may_be_disk_bound(context)),
      has_few_bins_(has_few_bins(context)),
      fits_in_memory_(estimate_cache_share(context) <= 1),
      tracks_resident_blocks_(is_caching_cheaper_ && estimate_cache_share(context) <= kMaxTrackedCacheShare &&
                              !is_small_input(context) && !is_preparation(context)),
      orders_(context),
      blocks_(context, orders_, is_small_input(context)),
      binners_(cache_, sample_.empty() ? choose_binner_cache_bytes(context) : 0),
      bypass_(count_disk_threads(context), estimate_cache_share(context)) {}

BinSource::BinSource(const BinSource& source, std::vector<RowRange> sample)
    : BinSource(source.context_, std::move(sample)) {
  stratum_texts_ = source.stratum_texts_;
}

BinSource::~BinSource() {
  if (!sample_.empty()) cache_.erase_entries_with_prefix({state_prefix_, CacheScope::kJob});
}

CacheKey BinSource::get_state_prefix(std::string_view type) const {
  return {fmt::format("{}{}/", state_prefix_, type), CacheScope::kJob};
}

CacheKey BinSource::get_state_key(std::string_view type, RowRange shard) const {
  return {fmt::format("{}{}-{}/", get_state_prefix(type).name, shard.begin, shard.end), CacheScope::kJob};
}

std::vector<RowRange> BinSource::list_input_ranges(RowRange shard) const {
  if (sample_.empty()) return {shard};
  std::vector<RowRange> ranges;
  for (auto range = std::ranges::upper_bound(sample_, shard.begin, {}, &RowRange::end);
       range != sample_.end() && range->begin < shard.end; ++range) {
    ranges.push_back({std::max(range->begin, shard.begin), std::min(range->end, shard.end)});
  }
  return ranges;
}

size_t BinSource::count_rows(RowRange shard) const {
  size_t row_count = 0;
  for (const RowRange range : list_input_ranges(shard)) row_count += range.size();
  return row_count;
}

std::shared_ptr<const ShardPieces> BinSource::get_pieces(RowRange shard) const {
  return cache_.find_or_create_object<const ShardPieces>(
      get_state_key("pieces", shard), [&]() -> SizedObject<const ShardPieces> {
        const auto pieces = std::make_shared<const ShardPieces>(*context_.dataset, shard, list_input_ranges(shard));
        return {pieces, pieces->estimate_memory_size()};
      });
}

std::vector<uint32_t> BinSource::list_row_offsets(RowRange shard) const {
  const std::shared_ptr<const ShardPieces> pieces = get_pieces(shard);
  const std::vector<RowOrderPointer> orders = orders_.list_orders(*pieces);
  std::vector<uint32_t> offsets(count_rows(shard));
  for (size_t index = 0; const Piece& piece : pieces->pieces) {
    gather_values(
        orders[index++].get(), piece.rows.size(), [&](size_t row) { return piece.first_position + row; },
        &offsets[piece.first_position]);
  }
  return offsets;
}

std::vector<uint8_t> BinSource::order_shard_rows(RowRange shard, std::span<const uint8_t> row_values) const {
  const std::shared_ptr<const ShardPieces> pieces = get_pieces(shard);
  const std::vector<RowOrderPointer> orders = orders_.list_orders(*pieces);
  std::vector<uint8_t> ordered_values(count_rows(shard));
  for (size_t index = 0; const Piece& piece : pieces->pieces) {
    const uint8_t* const values = &row_values[piece.rows.begin - shard.begin];
    gather_values(
        orders[index++].get(), piece.rows.size(), [=](size_t row) { return values[row]; },
        &ordered_values[piece.first_position]);
  }
  return ordered_values;
}

std::shared_ptr<const RowClasses> BinSource::get_classes(RowRange shard) const {
  return std::make_shared<RowClasses>(order_shard_rows(shard, *get_row_classes(context_, shard)));
}

std::vector<uint8_t> BinSource::list_strata(RowRange shard) const {
  return order_shard_rows(shard, list_row_strata(context_, shard, stratum_texts_));
}

const BlockColumn& BinSource::describe_column(const ManifestColumn& column) const {
  std::unique_lock lock(descriptions_mutex_);
  if (const auto entry = descriptions_.find(&column); entry != descriptions_.end()) return entry->second;
  lock.unlock();
  const auto fine = fine_columns_.find(&column);
  BlockColumn description = blocks_.describe_column(fine != fine_columns_.end() ? *fine->second : column);
  // The references take memory outside the cache, in proportion to the blocks.
  if (tracks_resident_blocks_) description.resident_blocks = std::make_shared<ResidentBlocks>();
  lock.lock();
  return descriptions_.emplace(&column, std::move(description)).first->second;
}

// Bins that exceed the memory are kept for later jobs only once a second job shows that the rows are searched again.
bool BinSource::should_keep_block(const Piece& piece, const BlockColumn& column, Reuse reuse) const {
  if (blocks_.is_shared() && is_caching_cheaper(context_)) return true;
  // A single read of a block repays it if the input is on S3.
  if (context_.blocks->is_streaming() && !context_.dataset->is_remote() && !is_preparation(context_)) return false;
  return is_caching_cheaper_ && (reuse != Reuse::kUnlikely || fits_in_memory_ || blocks_.record_search(piece)) &&
         blocks_.can_keep_block(piece, column);
}

DiskBypass::ColumnAccess BinSource::start_disk_access(const ShardPieces& shard, const BlockColumn& column) const {
  if (!may_bypass_disk_ || blocks_.is_shared()) return {};
  const ManifestColumn& manifest_column = *column.column;
  const auto would_spill = [&] {
    return context_.blocks->would_spill_block(get_bin_column_size(shard.shard.size(), manifest_column.get_bin_count()));
  };
  const auto is_input_cached = [&] {
    return !context_.dataset->is_remote() && !context_.dataset->needs_fetch({{manifest_column.name, shard.shard}});
  };
  return {bypass_,
          shard.shard,
          manifest_column.name,
          shard.was_read,
          {.uses_disk = [&] { return blocks_.needs_disk(shard.pieces.back(), column); },
           .would_spill = would_spill,
           .is_input_cached = is_input_cached}};
}

std::vector<Range> BinSource::list_missing_runs(const ShardPieces& shard, const PieceFilter& is_missing) {
  std::vector<Range> runs;
  for (size_t index = 0; index < shard.pieces.size(); ++index) {
    if (!is_missing(shard.pieces[index])) continue;
    if (runs.empty() || shard.join_rows(runs.back()).end != shard.pieces[index].rows.begin)
      runs.push_back({index, index});
    ++runs.back().end;
  }
  return runs;
}

void BinSource::read_input(const ShardPieces& shard, const ManifestColumn& column, const InputRead& read,
                           const BinOutput& output) const {
  const std::vector<RowOrderPointer> orders = orders_.list_orders(shard);
  std::deque<std::optional<BlockWriter>> writers;
  std::vector<InputBinner::Target> targets;
  const size_t row_count = count_rows(shard.shard);
  const size_t selected_count = output.selection != nullptr ? output.selection->get_selected_count() : row_count;
  const RowSelection* const selection = selected_count < row_count ? output.selection : nullptr;
  bool is_sparse = selected_count < row_count / 2;
  for (size_t index = read.indices.begin; index < read.indices.end; ++index) {
    const Piece& piece = shard.pieces[index];
    InputBinner::Target& target = targets.emplace_back(piece.rows.size());
    std::optional<BlockWriter>& block = writers.emplace_back();
    if (read.needs_block(piece)) block.emplace(cache_, piece.rows.size(), column.get_bin_count());
    BlockWriter* const writer = block && has_counted_rows(context_, shard.shard, piece) ? &*block : nullptr;
    if (writer == nullptr && !output.observe) {
      if (!output.consume) continue;
      target.plan = orders_.get_sort_plan(shard, index, selection);
      if (selection != nullptr) target.selection = target.plan ? &*target.plan->row_selection : selection;
      target.first_row = target.plan ? 0 : piece.first_position;
      target.consume = output.consume;
      continue;
    }
    target.plan = orders_.get_sort_plan(shard, index, nullptr);
    is_sparse = false;
    target.consume = [&output, writer, position = piece.first_position](std::span<const uint16_t> bins) mutable {
      if (writer != nullptr) writer->append_bins(bins);
      output.pass_bins(std::exchange(position, position + bins.size()), bins);
    };
  }

  const RowRange rows = shard.join_rows(read.indices);
  RangeSet unverified_offsets;
  const RowPredicate is_ignored =
      ignore_filtered_rows(context_, shard.shard, rows,
                           {.ignored_offsets = &unverified_offsets, .skips_row_groups = !is_preparation(context_)});
  InputBinner input(cache_, std::move(targets));
  const bool is_timed = rows == shard.shard && read.disk_access != nullptr;
  if (is_timed) read.disk_access->start_input_read();
  if (read.values != nullptr) {
    input.add_numbers(*read.values, NumericBinner(column.edges));
    if (is_ignored) unverified_offsets.insert(Range{0, rows.size()});
  } else if (column.kind == ColumnKind::kNumeric) {
    input.read_numbers(*context_.dataset, column.name, rows, binners_.get_binner(column), is_ignored, is_sparse);
  } else {
    input.read_categories(context_, column, rows, is_ignored);
  }

  if (is_timed) read.disk_access->finish_input_read();
  if (rows == shard.shard) shard.was_read = true;

  // Only now has the read checked the files' versions.
  for (size_t index = read.indices.begin; index < read.indices.end; ++index) {
    std::optional<BlockWriter>& writer = writers[index - read.indices.begin];
    if (!writer) continue;
    const Piece& piece = shard.pieces[index];
    const BlockDescription description = blocks_.describe_block(
        orders[index].get(),
        has_counted_rows(context_, shard.shard, piece)
            ? select_offsets(unverified_offsets, {piece.rows.begin - rows.begin, piece.rows.end - rows.begin})
            : RangeSet({0, piece.rows.size()}));
    read.consume_block(piece, orders[index].get(), writer->finish_block(description),
                       description.unverified_rows.empty());
  }
}

BinSource::BlockConsumer BinSource::create_inserter(const BlockColumn& column) const {
  return [this, &column](const Piece& piece, const RowOrder* order, Buffer content, bool is_complete) {
    blocks_.insert_order(piece, order);
    blocks_.insert_block(piece, column, std::move(content), is_complete);
  };
}

void BinSource::read_column(RowRange shard, const ManifestColumn& column, Reuse reuse, const BinOutput& output) const {
  const BlockColumn& stored = describe_column(column);
  // Binning by coarse edges is faster, but yields no block for the other jobs.
  if (stored.column != &column && blocks_.is_shared())
    return read_column(shard, *stored.column, reuse, coarsen_output(*stored.column, output));
  ColumnReader(*this, shard, column, stored, reuse, output).read_pieces();
}

BinColumn BinSource::get_column(RowRange shard, const ManifestColumn& column, Reuse reuse) const {
  const size_t row_count = count_rows(shard);
  const auto packed =
      std::make_shared<Buffer>(cache_.allocate_buffer(get_bin_column_size(row_count, column.get_bin_count())));
  BinColumnWriter writer(column.get_bin_count(), packed->get_span<std::byte>(), /*may_omit_bit=*/false);
  read_bins(shard, column, reuse, [&](std::span<const uint16_t> bins) { writer.append_bins(bins); });
  return {packed, BinColumnView(packed->get_span<std::byte>().first(writer.finish_column()), row_count,
                                column.get_bin_count())};
}

void BinSource::read_bins(RowRange shard, const ManifestColumn& column, Reuse reuse, const BinConsumer& consume) const {
  read_column(shard, column, reuse, {.consume = consume});
}

void BinSource::read_selected_bins(RowRange shard, const ManifestColumn& column, const RowSelection& selection,
                                   Reuse reuse, const ColumnConsumer& consumer, const BinConsumer& observe) const {
  if (observe || selection.get_selected_count() > 0)
    read_column(shard, column, reuse, {&selection, consumer.consume_bins, observe, consumer.consume_packed_rows});
}

bool BinSource::contains_blocks(const ShardPieces& shard, const BlockColumn& column) const {
  return std::ranges::all_of(shard.pieces, [&](const Piece& piece) { return blocks_.contains_block(piece, column); });
}

bool BinSource::has_blocks(RowRange shard, const ManifestColumn& column) const {
  return contains_blocks(*get_pieces(shard), describe_column(column));
}

void BinSource::prepare_blocks(RowRange shard, const ManifestColumn& column) const {
  const BlockColumn& stored = describe_column(column);
  const std::shared_ptr<const ShardPieces> pieces = get_pieces(shard);
  const auto is_missing = [&](const Piece& piece) {
    std::ignore = orders_.contains_order(piece, piece.rows);  // A preparation also counts and uploads that.
    return !blocks_.contains_block(piece, stored);
  };
  build_blocks(*pieces, *stored.column, is_missing, create_inserter(stored));
}

void BinSource::build_blocks(const ShardPieces& shard, const ManifestColumn& column, const PieceFilter& is_missing,
                             const BlockConsumer& consume_block) const {
  for (const Range run : list_missing_runs(shard, is_missing))
    read_input(shard, column, {run, [](const Piece&) { return true; }, consume_block}, {});
}

uint64_t BinSource::prorate_block_size(RowRange shard, const BlockKey& key, uint64_t size_bytes) const {
  const std::shared_ptr<const ShardPieces> pieces = get_pieces(shard);
  const auto piece = std::ranges::find(pieces->pieces, key.stripe, &Piece::stripe_digest);
  if (piece == pieces->pieces.end() || key.column.ends_with(piece->format_rows(piece->rows))) return size_bytes;
  const auto count_bytes_before = [&](uint64_t row) {
    return size_bytes * (row - piece->stripe.begin) / piece->stripe.size();
  };
  return count_bytes_before(piece->rows.end) - count_bytes_before(piece->rows.begin);
}

bool BinSource::load_block(RowRange shard, RowRange rows, const ManifestColumn& column) const {
  const BlockColumn& stored = describe_column(column);
  const std::shared_ptr<const ShardPieces> pieces = get_pieces(shard);
  const auto piece = std::ranges::find(pieces->pieces, rows, &Piece::rows);
  if (piece == pieces->pieces.end() || !blocks_.can_keep_block(*piece, stored)) return false;
  const std::shared_ptr<void> claim = blocks_.claim_construction(*piece, stored);
  if (claim && blocks_.contains_block(*piece, stored)) return true;
  const size_t index = piece - pieces->pieces.begin();
  read_input(*pieces, *stored.column, {{index, index + 1}, [](const Piece&) { return true; }, create_inserter(stored)},
             {});
  return true;
}

std::string BinSource::compute_rules_digest(ColumnSpan columns) const {
  ByteWriter writer;
  writer.write_string(compute_class_rules_digest(context_));
  // A row's stratum index depends on the strata of the other files.
  writer.write_varint(stratum_texts_.size());
  for (const std::string& text : stratum_texts_) writer.write_string(text);
  for (const ManifestColumn* column : columns) writer.write_string(describe_column(*column).digest);
  return compute_sha256(writer.take_bytes());
}

ColumnReads BinSource::list_reads(RowRange shard, ColumnSpan columns) const {
  const std::shared_ptr<const ShardPieces> pieces = get_pieces(shard);
  ColumnReads reads;
  for (const ManifestColumn* column : columns) {
    const BlockColumn& stored = describe_column(*column);
    for (const Range run :
         list_missing_runs(*pieces, [&](const Piece& piece) { return !blocks_.may_find_block(piece, stored); }))
      reads.push_back({column->name, pieces->join_rows(run)});
  }
  return reads;
}

void BinSource::prefetch_columns(std::span<const RowRange> shards, ColumnSpan columns) const {
  for (const RowRange shard : shards) {
    const std::shared_ptr<const ShardPieces> pieces = get_pieces(shard);
    for (const ManifestColumn* column : columns) {
      const BlockColumn& stored = describe_column(*column);
      if (start_disk_access(*pieces, stored).is_bypassed()) continue;
      for (const Piece& piece : pieces->pieces) blocks_.prefetch_block(piece, stored);
    }
  }
  context_.blocks->start_prefetches();
}

void BinSource::insert_column(RowRange shard, const ManifestColumn& column, NumericBatch values) const {
  // `values` lacks the filtered rows, which the blocks of a preparation must have.
  if (is_preparation(context_) && !context_.job->settings.filter.empty()) return;
  if (!is_caching_cheaper_) return;
  const BlockColumn stored = blocks_.describe_column(column);
  const std::shared_ptr<const ShardPieces> pieces = get_pieces(shard);
  if (contains_blocks(*pieces, stored)) return;
  const auto needs_block = [&](const Piece& piece) {
    return !blocks_.contains_block(piece, stored) && should_keep_block(piece, stored, Reuse::kExpected);
  };
  read_input(*pieces, column, {{0, pieces->pieces.size()}, needs_block, create_inserter(stored), &values}, {});
}

}  // namespace exactsplit
