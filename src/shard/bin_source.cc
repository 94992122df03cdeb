#include "shard/bin_source.h"

#include <algorithm>
#include <array>

#include "binning/categorical_binner.h"
#include "binning/numeric_binner.h"
#include "common/stopwatch.h"
#include "counting/bin_permuter.h"
#include "counting/interleaved_columns.h"
#include "input/dataset.h"
#include "model/job.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// A worker with one shard usually bins each column once.
uint64_t choose_binner_cache_bytes(const JobContext& context) {
  constexpr uint64_t kBytesPerColumn = uint64_t{1} << 17;
  const ClusterShape& cluster = context.cluster;
  if (context.dataset->get_row_count() / cluster.worker_count <= cluster.shard_rows) return 0;
  return std::min(context.job->columns.size() * kBytesPerColumn, cluster.cache_bytes / 64);
}

// Touching memory for a part of the bins costs more than regenerating that part (journal/bin-overflow.md).
bool should_cache_generated_bins(const JobContext& context) {
  constexpr uint64_t kTypicalBitWidth = 10;
  const uint64_t row_bytes = context.job->columns.size() * kTypicalBitWidth / 8;
  return context.dataset->get_row_count() / context.cluster.worker_count <= context.cluster.cache_bytes / row_bytes;
}

// A job interleaves only while that costs less than it saves, which fails where first touching memory is slow.
constexpr double kSavedSecondsPerInterleavedByte = 1e-9;
constexpr double kMaxInterleavingLossSeconds = 0.02;

size_t get_packed_size(const OrderedShard& shard, const ManifestColumn& column) {
  return get_bin_column_size(shard.order.get_position_count(), column.get_bin_count());
}

BinColumn view_packed_column(const OrderedShard& shard, const ManifestColumn& column, const SharedBuffer& buffer) {
  const size_t position_count = shard.order.get_position_count();
  return {buffer, view_packed_bins(buffer->get_span<std::byte>(), position_count, column.get_bin_count())};
}

// Returns the uint16_t bin of each position. `append_rows` supplies all rows of the shard.
Buffer permute_bins(JobCache& cache, const OrderedShard& shard, const std::function<void(BinPermuter&)>& append_rows) {
  Buffer bins = cache.allocate_buffer(shard.order.get_position_count() * sizeof(uint16_t));
  BinPermuter permuter(shard.order, shard.rows.size(), bins.get_span<uint16_t>());
  append_rows(permuter);
  return bins;
}

Buffer pack_bins(JobCache& cache, const ManifestColumn& column, const Buffer& position_bins) {
  const std::span<const uint16_t> bins = position_bins.get_span<uint16_t>();
  Buffer packed = cache.allocate_buffer(get_bin_column_size(bins.size(), column.get_bin_count()));
  packed.shrink_to(pack_bin_column(bins, column.get_bin_count(), packed.get_span<std::byte>()));
  return packed;
}

void bin_batch(const NumericBinner& binner, NumericBatch batch, BinPermuter& permuter) {
  const auto append_values = [&](auto values) {
    permuter.append_rows(values.size(), [&](size_t index, std::span<uint16_t> bins) {
      binner.bin_values(values.subspan(index, bins.size()), bins);
    });
  };
  std::visit(append_values, batch);
}

void bin_texts(const ManifestColumn& column, const TextColumn& texts, BinPermuter& permuter) {
  const CategoricalBinner binner(column.categories);
  std::vector<uint16_t> code_bins(texts.texts.size());
  std::ranges::transform(texts.texts, code_bins.begin(),
                         [&](const std::string& text) { return binner.find_bin(text); });
  permuter.append_rows(texts.codes.size(), [&](size_t index, std::span<uint16_t> bins) {
    for (uint16_t& bin : bins) bin = code_bins[texts.codes[index++]];
  });
}

}  // namespace

