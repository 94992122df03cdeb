#include "shard/tree_paths.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr uint32_t kBytePlaneCount = 8;
// One table resolves this many planes.
constexpr uint32_t kMaxCodePlaneCount = 2 * kBytePlaneCount;

uint32_t find_child(const Tree& tree, uint32_t node_index, uint32_t side) {
  return tree[node_index].split ? tree[node_index].left_index + side : node_index;
}

uint64_t compute_split_digest(const NodeSplit& split, uint64_t rows_digest) {
  ByteWriter writer;
  writer.write_string(split.column->name);
  writer.write_string(split.column->sha256);
  writer.write_fixed(split.bins.first_bin);
  writer.write_fixed(split.bins.last_bin);
  writer.write_fixed(split.bins.is_missing_left);
  return compute_checksum(writer.take_bytes(), rows_digest);
}

}  // namespace

TreePaths::TreePaths(TreePointer tree) : tree_(std::move(tree)), paths_(tree_->size()), split_digests_(tree_->size()) {
  const uint32_t root_plane_count = std::bit_width(tree_->list_roots().size() - 1);
  for (uint32_t index = 0; index < tree_->size(); ++index) {
    const TreeNode& node = (*tree_)[index];
    uint64_t rows_digest = index;
    paths_[index] = {index, root_plane_count};
    if (node.id != kRootNodeId) {
      const NodePath parent = paths_[node.parent_index];
      paths_[index] = {parent.code | node.id % 2 << parent.length, parent.length + 1};
      rows_digest = split_digests_[node.parent_index] + node.id % 2;
    }
    plane_count_ = std::max(plane_count_, paths_[index].length);
    if (node.split) split_digests_[index] = compute_split_digest(*node.split, rows_digest);
    digest_ = mix_bits(digest_ + split_digests_[index] + 1);
  }
}

std::vector<uint32_t> TreePaths::list_code_nodes(uint32_t plane_count) const {
  std::vector<uint32_t> nodes = tree_->list_roots();
  nodes.resize(size_t{1} << plane_count);
  for (size_t count = size_t{1} << get_root_plane_count(); count < nodes.size(); count *= 2) {
    for (size_t code = 0; code < count; ++code) {
      nodes[count + code] = find_child(*tree_, nodes[code], 1);
      nodes[code] = find_child(*tree_, nodes[code], 0);
    }
  }
  return nodes;
}

NodeDecoder::NodeDecoder(const TreePaths& tree, uint32_t plane_count)
    : plane_count_(plane_count), code_nodes_(tree.list_code_nodes(std::min(plane_count, kMaxCodePlaneCount))) {
  if (plane_count <= kMaxCodePlaneCount) return;
  children_.resize(2 * size_t{tree.get_tree().size()});
  for (uint32_t index = 0; index < children_.size(); ++index)
    children_[index] = find_child(tree.get_tree(), index / 2, index % 2);
}

void NodeDecoder::read_nodes(const RowPaths& paths, Range words, uint32_t* node_indices) const {
  const std::span planes = std::span(paths.planes).first(plane_count_);
  const std::span low_planes = planes.first(std::min(plane_count_, kBytePlaneCount));
  const std::span high_planes = planes.first(std::min(plane_count_, kMaxCodePlaneCount)).subspan(low_planes.size());
  std::array<uint8_t, kChunkRowCount> low_bytes;
  std::array<uint8_t, kChunkRowCount> high_bytes;
  for (size_t word = words.begin; word < words.end; word += kChunkWordCount, node_indices += kChunkRowCount) {
    combine_planes(low_planes, {word, word + kChunkWordCount}, low_bytes.data());
    combine_planes(high_planes, {word, word + kChunkWordCount}, high_bytes.data());
    for (size_t row = 0; row < kChunkRowCount; ++row)
      node_indices[row] = code_nodes_[low_bytes[row] | high_bytes[row] << kBytePlaneCount];
    for (const uint64_t* plane : planes.subspan(low_planes.size() + high_planes.size())) {
      combine_planes({&plane, 1}, {word, word + kChunkWordCount}, low_bytes.data());
      for (size_t row = 0; row < kChunkRowCount; ++row)
        node_indices[row] = children_[2 * node_indices[row] + low_bytes[row]];
    }
  }
}

}  // namespace exactsplit
