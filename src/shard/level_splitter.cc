#include "shard/level_splitter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <set>
#include <utility>

namespace exactsplit {
namespace {

// Passes each chunk of the column to `consume`, with the index of its first word. Its padding has any bins.
void read_chunks(const BinSource& source, RowRange shard, const ManifestColumn& column,
                 const std::function<void(const BinChunk& bins, size_t first_word)>& consume) {
  source.prefetch_column(shard, column);
  alignas(64) BinChunk chunk{};
  size_t row = 0;
  source.read_bins(shard, column, Reuse::kExpected, [&](std::span<const uint16_t> bins) {
    while (!bins.empty()) {
      const size_t count = std::min(bins.size(), kChunkRowCount - row % kChunkRowCount);
      std::ranges::copy(bins.first(count), chunk.begin() + row % kChunkRowCount);
      bins = bins.subspan(count);
      row += count;
      if (row % kChunkRowCount == 0) consume(chunk, count_plane_words(row) - kChunkWordCount);
    }
  });
  if (row % kChunkRowCount != 0) consume(chunk, count_plane_words(row) - kChunkWordCount);
}

// Returns paths with the same rows, in which a parent replaces two siblings. A whole level becomes one empty path.
std::vector<NodePath> merge_paths(const TreePaths& tree, std::span<const uint32_t> node_indices) {
  std::set<uint32_t> codes;
  for (const uint32_t index : node_indices) codes.insert(tree.get_path(index).code);
  std::vector<NodePath> paths;
  for (uint32_t length = tree.get_path(node_indices.front()).length; !codes.empty(); --length) {
    const uint32_t last_bit = uint32_t{1} << length >> 1;
    std::set<uint32_t> parent_codes;
    for (const uint32_t code : codes) {
      if (length > 0 && codes.contains(code ^ last_bit)) {
        parent_codes.insert(code & ~last_bit);
      } else {
        paths.push_back({code, length});
      }
    }
    codes = std::move(parent_codes);
  }
  return paths;
}

}  // namespace

LevelSplitter::LevelSplitter(const BinSource& source, RowRange shard, const TreePaths& tree, RowPaths paths,
                             uint32_t depth)
    : source_(source),
      shard_(shard),
      tree_(tree),
      paths_(std::move(paths)),
      depth_(depth),
      word_count_(count_plane_words(source.count_rows(shard))) {}

const uint32_t* LevelSplitter::get_row_nodes() const {
  const std::scoped_lock lock(row_nodes_mutex_);
  if (row_nodes_.size() == 0) {
    const NodeDecoder decoder(tree_, tree_.get_root_plane_count() + depth_);
    row_nodes_ = source_.get_context().cache->allocate_buffer(word_count_ * kPlaneWordBits * sizeof(uint32_t));
    decoder.read_nodes(paths_, {0, word_count_}, row_nodes_.get_span<uint32_t>().data());
  }
  return row_nodes_.get_span<uint32_t>().data();
}

std::vector<uint32_t> LevelSplitter::list_node_numbers(std::span<const uint32_t> node_indices) const {
  std::vector<uint32_t> numbers(tree_.get_tree().size());
  for (uint32_t position = 0; position < node_indices.size(); ++position)
    numbers[node_indices[position]] = position + 1;
  return numbers;
}

BitPlane LevelSplitter::find_rows(std::span<const uint32_t> node_indices) const {
  BitPlane rows(word_count_);
  if (const std::vector<NodePath> paths = merge_paths(tree_, node_indices); paths.size() <= kMaxMaskedNodeCount) {
    // The words of all planes stay in the L1 cache.
    constexpr size_t kBatchWordCount = 16 * kChunkWordCount;
    for (size_t word = 0; word < word_count_; word += kBatchWordCount) {
      const std::span batch = std::span(rows).subspan(word, std::min(kBatchWordCount, word_count_ - word));
      for (const NodePath path : paths) add_node_rows(paths_, path, word, batch);
    }
    return rows;
  }
  const std::vector<uint32_t> numbers = list_node_numbers(node_indices);
  const uint32_t* row_nodes = get_row_nodes();
  for (size_t index = 0; index < word_count_; ++index, row_nodes += kPlaneWordBits) {
    uint64_t word = 0;
    for (size_t bit = kPlaneWordBits; bit-- > 0;) word = 2 * word + (numbers[row_nodes[bit]] != 0 ? 1 : 0);
    rows[index] = word & ~paths_.filtered_rows[index];
  }
  return rows;
}

LevelSplitter::SplitRows LevelSplitter::split_rows(std::span<const uint32_t> node_indices) const {
  const Tree& tree = tree_.get_tree();
  const ManifestColumn& column = *tree[node_indices.front()].split->column;
  const auto missing_bin = static_cast<uint16_t>(column.get_bin_count() - 1);
  if (node_indices.size() <= kMaxMaskedNodeCount) {
    SplitRows result{BitPlane(word_count_), BitPlane(word_count_)};
    read_chunks(source_, shard_, column, [&](const BinChunk& bins, size_t first_word) {
      for (const uint32_t index : node_indices) {
        std::array<uint64_t, kChunkWordCount> rows{};
        add_node_rows(paths_, tree_.get_path(index), first_word, rows);
        add_right_rows(bins, tree[index].split->bins, missing_bin, rows.data(), &result.right_rows[first_word]);
        for (size_t offset = 0; offset < rows.size(); ++offset) result.rows[first_word + offset] |= rows[offset];
      }
    });
    return result;
  }
  SplitRows result{find_rows(node_indices), BitPlane(word_count_)};
  std::vector<BinSplit> splits(tree.size());
  for (const uint32_t index : node_indices) splits[index] = tree[index].split->bins;
  const uint32_t* const row_nodes = get_row_nodes();
  read_chunks(source_, shard_, column, [&](const BinChunk& bins, size_t first_word) {
    for (size_t index = first_word; index < first_word + kChunkWordCount; ++index) {
      for (uint64_t word = result.rows[index]; word != 0; word &= word - 1) {
        const size_t row = index * kPlaneWordBits + std::countr_zero(word);
        const bool goes_right = splits[row_nodes[row]].goes_right(bins[row % kChunkRowCount], missing_bin);
        result.right_rows[index] |= uint64_t{goes_right} << row % kPlaneWordBits;
      }
    }
  });
  return result;
}

}  // namespace exactsplit
