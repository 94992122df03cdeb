#include "shard/piece_orders.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "blocks/job_blocks.h"
#include "common/hash.h"
#include "input/dataset.h"
#include "input/text_batches.h"
#include "model/job.h"
#include "model/text.h"
#include "shard/block.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// In smaller stripes, few rows of one treatment would share a cache line of counters.
constexpr uint64_t kMinSortedStripeRows = uint64_t{1} << 16;

constexpr std::string_view kSortPlanPrefix = "sort_plan/";

SizedObject<const RowOrder> create_order(std::span<const uint8_t> keys) {
  const auto order = std::make_shared<const RowOrder>(keys);
  return {order, order->get_memory_size()};
}

void check_order(const Piece& piece, const RowOrder& order) {
  if (const uint64_t digest = piece.order_digest.exchange(order.get_digest());
      digest != 0 && digest != order.get_digest()) {
    throw_internal("cannot order rows {} to {}: digest={:016x}, but their blocks have {:016x}", piece.rows.begin,
                   piece.rows.end - 1, order.get_digest(), digest);
  }
}

}  // namespace

bool has_counted_rows(const JobContext& context, RowRange shard, const Piece& piece) {
  if (context.job->settings.filter.empty() || is_preparation(context)) return true;
  if (piece.has_counted_rows == 0) {
    const std::shared_ptr<const RowClasses> classes = get_row_classes(context, shard);
    const bool has_rows =
        std::ranges::any_of(std::span(*classes).subspan(piece.rows.begin - shard.begin, piece.rows.size()),
                            [](uint8_t row_class) { return row_class != kFilteredRowClass; });
    piece.has_counted_rows = has_rows ? 1 : -1;
  }
  return piece.has_counted_rows > 0;
}

PieceOrders::PieceOrders(const JobContext& context) : context_(context) {
  if (const std::optional<std::string>& column = context.job->settings.treatment.column)
    rules_digest_ = compute_sha256(
        fmt::format("{}/{}", kBlockFormat, context.dataset->encode_column_rules(*column, /*has_categories=*/false)));
}

bool PieceOrders::is_sorted(const Piece& piece) const {
  return !rules_digest_.empty() && piece.block_rows.back().get_row_count() >= kMinSortedStripeRows;
}

BlockKey PieceOrders::get_block_key(const Piece& piece, BlockRows rows) const {
  BlockKey key{piece.get_stripe_digest(rows), "order/" + rules_digest_.substr(0, 32) + piece.format_rows(rows)};
  key.coverage = piece.describe_coverage(rows);
  return key;
}

CacheKey PieceOrders::get_cache_key(const Piece& piece, BlockRows rows) const {
  return {get_block_key(piece, rows).column + "/" + piece.get_stripe_digest(rows)};
}

bool PieceOrders::contains_order(const Piece& piece, BlockRows rows) const {
  return context_.blocks->contains_block(get_block_key(piece, rows)) ||
         context_.cache->contains_entry(get_cache_key(piece, rows));
}

RowOrderPointer PieceOrders::find_order(const Piece& piece, BlockRows rows) const {
  const CacheKey key = get_cache_key(piece, rows);
  if (RowOrderPointer order = context_.cache->find_object<const RowOrder>(key)) return order;
  const SharedBuffer keys = context_.blocks->find_block(get_block_key(piece, rows), BlockMemory::kBypass);
  if (!keys || keys->size() != rows.get_row_count()) return nullptr;
  return context_.cache->find_or_create_object<const RowOrder>(key,
                                                               [&] { return create_order(keys->get_span<uint8_t>()); });
}

void PieceOrders::store_order(const Piece& piece, const RowOrder& order) const {
  const BlockKey key = get_block_key(piece, piece.rows);
  if (context_.blocks->contains_block(key)) return;
  Buffer keys = context_.cache->allocate_buffer(order.get_keys().size());
  std::ranges::copy(order.get_keys(), keys.get_span<uint8_t>().begin());
  context_.blocks->insert_block(key, std::move(keys), BlockMemory::kBypass);
}

// Validation refuses the invalid cells of counted rows. Here all are missing, so that the filter has no effect.
std::vector<uint8_t> PieceOrders::read_keys(const Piece& piece) const {
  for (const BlockRows rows : std::span(piece.block_rows).subspan(1)) {
    const RowOrderPointer order = find_order(piece, rows);
    if (!order) continue;
    const RangeSet offsets = piece.find_offsets(rows);
    std::vector<uint8_t> keys;
    keys.reserve(piece.rows.size());
    for (const Range range : offsets.get_ranges())
      keys.insert(keys.end(), order->get_keys().begin() + range.begin, order->get_keys().begin() + range.end);
    return keys;
  }
  std::vector<uint8_t> keys(piece.rows.size());
  const auto hash_batch = [&](uint64_t offset, const TextColumn& batch) {
    std::vector<uint8_t> keys_by_code(batch.texts.size());
    std::ranges::transform(batch.texts, keys_by_code.begin(),
                           [](const std::string& text) { return compute_checksum(text) & UINT8_MAX; });
    std::ranges::transform(batch.codes, keys.data() + offset,
                           [code_keys = keys_by_code.data()](uint32_t code) { return code_keys[code]; });
  };
  read_text_batches(*context_.dataset, context_.job->settings.treatment.column.value(), piece.rows, CellRules{},
                    hash_batch, [](uint64_t /*offset*/) { return true; });
  return keys;
}

