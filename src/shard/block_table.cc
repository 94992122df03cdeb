#include "shard/block_table.h"

#include <algorithm>
#include <utility>

#include "common/hash.h"
#include "input/dataset.h"
#include "model/job.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

CacheKey get_memory_key(const BlockKey& key) { return {"small_block/" + key.stripe + key.column}; }

// Set in the rules_checksum of a preparation. It reads all rows, so its blocks lack only invalid cells.
constexpr uint64_t kPreparationBit = 1;

uint64_t compute_rules_checksum(const JobContext& context) {
  const uint64_t checksum = compute_checksum(compute_class_rules_digest(context));
  return is_preparation(context) ? checksum | kPreparationBit : checksum & ~kPreparationBit;
}

// A search accepts the blocks of a preparation with its rules, but not the reverse.
bool has_accepted_rules(const Block& block, uint64_t rules_checksum) {
  const uint64_t checksum = block.get_description().rules_checksum;
  return checksum == rules_checksum || checksum == (rules_checksum | kPreparationBit);
}

// Resident blocks are found by their numbered rows.
bool may_be_resident(const BlockColumn& column, BlockRows rows, bool is_complete) {
  return column.resident_blocks && is_complete && rows.unpruned_stripe == nullptr;
}

SharedBuffer find_resident_block(const BlockColumn& column, BlockRows rows, bool is_complete) {
  return may_be_resident(column, rows, is_complete) ? column.resident_blocks->find_block(rows.numbered_rows) : nullptr;
}

void set_resident_block(const BlockColumn& column, BlockRows rows, bool is_complete, const SharedBuffer& content) {
  if (may_be_resident(column, rows, is_complete)) column.resident_blocks->set_block(rows.numbered_rows, content);
}

}  // namespace

BlockTable::BlockTable(const JobContext& context, const PieceOrders& orders, bool is_small)
    : context_(context), orders_(orders), is_small_(is_small), rules_checksum_(compute_rules_checksum(context)) {
  if (is_small) return;
  context.blocks->join_scan(
      compute_checksum(context.dataset->get_inventory_digest() + context.job->manifest.value_or("")) | 1U);
}

bool BlockTable::is_shared() const { return context_.blocks->is_scan_shared(); }

std::shared_ptr<void> BlockTable::claim_construction(const Piece& piece, const BlockColumn& column) const {
  return context_.blocks->claim_construction(get_key(piece, piece.rows, column, /*is_complete=*/true));
}

BlockColumn BlockTable::describe_column(const ManifestColumn& column) const {
  return describe_block_column(*context_.job, *context_.dataset, column);
}

BlockColumn describe_block_column(const Job& job, const Dataset& dataset, const ManifestColumn& column) {
  if (column.sha256.empty()) throw_internal("cannot name the blocks of column {:?}: it has no digest", column.name);
  std::string digest =
      compute_sha256(fmt::format("{}/{}/{}/{}/{}", kBlockFormat, kBinColumnFormat, get_name(column.kind), column.sha256,
                                 dataset.encode_column_rules(column.name, column.kind == ColumnKind::kCategorical)));
  // The treatment decides the order of a block's rows.
  const uint64_t checksum = compute_checksum(digest, compute_checksum(job.settings.treatment.column.value_or("")));
  return {&column, std::move(digest), dataset.get_column_group(column.name), static_cast<uint16_t>(checksum)};
}

BlockKey BlockTable::get_key(const Piece& piece, BlockRows rows, const BlockColumn& column, bool is_complete) const {
  // A task builds several keys for each block, and formatting them would take a tenth of its time.
  constexpr size_t kDigestSize = 32;
  BlockKey key{piece.get_stripe_digest(rows), {}, column.group};
  key.coverage = piece.describe_coverage(rows, column.tag);
  key.column.reserve(3 * kDigestSize);
  key.column.append(is_complete ? "bins/" : "part/").append(column.digest, 0, kDigestSize).append("/");
  key.column.append(orders_.get_rules(piece).substr(0, kDigestSize)).append(piece.format_rows(rows));
  return key;
}

SharedBuffer BlockTable::find_import(const BlockKey& key) const {
  const std::lock_guard lock(mutex_);
  if (imports_.empty()) return nullptr;
  const auto entry = imports_.find(key.stripe + key.column);
  return entry == imports_.end() ? nullptr : entry->second.lock();
}

// An input may have grown since a small job kept its blocks. A preparation builds them again, for the disk.
bool BlockTable::contains_content(const BlockKey& key) const {
  return context_.blocks->contains_block(key) || find_import(key) != nullptr ||
         (!is_preparation(context_) && context_.cache->contains_entry(get_memory_key(key)));
}

SharedBuffer BlockTable::find_content(const BlockKey& key, BlockMemory memory) const {
  SharedBuffer content = find_import(key);
  if (!content) content = context_.blocks->find_block(key, memory);
  return content || is_preparation(context_) ? content : context_.cache->find_buffer(get_memory_key(key));
}

