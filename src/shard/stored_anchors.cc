#include "shard/stored_anchors.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "blocks/job_blocks.h"
#include "common/hash.h"
#include "counting/fingerprint.h"
#include "shard/class_planes.h"

namespace exactsplit {
namespace {

constexpr std::string_view kLoadedAnchorsType = "loaded_anchors";
constexpr uint32_t kStratumPlaneCount = 8;

struct LoadedAnchors {
  std::optional<Buffer> anchors;  // Absent if the blocks lack any.
  std::atomic<bool> was_stored = false;
};

std::string compute_columns_digest(const BinSource& source, ColumnSpan columns) {
  ByteWriter writer;
  for (const ManifestColumn* column : columns) {
    writer.write_string(column->name);
    writer.write_string(source.describe_column(*column).digest);
  }
  return compute_sha256(writer.take_bytes());
}

}  // namespace

StoredAnchors::StoredAnchors(const BinSource& source, ColumnSpan anchor_columns)
    : source_(source),
      context_(source.get_context()),
      columns_digest_(compute_columns_digest(source, anchor_columns)),
      classes_(create_class_array(source)) {}

StoredAnchors::~StoredAnchors() {
  context_.cache->erase_entries_with_prefix(source_.get_state_prefix(kLoadedAnchorsType));
}

BlockKey StoredAnchors::get_block_key(const Piece& piece) const {
  return {piece.stripe_digest,
          fmt::format("anchors/1/{}/{}{}", columns_digest_, source_.get_orders().get_rules(piece),
                      piece.format_rows(piece.rows)),
          kNoColumnGroup, /*is_expendable=*/true};
}

bool StoredAnchors::may_find_anchors(RowRange shard) const {
  if (const auto loaded = context_.cache->find_object<LoadedAnchors>(source_.get_state_key(kLoadedAnchorsType, shard)))
    return loaded->anchors.has_value();
  const std::shared_ptr<const ShardPieces> pieces = source_.get_pieces(shard);
  return std::ranges::all_of(pieces->pieces,
                             [&](const Piece& piece) { return context_.blocks->contains_block(get_block_key(piece)); });
}

void StoredAnchors::convert_anchors(RowRange shard, std::span<uint16_t> anchors, const Converter& convert) const {
  const ClassPlanes planes(*classes_.get_array(shard), shard.size(), *context_.cache);
  const RowPaths stratum_paths = planes.get_root_paths(kStratumPlaneCount);
  alignas(64) std::array<uint8_t, kChunkRowCount> classes;
  alignas(64) std::array<uint8_t, kChunkRowCount> strata{};
  for (size_t row = 0; row < anchors.size(); row += kChunkRowCount) {
    const Range words{row / kPlaneWordBits, row / kPlaneWordBits + kChunkWordCount};
    planes.read_classes(words, classes.data());
    if (source_.has_strata()) combine_planes(stratum_paths.planes, words, strata.data());
    convert(anchors.subspan(row, std::min(kChunkRowCount, anchors.size() - row)), classes.data(), strata.data());
  }
}

std::optional<Buffer> StoredAnchors::load_anchors(RowRange shard) const {
  if (!may_find_anchors(shard)) return std::nullopt;
  const std::shared_ptr<const ShardPieces> pieces = source_.get_pieces(shard);
  Buffer buffer = context_.cache->allocate_buffer(shard.size() * sizeof(uint16_t));
  const std::span<uint16_t> anchors = buffer.get_span<uint16_t>().first(shard.size());
  for (const Piece& piece : pieces->pieces) {
    const SharedBuffer block = context_.blocks->find_block(get_block_key(piece), BlockMemory::kBypass);
    if (!block || block->size() != piece.rows.size() * sizeof(uint16_t)) return std::nullopt;
    std::ranges::copy(block->get_span<uint16_t>(), &anchors[piece.first_position]);
  }
  bool is_complete = true;
  convert_anchors(shard, anchors, [&](auto... arguments) { is_complete &= convert_from_base_anchors(arguments...); });
  return is_complete ? std::optional(std::move(buffer)) : std::nullopt;
}

void StoredAnchors::store_anchors(RowRange shard, const uint16_t* anchors) const {
  JobBlocks& blocks = *context_.blocks;
  const size_t size_bytes = shard.size() * sizeof(uint16_t);
  if (!(is_preparation(context_) || source_.caches_bins(Reuse::kExpected)) || !blocks.can_store_block(size_bytes))
    return;
  Buffer buffer = copy_to_buffer(*context_.cache, {reinterpret_cast<const char*>(anchors), size_bytes});
  const std::span<uint16_t> base_anchors = buffer.get_span<uint16_t>().first(shard.size());
  convert_anchors(shard, base_anchors, convert_to_base_anchors);
  const std::shared_ptr<const ShardPieces> pieces = source_.get_pieces(shard);
  for (const Piece& piece : pieces->pieces) {
    const BlockKey key = get_block_key(piece);
    const std::span<uint16_t> values = base_anchors.subspan(piece.first_position, piece.rows.size());
    if (const SharedBuffer previous =
            blocks.contains_block(key) ? blocks.find_block(key, BlockMemory::kBypass) : nullptr;
        previous && previous->size() == values.size_bytes()) {
      std::ranges::transform(values, previous->get_span<uint16_t>(), values.begin(), std::bit_or());
      if (std::ranges::equal(values, previous->get_span<uint16_t>())) continue;
      blocks.erase_block(key);
    }
    Buffer block = copy_to_buffer(*context_.cache, {reinterpret_cast<const char*>(values.data()), values.size_bytes()});
    // A preparation writes only recorded blocks to the disk.
    JobBlocks::record_blocks(/*keeps_contents=*/false,
                             [&] { blocks.insert_block(key, std::move(block), BlockMemory::kBypass); });
  }
}

std::shared_ptr<const uint16_t> StoredAnchors::find_or_store_anchors(
    RowRange shard, const std::function<std::shared_ptr<const uint16_t>()>& compute_anchors) const {
  const auto loaded = context_.cache->find_or_create_object<LoadedAnchors>(
      source_.get_state_key(kLoadedAnchorsType, shard), [&]() -> SizedObject<LoadedAnchors> {
        const auto created = std::make_shared<LoadedAnchors>(load_anchors(shard));
        return {created, created->anchors ? created->anchors->capacity() : sizeof(LoadedAnchors)};
      });
  if (const std::optional<Buffer>& anchors = loaded->anchors) return {loaded, anchors->get_span<uint16_t>().data()};
  std::shared_ptr<const uint16_t> anchors = compute_anchors();
  if (!loaded->was_stored.exchange(true)) store_anchors(shard, anchors.get());
  return anchors;
}

}  // namespace exactsplit