BinSource::BinSource(const JobContext& context, OverflowPolicy overflow_policy)
    : context_(context),
      cache_(*context.cache),
      class_digest_(compute_row_class_digest(context)),
      can_regenerate_(overflow_policy == OverflowPolicy::kRegenerate && context.dataset->is_random_access()),
      binners_(cache_, choose_binner_cache_bytes(context)) {}

std::shared_ptr<const OrderedShard> BinSource::get_shard(RowRange rows) const {
  {
    const std::scoped_lock lock(shards_mutex_);
    current_shards_.insert(rows);
  }
  const CacheKey key{get_shard_prefix(rows) + "order"};
  return cache_.find_or_create_object<const OrderedShard>(key, [&]() -> SizedObject<const OrderedShard> {
    RowOrder order(*get_row_classes(context_, rows), context_.job->settings.get_class_count());
    RowLists root_lists(order, RowPartition(order.get_position_count()), std::array{uint32_t{1}});
    const uint64_t size_bytes = order.get_memory_size() + root_lists.get_memory_size();
    return {std::make_shared<OrderedShard>(rows, std::move(order), std::move(root_lists)), size_bytes};
  });
}

BinColumn BinSource::get_column(const OrderedShard& shard, const ManifestColumn& column) const {
  const CacheKey key = get_column_key(shard.rows, column);
  if (const SharedBuffer buffer = cache_.find_buffer(key)) return view_packed_column(shard, column, buffer);
  const SpillPolicy spill_policy = get_spill_policy(column);
  if (spill_policy == SpillPolicy::kAllowed ||
      (should_cache_generated_bins(context_) && cache_.can_keep_in_memory(get_packed_size(shard, column)))) {
    has_binned_column_ = true;
    return view_packed_column(
        shard, column,
        cache_.insert_buffer(key, pack_bins(cache_, column, compute_position_bins(shard, column)), spill_policy));
  }
  const auto buffer = std::make_shared<const Buffer>(generate_bins(shard, column, shard.order.get_rows()));
  return {buffer, view_unpacked_bins(buffer->get_span<uint16_t>(), column.get_bin_count())};
}

std::optional<BinColumn> BinSource::find_column(const OrderedShard& shard, const ManifestColumn& column) const {
  if (get_spill_policy(column) == SpillPolicy::kAllowed) return get_column(shard, column);
  const SharedBuffer buffer = cache_.find_buffer(get_column_key(shard.rows, column));
  if (!buffer) return std::nullopt;
  return view_packed_column(shard, column, buffer);
}

SharedBuffer BinSource::find_interleaved_columns(const OrderedShard& shard, CountedColumnSpan columns,
                                                 bool may_create) const {
  std::string key = get_shard_prefix(shard.rows) + "interleaved";
  for (const auto& [column, coarse_map] : columns) {
    key += fmt::format("/{}/{}/{}/{:?}", get_name(column->kind), column->sha256,
                       coarse_map != nullptr ? coarse_map->format_key() : "", column->name);
  }
  if (SharedBuffer words = cache_.find_buffer({key})) return words;
  const size_t size_bytes = shard.order.get_position_count() * sizeof(uint32_t);
  if (!may_create || has_binned_column_ || interleaving_loss_seconds_ > kMaxInterleavingLossSeconds) return nullptr;
  if (!cache_.can_keep_in_memory(size_bytes + context_.cluster.cache_bytes / 4)) return nullptr;
  std::array<SharedBuffer, kInterleavedColumnCount> buffers;
  std::array<InterleavingInput, kInterleavedColumnCount> inputs;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const std::optional<BinColumn> bins = find_column(shard, *columns[index].column);
    if (!bins) return nullptr;
    buffers[index] = bins->buffer;
    inputs[index] = {bins->view, columns[index].coarse_map};
  }
  // Charged in advance, so that only a few threads find out that memory is slow.
  const double saved_seconds = kSavedSecondsPerInterleavedByte * static_cast<double>(size_bytes);
  interleaving_loss_seconds_ += saved_seconds;
  const Stopwatch stopwatch;
  Buffer words = cache_.allocate_buffer(size_bytes);
  interleave_columns(inputs, words.get_span<uint32_t>());
  interleaving_loss_seconds_ += stopwatch.get_seconds() - 2 * saved_seconds;
  return cache_.insert_buffer({key}, std::move(words), SpillPolicy::kNever);
}