void BlockTable::erase_content(const BlockKey& key) const {
  context_.cache->erase_entry(get_memory_key(key));
  context_.blocks->erase_block(key);
}

// A preparation stores, counts and uploads the blocks of its own rows.
bool BlockTable::may_use_block(BlockRows rows, bool is_complete) const {
  if (rows.unpruned_stripe != nullptr) return is_complete && !is_preparation(context_);
  return is_complete || !context_.job->settings.filter.empty();
}

std::optional<BlockRows> BlockTable::find_block_rows(const Piece& piece, const BlockColumn& column,
                                                     bool is_complete) const {
  if (find_resident_block(column, piece.rows, is_complete)) return piece.rows;
  for (const BlockRows rows : piece.block_rows) {
    if (may_use_block(rows, is_complete) && contains_content(get_key(piece, rows, column, is_complete)) &&
        (rows == piece.rows || !orders_.is_sorted(piece) || orders_.contains_order(piece, rows))) {
      return rows;
    }
  }
  return std::nullopt;
}

std::optional<PieceBlock> BlockTable::load_block(const Piece& piece, BlockRows rows, const BlockColumn& column,
                                                 bool is_complete, BlockMemory memory) const {
  SharedBuffer content = find_resident_block(column, rows, is_complete);
  if (content) {
    context_.blocks->record_read(content->size());
  } else {
    content = find_content(get_key(piece, rows, column, is_complete), memory);
    if (!content) return std::nullopt;
    set_resident_block(column, rows, is_complete, content);
  }
  PieceBlock found{Block(std::move(content), rows.get_row_count(), column.column->get_bin_count()), rows,
                   piece.find_offsets(rows)};
  if (!found.block.get_bins()) return found;
  const uint64_t digest = found.block.get_description().order_digest;
  uint64_t expected_digest = 0;
  if (orders_.is_sorted(piece) && rows == piece.rows) {
    if (piece.order_digest.compare_exchange_strong(expected_digest, digest)) expected_digest = digest;
  } else if (orders_.is_sorted(piece)) {
    const RowOrderPointer order = orders_.find_order(piece, rows);
    if (!order) return std::nullopt;
    expected_digest = order->get_digest();
    found.positions = piece.find_positions(rows, *order);
  }
  if (digest == expected_digest) return found;
  set_resident_block(column, rows, is_complete, nullptr);
  erase_content(get_key(piece, rows, column, is_complete));
  return std::nullopt;
}

bool BlockTable::has_counted_bins(RowRange shard, const Piece& piece, const PieceBlock& found) const {
  const BlockDescription& description = found.block.get_description();
  if (has_accepted_rules(found.block, rules_checksum_)) return true;
  if (is_preparation(context_)) return false;
  const std::shared_ptr<const RowClasses> classes = get_row_classes(context_, shard);
  return std::ranges::all_of(description.unverified_rows.get_ranges(), [&](Range offsets) {
    const RowRange rows = piece.rows.compute_intersection(
        {found.rows.numbered_rows.begin + offsets.begin, found.rows.numbered_rows.begin + offsets.end});
    return rows.empty() || std::ranges::all_of(std::span(*classes).subspan(rows.begin - shard.begin, rows.size()),
                                               [](uint8_t row_class) { return row_class == kFilteredRowClass; });
  });
}

bool BlockTable::contains_block(const Piece& piece, const BlockColumn& column) const {
  if (find_block_rows(piece, column, /*is_complete=*/true)) return true;
  const std::optional<BlockRows> rows = find_block_rows(piece, column, /*is_complete=*/false);
  const std::optional<PieceBlock> found = rows ? load_block(piece, *rows, column, /*is_complete=*/false) : std::nullopt;
  if (!found) return false;
  if (has_accepted_rules(found->block, rules_checksum_)) return true;
  // A preparation replaces the block, and must neither count nor upload it.
  if (is_preparation(context_)) erase_content(get_key(piece, *rows, column, /*is_complete=*/false));
  return false;
}

bool BlockTable::may_find_block(const Piece& piece, const BlockColumn& column) const {
  return find_block_rows(piece, column, /*is_complete=*/true) || find_block_rows(piece, column, /*is_complete=*/false);
}

std::optional<PieceBlock> BlockTable::find_block(RowRange shard, const Piece& piece, const BlockColumn& column,
                                                 BlockMemory memory) const {
  for (const bool is_complete : {true, false}) {
    for (const BlockRows rows : piece.block_rows) {
      if (!may_use_block(rows, is_complete)) continue;
      std::optional<PieceBlock> found = load_block(piece, rows, column, is_complete, memory);
      if (found && (is_complete || has_counted_bins(shard, piece, *found))) return found;
    }
  }
  return std::nullopt;
}