RowOrderPointer PieceOrders::get_order(RowRange shard, const Piece& piece) const {
  if (!is_sorted(piece) || !has_counted_rows(context_, shard, piece)) return nullptr;
  RowOrderPointer order = find_order(piece, piece.rows);
  if (!order) {
    order = context_.cache->find_or_create_object<const RowOrder>(get_cache_key(piece, piece.rows),
                                                                  [&] { return create_order(read_keys(piece)); });
  }
  check_order(piece, *order);
  return order;
}

ColumnReads PieceOrders::list_reads(const ShardPieces& shard) const {
  ColumnReads reads;
  for (const Piece& piece : shard.pieces) {
    if (is_sorted(piece) && has_counted_rows(context_, shard.shard, piece) &&
        std::ranges::none_of(piece.block_rows, [&](BlockRows rows) { return contains_order(piece, rows); })) {
      reads.push_back({context_.job->settings.treatment.column.value(), piece.rows});
    }
  }
  return reads;
}

PieceOrders::ShardOrders& PieceOrders::get_latest_orders() const {
  const std::lock_guard lock(mutex_);
  return latest_orders_[std::this_thread::get_id()];
}

std::shared_ptr<const SortPlan> PieceOrders::get_sort_plan(const ShardPieces& shard, size_t index,
                                                           const RowSelection* selection) const {
  ShardOrders& latest = get_latest_orders();
  if (latest.shard != shard.shard)
    throw_internal("cannot plan a sort: shard_begin={} has no orders", shard.shard.begin);
  const RowOrderPointer order = latest.orders[index];
  if (!order) return nullptr;
  const Piece& piece = shard.pieces[index];
  CacheKey key{fmt::format("{}{}-{}", kSortPlanPrefix, piece.rows.begin, piece.rows.end), CacheScope::kJob};
  if (selection != nullptr) {
    const size_t first_word = piece.first_position / 64;
    const std::span<const uint64_t> words =
        selection->get_mask().subspan(first_word, (piece.first_position + piece.rows.size() + 63) / 64 - first_word);
    key.name += fmt::format("/{}/{:x}", piece.first_position,
                            compute_checksum({reinterpret_cast<const char*>(words.data()), words.size_bytes()}));
  }
  latest.plans.resize(shard.pieces.size());
  auto& [latest_key, plan] = latest.plans[index];
  if (latest_key == key.name) return plan;
  plan = context_.cache->find_or_create_object<const SortPlan>(key, [&]() -> SizedObject<const SortPlan> {
    has_sort_plans_ = true;
    const auto created = std::make_shared<const SortPlan>(*order, selection, piece.first_position);
    return {created, created->get_memory_size()};
  });
  latest_key = std::move(key.name);
  return plan;
}

void PieceOrders::erase_sort_plans() const {
  if (has_sort_plans_.exchange(false))
    context_.cache->erase_entries_with_prefix({std::string(kSortPlanPrefix), CacheScope::kJob});
}

std::vector<RowOrderPointer> PieceOrders::list_orders(const ShardPieces& shard) const {
  ShardOrders& latest = get_latest_orders();
  if (latest.shard != shard.shard) {
    latest = {};
    latest = {shard.shard, load_orders(shard)};
  }
  for (size_t index = 0; index < latest.orders.size(); ++index) {
    if (latest.orders[index]) check_order(shard.pieces[index], *latest.orders[index]);
  }
  return latest.orders;
}

std::vector<RowOrderPointer> PieceOrders::load_orders(const ShardPieces& shard) const {
  const size_t piece_count = shard.pieces.size();
  std::vector<RowOrderPointer> orders(piece_count);
  if (std::ranges::none_of(shard.pieces, [this](const Piece& piece) { return is_sorted(piece); })) return orders;
  const auto share_work = [&](size_t /*thread_index*/) {
    shard.order_tasks.run_tasks(piece_count,
                                [&](size_t index) { orders[index] = get_order(shard.shard, shard.pieces[index]); });
  };
  if (shard.has_started_orders.exchange(true)) {
    share_work(0);
  } else {
    const PlannedReads reads = context_.dataset->prefetch_reads(list_reads(shard));
    context_.task_runner->run_parallel(piece_count, share_work);
  }
  for (size_t index = 0; index < piece_count; ++index) {
    if (!orders[index]) orders[index] = get_order(shard.shard, shard.pieces[index]);
  }
  return orders;
}

}  // namespace exactsplit