Buffer BinSource::generate_bins(const OrderedShard& shard, const ManifestColumn& column,
                                std::span<const uint32_t> row_offsets) const {
  Buffer bins = cache_.allocate_buffer(row_offsets.size() * sizeof(uint16_t));
  create_generator(shard, column).generate_bins(row_offsets, bins.get_span<uint16_t>());
  return bins;
}

BinGenerator BinSource::create_generator(const OrderedShard& shard, const ManifestColumn& column) const {
  return {context_.dataset->create_gatherer(column.name, shard.rows.begin), binners_.get_binner(column)};
}

void BinSource::prefetch_column(RowRange rows, const ManifestColumn& column) const {
  cache_.prefetch_buffer(get_column_key(rows, column));
}

void BinSource::insert_column(RowRange rows, const ManifestColumn& column, NumericBatch values) const {
  const CacheKey key = get_column_key(rows, column);
  if (cache_.contains_entry(key)) return;
  has_binned_column_ = true;
  const Buffer bins = permute_bins(cache_, *get_shard(rows), [&](BinPermuter& permuter) {
    bin_batch(NumericBinner(column.edges), values, permuter);
  });
  cache_.insert_buffer(key, pack_bins(cache_, column, bins), get_spill_policy(column));
}

std::vector<RowRange> BinSource::release_unused_shards() {
  const std::scoped_lock lock(shards_mutex_);
  std::vector<RowRange> unused_shards;
  // A worker that ran no tile of a step may get its rows back.
  if (current_shards_.empty()) return unused_shards;
  std::ranges::set_difference(previous_shards_, current_shards_, std::back_inserter(unused_shards));
  previous_shards_ = std::exchange(current_shards_, {});
  if (!cache_.can_keep_in_memory(context_.cluster.cache_bytes / 2)) {
    for (const RowRange rows : unused_shards) cache_.erase_entries_with_prefix({get_shard_prefix(rows)});
  }
  return unused_shards;
}

std::string BinSource::get_shard_prefix(RowRange rows) const {
  return fmt::format("shard/{}/{}-{}/", class_digest_, rows.begin, rows.end);
}

CacheKey BinSource::get_column_key(RowRange rows, const ManifestColumn& column) const {
  return {fmt::format("{}bins/{}/{}/{}", get_shard_prefix(rows), get_name(column.kind), column.sha256, column.name)};
}

bool BinSource::is_generated(const ManifestColumn& column) const {
  return column.kind == ColumnKind::kNumeric && context_.dataset->is_random_access();
}

SpillPolicy BinSource::get_spill_policy(const ManifestColumn& column) const {
  return can_regenerate_ && is_generated(column) ? SpillPolicy::kNever : SpillPolicy::kAllowed;
}

Buffer BinSource::compute_position_bins(const OrderedShard& shard, const ManifestColumn& column) const {
  if (is_generated(column)) return generate_bins(shard, column, shard.order.get_rows());
  return permute_bins(cache_, shard, [&](BinPermuter& permuter) {
    if (column.kind == ColumnKind::kCategorical) {
      return bin_texts(column, context_.dataset->read_texts(column.name, shard.rows), permuter);
    }
    const NumericBinner binner = binners_.get_binner(column);
    context_.dataset->read_numbers(
        column.name, shard.rows, [&](uint64_t /*offset*/, NumericBatch batch) { bin_batch(binner, batch, permuter); });
  });
}

}  // namespace exactsplit