bool BlockTable::needs_disk(const Piece& piece, const BlockColumn& column) const {
  if (find_resident_block(column, piece.rows, /*is_complete=*/true)) return false;
  for (const bool is_complete : {true, false}) {
    if (const std::optional<BlockRows> rows = find_block_rows(piece, column, is_complete))
      return !context_.blocks->is_block_in_memory(get_key(piece, *rows, column, is_complete));
  }
  return context_.blocks->would_spill_block(get_bin_column_size(piece.rows.size(), column.column->get_bin_count()));
}

void BlockTable::prefetch_block(const Piece& piece, const BlockColumn& column) const {
  if (find_resident_block(column, piece.rows, /*is_complete=*/true) ||
      context_.blocks->is_block_in_memory(get_key(piece, piece.rows, column, /*is_complete=*/true))) {
    return;
  }
  for (const bool is_complete : {true, false}) {
    const std::optional<BlockRows> rows = find_block_rows(piece, column, is_complete);
    if (!rows) continue;
    // Nobody would take the prefetch of a pinned block, and it would delay those that follow.
    if (const BlockKey key = get_key(piece, *rows, column, is_complete); !find_import(key))
      context_.blocks->prefetch_block(key);
    return;
  }
}

BlockDescription BlockTable::describe_block(const RowOrder* order, RangeSet unverified_rows) const {
  return {order != nullptr ? order->get_digest() : 0, std::move(unverified_rows), rules_checksum_};
}

bool BlockTable::can_keep_block(const Piece& piece, const BlockColumn& column) const {
  const size_t size_bytes = get_bin_column_size(piece.rows.size(), column.column->get_bin_count());
  return is_small_ ? context_.cache->can_keep_in_memory(size_bytes) : context_.blocks->can_keep_block(size_bytes);
}

SharedBuffer BlockTable::insert_block(const Piece& piece, const BlockColumn& column, Buffer content, bool is_complete,
                                      BlockMemory memory) const {
  // The new block replaces one that lacks rows which this job counts.
  if (const BlockKey key = get_key(piece, piece.rows, column, /*is_complete=*/false); contains_content(key))
    erase_content(key);
  const BlockKey key = get_key(piece, piece.rows, column, is_complete);
  SharedBuffer kept = is_small_
                          ? context_.cache->insert_buffer(get_memory_key(key), std::move(content), SpillPolicy::kNever)
                          : context_.blocks->insert_block(key, std::move(content), memory);
  // On other workers the next pass looks the block up, which repeats a write that was omitted.
  if (context_.blocks->is_worker_temporary()) set_resident_block(column, piece.rows, is_complete, kept);
  return kept;
}

void BlockTable::insert_order(const Piece& piece, const RowOrder* order) const {
  if (order != nullptr && !is_small_) orders_.store_order(piece, *order);
}

SharedBuffer BlockTable::import_block(const Piece& piece, const BlockColumn& column, ByteView content) const {
  const auto buffer = std::make_shared<Buffer>(copy_to_buffer(*context_.cache, content));
  const bool is_complete =
      Block(buffer, piece.rows.size(), column.column->get_bin_count()).get_description().unverified_rows.empty();
  return add_pin(get_key(piece, piece.rows, column, is_complete),
                 insert_block(piece, column, std::move(*buffer), is_complete));
}

SharedBuffer BlockTable::pin_block(const Piece& piece, const BlockColumn& column) const {
  for (const bool is_complete : {true, false}) {
    const std::optional<BlockRows> rows = find_block_rows(piece, column, is_complete);
    const std::optional<PieceBlock> found = rows ? load_block(piece, *rows, column, is_complete) : std::nullopt;
    // The pin of a block that lacks this job's rows would hide the import that replaces it.
    if (found && (is_complete || has_accepted_rules(found->block, rules_checksum_)))
      return add_pin(get_key(piece, *rows, column, is_complete), found->block.get_content());
  }
  return nullptr;
}

SharedBuffer BlockTable::add_pin(const BlockKey& key, const SharedBuffer& content) const {
  // The pin has its own reference count, because the cache may hold the content for longer.
  SharedBuffer pin(std::make_shared<SharedBuffer>(content), content.get());
  const std::lock_guard lock(mutex_);
  std::erase_if(imports_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const Buffer>& entry = imports_[key.stripe + key.column];
  if (SharedBuffer earlier_pin = entry.lock()) return earlier_pin;
  entry = pin;
  return pin;
}

// Without a stored manifest, the edges follow from all rows that pass the filter.
bool BlockTable::record_search(const Piece& piece) const {
  if (piece.was_searched == 0) {
    const std::string edges = context_.job->manifest.value_or(compute_row_class_digest(context_));
    const BlockKey key{piece.stripe_digest, "search/" + edges};
    const std::string job = fmt::format("{}/{}", context_.job_id, context_.record_checksum);
    const SharedBuffer first_job = context_.blocks->find_block(key);
    if (!first_job) context_.blocks->insert_block(key, copy_to_buffer(*context_.cache, job));
    piece.was_searched = first_job && !std::ranges::equal(first_job->get_span<char>(), job) ? 1 : -1;
  }
  return piece.was_searched > 0;
}

}  // namespace exactsplit
