#include "shard/bin_source.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <numeric>

#include "binning/categorical_binner.h"
#include "binning/numeric_binner.h"
#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/cells/value_text.h"
#include "input/dataset.h"
#include "input/text_batches.h"
#include "model/job.h"
#include "model/reader_rules.h"
#include "model/text.h"
#include "shard/row_strata.h"

namespace exactsplit {
namespace {

constexpr std::string_view kSamplePrefix = "sample/";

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

// Bins those of the values from `first_row` that are in `selection`, or all if it is null.
void bin_numbers(const NumericBinner& binner, NumericBatch batch, size_t first_row, const RowSelection* selection,
                 const BinConsumer& consume) {
  const auto bin_values = [&]<typename Value>(std::span<const Value> values) {
    alignas(64) std::array<Value, kMaxBatchRows + RowSelection::kPaddingCount> selected_values;
    alignas(64) std::array<uint16_t, kMaxBatchRows> bins;
    for (size_t offset = 0; offset < values.size(); offset += kMaxBatchRows) {
      std::span<const Value> part = values.subspan(offset, std::min(kMaxBatchRows, values.size() - offset));
      if (selection != nullptr) part = selection->select_values(first_row + offset, part, selected_values.data());
      binner.bin_values(part, bins);
      consume({bins.data(), part.size()});
    }
  };
  std::visit(bin_values, batch);
}

std::vector<uint16_t> find_text_bins(const ManifestColumn& column, std::span<const std::string> texts) {
  const CategoricalBinner binner(column.categories);
  std::vector<uint16_t> bins(texts.size());
  std::ranges::transform(texts, bins.begin(), [&](const std::string& text) { return binner.find_bin(text); });
  return bins;
}

// Throws kRefused if a row of `batch` has the bin of any other text only because it spells a category's interval
// differently, or is a text such as 2.0 that a manifest without its type has normalized. `is_ignored` may be empty, and
// takes `first_offset` for the first row.
void check_interval_spellings(const ManifestColumn& column, TypeKind type, const TextColumn& batch,
                              std::span<const uint16_t> code_bins, uint64_t first_offset,
                              const RowPredicate& is_ignored) {
  std::map<std::string, std::string_view> categories_by_short_text;
  std::map<uint32_t, std::string_view> categories_by_code;
  for (uint32_t code = 0; code < batch.texts.size(); ++code) {
    if (code_bins[code] != column.categories.size()) continue;
    if (type == TypeKind::kText) {
      const auto matches = std::ranges::equal_range(column.categories, normalize_class_text(batch.texts[code]));
      if (!matches.empty()) categories_by_code.emplace(code, matches.front());
    }
    if (!is_interval(batch.texts[code])) continue;
    if (categories_by_short_text.empty()) {
      for (const std::string& category : column.categories)
        categories_by_short_text.try_emplace(shorten_interval_bounds(category), category);
    }
    const auto entry = categories_by_short_text.find(shorten_interval_bounds(batch.texts[code]));
    if (entry != categories_by_short_text.end()) categories_by_code.emplace(code, entry->second);
  }
  if (categories_by_code.empty()) return;
  for (size_t index = 0; index < batch.codes.size(); ++index) {
    const auto entry = categories_by_code.find(batch.codes[index]);
    if (entry == categories_by_code.end() || (is_ignored && is_ignored(first_offset + index))) continue;
    throw_refused(
        "cannot bin column {}: it has the value {}, but the manifest spells that {} {}; spell the values as the "
        "manifest does, or freeze it again",
        quote_text(column.name), quote_excerpt(batch.texts[entry->first]),
        is_interval(entry->second) ? "interval" : "category", quote_excerpt(entry->second));
  }
}

void bin_texts(const TextColumn& texts, std::span<const uint16_t> code_bins, size_t first_row,
               const RowSelection* selection, const BinConsumer& consume) {
  alignas(64) BinChunk bins;
  alignas(64) std::array<uint16_t, kChunkRowCount + RowSelection::kPaddingCount> selected_bins;
  for (size_t offset = 0; offset < texts.codes.size(); offset += bins.size()) {
    const std::span<const uint16_t> part(bins.data(), std::min(bins.size(), texts.codes.size() - offset));
    for (size_t index = 0; index < part.size(); ++index) bins[index] = code_bins[texts.codes[offset + index]];
    consume(selection != nullptr ? selection->select_values(first_row + offset, part, selected_bins.data()) : part);
  }
}

// Like bin_numbers, for the `rows` of a packed column.
void copy_bins(const BinColumnView& column, Range rows, size_t first_row, const RowSelection* selection,
               const BinConsumer& consume) {
  alignas(64) BinChunk chunk;
  alignas(64) std::array<uint16_t, kChunkRowCount + RowSelection::kPaddingCount> selected_bins;
  for (size_t row = rows.begin; row < rows.end;) {
    std::span<const uint16_t> bins = column.read_chunk(row - row % kChunkRowCount, chunk).subspan(row % kChunkRowCount);
    bins = bins.first(std::min<size_t>(bins.size(), rows.end - row));
    consume(selection != nullptr ? selection->select_values(first_row + (row - rows.begin), bins, selected_bins.data())
                                 : bins);
    row += bins.size();
  }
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
      class_digest_(compute_class_rules_digest(context)),
      is_caching_cheaper_(sample_.empty() && is_caching_cheaper(context)),
      fits_in_memory_(estimate_cache_share(context) <= 1),
      binners_(cache_, sample_.empty() ? choose_binner_cache_bytes(context) : 0) {}

BinSource::~BinSource() {
  if (!sample_.empty()) cache_.erase_entries_with_prefix({std::string(kSamplePrefix), CacheScope::kJob});
}

CacheKey BinSource::get_state_prefix(std::string_view type) const {
  return {fmt::format("{}{}/", sample_.empty() ? "" : kSamplePrefix, type), CacheScope::kJob};
}

CacheKey BinSource::get_state_key(std::string_view type, RowRange shard) const {
  return {fmt::format("{}{}-{}/", get_state_prefix(type).name, shard.begin, shard.end), CacheScope::kJob};
}

CacheKey BinSource::get_column_key(RowRange shard, const ManifestColumn& column) const {
  return get_column_key(*context_.dataset->identify_rows(shard), column);
}

CacheKey BinSource::get_column_key(const RowIdentity& rows, const ManifestColumn& column) const {
  return {fmt::format("{}{:.32}/{:.32}/{}/{}/{}", get_state_prefix("bins").name, rows.digest, class_digest_,
                      get_name(column.kind), column.sha256, column.name),
          sample_.empty() ? CacheScope::kWorker : CacheScope::kJob};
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

std::vector<ShardOverlap> BinSource::list_parts(RowRange shard, const ManifestColumn& column) const {
  std::vector<ShardOverlap> parts;
  RangeSet remaining_rows;
  for (const RowRange range : list_input_ranges(shard)) remaining_rows.insert(range);
  const auto overlaps = is_caching_cheaper_ ? get_shard_overlaps(context_, shard) : nullptr;
  for (const ShardOverlap& overlap : overlaps ? std::span(*overlaps) : std::span<const ShardOverlap>()) {
    const RangeSet new_rows = RangeSet(overlap.rows).compute_intersection(remaining_rows);
    if (new_rows.empty() || !cache_.contains_entry(get_column_key(*overlap.source, column))) continue;
    for (const RowRange rows : new_rows.get_ranges()) {
      parts.push_back({rows, overlap.source, overlap.source_offset + (rows.begin - overlap.rows.begin)});
    }
    remaining_rows = remaining_rows.compute_difference(new_rows);
  }
  for (const RowRange rows : remaining_rows.get_ranges()) parts.push_back({rows});
  std::ranges::sort(parts, {}, &ShardOverlap::rows);
  return parts;
}

// Without room for two copies, new bins would otherwise evict those that have not been copied yet.
void BinSource::erase_sources(RowRange shard, const ManifestColumn& column) const {
  if (has_few_bins(context_)) return;
  const auto overlaps = get_shard_overlaps(context_, shard);
  for (const ShardOverlap& overlap : *overlaps) {
    const CacheKey key = get_column_key(*overlap.source, column);
    if (key.name == get_column_key(shard, column).name || !cache_.contains_entry(key)) continue;
    const auto needs_source = [&](RowRange other) {
      if (context_.dataset->identify_rows(other)->digest == overlap.source->digest) return true;
      const auto other_overlaps = get_shard_overlaps(context_, other);
      return std::ranges::count(*other_overlaps, overlap.source, &ShardOverlap::source) > 0 &&
             !cache_.contains_entry(get_column_key(other, column));
    };
    const std::vector<RowRange> own_shards =
        ShardHistory::get_instance(cache_)->list_assigned_shards(context_.dataset->get_numbering_digest());
    if (std::ranges::none_of(own_shards, needs_source)) cache_.erase_entry(key);
  }
}

size_t BinSource::count_rows(RowRange shard) const {
  size_t row_count = 0;
  for (const RowRange range : list_input_ranges(shard)) row_count += range.size();
  return row_count;
}

std::vector<uint8_t> BinSource::select_sampled_rows(RowRange shard, std::span<const uint8_t> row_values) const {
  std::vector<uint8_t> sampled_values;
  for (const RowRange range : list_input_ranges(shard)) {
    const auto first = row_values.begin() + (range.begin - shard.begin);
    sampled_values.insert(sampled_values.end(), first, first + range.size());
  }
  return sampled_values;
}

std::shared_ptr<const RowClasses> BinSource::get_classes(RowRange shard) const {
  std::shared_ptr<const RowClasses> classes = get_row_classes(context_, shard);
  if (sample_.empty()) return classes;
  return std::make_shared<RowClasses>(select_sampled_rows(shard, *classes));
}

std::vector<uint8_t> BinSource::list_strata(RowRange shard) const {
  return select_sampled_rows(shard, list_row_strata(context_, shard, stratum_texts_));
}

// Bins that exceed the memory are spilled for later jobs only once a second job shows that the rows are reused.
bool BinSource::should_cache_column(RowRange shard, const ManifestColumn& column, Reuse reuse) const {
  if (!is_caching_cheaper_) return false;
  if (reuse == Reuse::kUnlikely && !fits_in_memory_) {
    const auto overlaps = get_shard_overlaps(context_, shard);
    if (std::ranges::none_of(*overlaps, &ShardOverlap::is_from_other_job)) return false;
  }
  const size_t size_bytes = get_bin_column_size(count_rows(shard), column.get_bin_count());
  return cache_.can_keep_in_memory(size_bytes) || cache_.can_keep_on_disk(size_bytes);
}

void BinSource::bin_input(RowRange shard, const ManifestColumn& column, const RowSelection* selection,
                          const BinConsumer& consume) const {
  std::optional<NumericBinner> binner;
  size_t first_row = 0;
  for (const ShardOverlap& part : list_parts(shard, column)) {
    const RowRange range = part.rows;
    if (const SharedBuffer source = part.source ? cache_.find_buffer(get_column_key(*part.source, column)) : nullptr) {
      copy_bins({source->get_span<std::byte>(), part.source->row_count, column.get_bin_count()},
                {part.source_offset, part.source_offset + range.size()}, first_row, selection, consume);
    } else if (column.kind == ColumnKind::kNumeric) {
      if (!binner) binner = binners_.get_binner(column);
      const auto bin_batch = [&](uint64_t offset, NumericBatch batch) {
        bin_numbers(*binner, batch, first_row + offset, selection, consume);
      };
      context_.dataset->read_numbers(column.name, range, bin_batch, ignore_filtered_rows(context_, shard, range));
    } else {
      const RowPredicate is_ignored = ignore_filtered_rows(context_, shard, range);
      const auto bin_batch = [&](uint64_t offset, const TextColumn& batch) {
        const std::vector<uint16_t> code_bins = find_text_bins(column, batch.texts);
        if (reader_rules::kIntervalSpellings.applies_to(context_.dataset->get_reader_version()))
          check_interval_spellings(column, context_.job->settings.get_type(column.name).kind, batch, code_bins, offset,
                                   is_ignored);
        bin_texts(batch, code_bins, first_row + offset, selection, consume);
      };
      read_text_batches(*context_.dataset, column.name, range, bin_batch, is_ignored);
    }
    first_row += range.size();
  }
}

SharedBuffer BinSource::store_column(RowRange shard, const ManifestColumn& column, bool is_cached,
                                     const std::function<void(const BinConsumer&)>& write_bins) const {
  Buffer packed = cache_.allocate_buffer(get_bin_column_size(count_rows(shard), column.get_bin_count()));
  BinColumnWriter writer(column.get_bin_count(), packed.get_span<std::byte>(), /*may_omit_bit=*/is_cached);
  write_bins([&](std::span<const uint16_t> bins) { writer.append_bins(bins); });
  const size_t size_bytes = writer.finish_column();
  if (!is_cached) return std::make_shared<const Buffer>(std::move(packed));
  packed.shrink_to(size_bytes);
  SharedBuffer buffer = cache_.insert_buffer(get_column_key(shard, column), std::move(packed), SpillPolicy::kAllowed);
  erase_sources(shard, column);
  return buffer;
}

BinColumn BinSource::create_view(RowRange shard, const ManifestColumn& column, const SharedBuffer& buffer) const {
  return {buffer, BinColumnView(buffer->get_span<std::byte>(), count_rows(shard), column.get_bin_count())};
}

BinColumn BinSource::get_column(RowRange shard, const ManifestColumn& column, Reuse reuse) const {
  SharedBuffer buffer = cache_.find_buffer(get_column_key(shard, column));
  if (!buffer) {
    buffer = store_column(shard, column, should_cache_column(shard, column, reuse),
                          [&](const BinConsumer& consume) { bin_input(shard, column, nullptr, consume); });
  }
  return create_view(shard, column, buffer);
}

void BinSource::read_bins(RowRange shard, const ManifestColumn& column, Reuse reuse, const BinConsumer& consume) const {
  if (const SharedBuffer buffer = cache_.find_buffer(get_column_key(shard, column)))
    return copy_bins(create_view(shard, column, buffer).view, {0, count_rows(shard)}, 0, nullptr, consume);
  if (!should_cache_column(shard, column, reuse)) return bin_input(shard, column, nullptr, consume);
  store_column(shard, column, /*is_cached=*/true, [&](const BinConsumer& pack_bins) {
    bin_input(shard, column, nullptr, [&](std::span<const uint16_t> bins) {
      pack_bins(bins);
      consume(bins);
    });
  });
}

void BinSource::read_selected_bins(RowRange shard, const ManifestColumn& column, const RowSelection& selection,
                                   Reuse reuse, const BinConsumer& consume, const BinConsumer& observe) const {
  if (!observe) {
    if (selection.get_selected_count() == 0) return;
    if (const SharedBuffer buffer = cache_.find_buffer(get_column_key(shard, column)))
      return selection.read_bins(create_view(shard, column, buffer).view, consume);
    if (!should_cache_column(shard, column, reuse)) return bin_input(shard, column, &selection, consume);
  }
  alignas(64) std::array<uint16_t, std::max(kMaxBatchRows, kChunkRowCount) + RowSelection::kPaddingCount> selected_bins;
  size_t row = 0;
  read_bins(shard, column, reuse, [&](std::span<const uint16_t> bins) {
    if (observe) observe(bins);
    consume(selection.select_values(std::exchange(row, row + bins.size()), bins, selected_bins.data()));
  });
}

std::vector<uint32_t> BinSource::list_row_offsets(RowRange shard) const {
  std::vector<uint32_t> offsets(count_rows(shard));
  std::iota(offsets.begin(), offsets.end(), 0);
  return offsets;
}

bool BinSource::has_blocks(RowRange shard, const ManifestColumn& column) const {
  return cache_.contains_entry(get_column_key(shard, column));
}

void BinSource::prepare_blocks(RowRange shard, const ManifestColumn& column) const {
  if (has_blocks(shard, column)) return;
  store_column(shard, column, /*is_cached=*/true,
               [&](const BinConsumer& consume) { bin_input(shard, column, nullptr, consume); });
}

Bytes BinSource::export_blocks(RowRange shard, ColumnSpan columns) const {
  ByteWriter writer;
  for (const ManifestColumn* column : columns) {
    const SharedBuffer buffer = get_column(shard, *column, Reuse::kUnlikely).buffer;
    writer.write_string({reinterpret_cast<const char*>(buffer->data()), buffer->size()});
  }
  return writer.take_bytes();
}

void BinSource::import_blocks(RowRange shard, ColumnSpan columns, ByteView encoded) const {
  ByteReader reader(encoded);
  for (const ManifestColumn* column : columns) {
    const ByteView content = reader.read_string();
    Buffer buffer = cache_.allocate_buffer(content.size());
    std::memcpy(buffer.data(), content.data(), content.size());
    cache_.insert_buffer(get_column_key(shard, *column), std::move(buffer), SpillPolicy::kAllowed);
  }
}

std::string BinSource::compute_rules_digest(ColumnSpan columns) const {
  ByteWriter writer;
  writer.write_string(class_digest_);
  // A row's stratum index depends on the strata of the other files.
  writer.write_varint(stratum_texts_.size());
  for (const std::string& text : stratum_texts_) writer.write_string(text);
  writer.write_string(context_.job->settings.treatment.strata.value_or(""));
  for (const ManifestColumn* column : columns) {
    writer.write_string(column->name);
    writer.write_string(get_name(column->kind));
    writer.write_string(column->sha256);
  }
  return compute_sha256(writer.take_bytes());
}

ColumnReads BinSource::list_reads(RowRange shard, ColumnSpan columns) const {
  ColumnReads reads;
  for (const ManifestColumn* column : columns) {
    if (cache_.contains_entry(get_column_key(shard, *column))) continue;
    for (const ShardOverlap& part : list_parts(shard, *column)) {
      if (!part.source) reads.push_back({column->name, part.rows});
    }
  }
  return reads;
}

void BinSource::prefetch_column(RowRange shard, const ManifestColumn& column) const {
  cache_.prefetch_buffer(get_column_key(shard, column));
}

void BinSource::insert_column(RowRange shard, const ManifestColumn& column, NumericBatch values) const {
  if (cache_.contains_entry(get_column_key(shard, column)) || !should_cache_column(shard, column, Reuse::kExpected))
    return;
  store_column(shard, column, /*is_cached=*/true, [&](const BinConsumer& consume) {
    bin_numbers(NumericBinner(column.edges), values, 0, nullptr, consume);
  });
}

}  // namespace exactsplit
