#include "shard/bin_source.h"

#include <algorithm>
#include <array>

#include "binning/categorical_binner.h"
#include "binning/numeric_binner.h"
#include "input/dataset.h"
#include "input/text_batches.h"
#include "model/job.h"
#include "shard/row_strata.h"

namespace exactsplit {
namespace {

constexpr std::string_view kSamplePrefix = "sample/";

// A worker with one shard usually bins each column once.
uint64_t choose_binner_cache_bytes(const JobContext& context) {
  constexpr uint64_t kBytesPerColumn = uint64_t{1} << 17;
  const ClusterShape& cluster = context.cluster;
  if (context.dataset->get_row_count() / cluster.worker_count <= cluster.shard_rows) return 0;
  return std::min(context.job->columns.size() * kBytesPerColumn, cluster.cache_bytes / 64);
}

// Many bins cost new pages or disk traffic, which pays only if reading the input again would move a comparable number
// of bytes (journal/bin-overflow.md).
bool is_caching_cheaper(const JobContext& context) {
  constexpr double kTypicalBytesPerBin = 1.25;
  constexpr double kInputByteCost = 8;  // Of fetching and decoding, relative to a spilled byte.
  const double bin_bytes = kTypicalBytesPerBin * context.job->columns.size() * context.dataset->get_row_count();
  return bin_bytes / context.cluster.worker_count <= context.cluster.cache_bytes / 4.0 ||
         bin_bytes <= kInputByteCost * context.dataset->get_stored_bytes();
}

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

void bin_texts(const ManifestColumn& column, const TextColumn& texts, size_t first_row, const RowSelection* selection,
               const BinConsumer& consume) {
  const CategoricalBinner binner(column.categories);
  std::vector<uint16_t> code_bins(texts.texts.size());
  std::ranges::transform(texts.texts, code_bins.begin(),
                         [&](const std::string& text) { return binner.find_bin(text); });
  alignas(64) BinChunk bins;
  alignas(64) std::array<uint16_t, kChunkRowCount + RowSelection::kPaddingCount> selected_bins;
  for (size_t offset = 0; offset < texts.codes.size(); offset += bins.size()) {
    const std::span<const uint16_t> part(bins.data(), std::min(bins.size(), texts.codes.size() - offset));
    for (size_t index = 0; index < part.size(); ++index) bins[index] = code_bins[texts.codes[offset + index]];
    consume(selection != nullptr ? selection->select_values(first_row + offset, part, selected_bins.data()) : part);
  }
}

}  // namespace

BinSource::BinSource(const JobContext& context, std::vector<RowRange> sample)
    : context_(context),
      cache_(*context.cache),
      sample_(std::move(sample)),
      class_digest_(compute_row_class_digest(context)),
      is_caching_cheaper_(!sample_.empty() || is_caching_cheaper(context)),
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
  return {fmt::format("{}{}/{}/{}/{}", get_state_key("bins", shard).name, class_digest_, get_name(column.kind),
                      column.sha256, column.name),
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

bool BinSource::should_cache_column(RowRange shard, const ManifestColumn& column) const {
  const size_t size_bytes = get_bin_column_size(count_rows(shard), column.get_bin_count());
  return is_caching_cheaper_ && (cache_.can_keep_in_memory(size_bytes) || cache_.can_keep_on_disk(size_bytes));
}

void BinSource::bin_input(RowRange shard, const ManifestColumn& column, const RowSelection* selection,
                          const BinConsumer& consume) const {
  std::optional<NumericBinner> binner;
  if (column.kind == ColumnKind::kNumeric) binner = binners_.get_binner(column);
  size_t first_row = 0;
  for (const RowRange range : list_input_ranges(shard)) {
    if (binner) {
      context_.dataset->read_numbers(column.name, range, [&](uint64_t offset, NumericBatch batch) {
        bin_numbers(*binner, batch, first_row + offset, selection, consume);
      });
    } else {
      read_text_batches(*context_.dataset, column.name, range, [&](uint64_t offset, const TextColumn& batch) {
        bin_texts(column, batch, first_row + offset, selection, consume);
      });
    }
    first_row += range.size();
  }
}

SharedBuffer BinSource::store_column(RowRange shard, const ManifestColumn& column,
                                     const std::function<void(const BinConsumer&)>& write_bins) const {
  Buffer packed = cache_.allocate_buffer(get_bin_column_size(count_rows(shard), column.get_bin_count()));
  BinColumnWriter writer(column.get_bin_count(), packed.get_span<std::byte>());
  write_bins([&](std::span<const uint16_t> bins) { writer.append_bins(bins); });
  const size_t size_bytes = writer.finish_column();
  if (!should_cache_column(shard, column)) return std::make_shared<const Buffer>(std::move(packed));
  packed.shrink_to(size_bytes);
  return cache_.insert_buffer(get_column_key(shard, column), std::move(packed), SpillPolicy::kAllowed);
}

BinColumn BinSource::get_column(RowRange shard, const ManifestColumn& column) const {
  SharedBuffer buffer = cache_.find_buffer(get_column_key(shard, column));
  if (!buffer) {
    buffer =
        store_column(shard, column, [&](const BinConsumer& consume) { bin_input(shard, column, nullptr, consume); });
  }
  return {buffer, BinColumnView(buffer->get_span<std::byte>(), count_rows(shard), column.get_bin_count())};
}

void BinSource::read_selected_bins(RowRange shard, const ManifestColumn& column, const RowSelection& selection,
                                   const BinConsumer& consume) const {
  if (selection.get_selected_count() == 0) return;
  if (cache_.contains_entry(get_column_key(shard, column)) || should_cache_column(shard, column)) {
    return selection.read_bins(get_column(shard, column).view, consume);
  }
  bin_input(shard, column, &selection, consume);
}

ColumnReads BinSource::list_reads(RowRange shard, ColumnSpan columns) const {
  ColumnReads reads;
  for (const ManifestColumn* column : columns) {
    if (cache_.contains_entry(get_column_key(shard, *column))) continue;
    for (const RowRange range : list_input_ranges(shard)) reads.push_back({column->name, range});
  }
  return reads;
}

void BinSource::prefetch_column(RowRange shard, const ManifestColumn& column) const {
  cache_.prefetch_buffer(get_column_key(shard, column));
}

void BinSource::insert_column(RowRange shard, const ManifestColumn& column, NumericBatch values) const {
  if (cache_.contains_entry(get_column_key(shard, column)) || !should_cache_column(shard, column)) return;
  store_column(shard, column, [&](const BinConsumer& consume) {
    bin_numbers(NumericBinner(column.edges), values, 0, nullptr, consume);
  });
}

}  // namespace exactsplit
