#include "protocol/core/topology.h"

#include <algorithm>

#include "common/hash.h"

namespace exactsplit {
namespace {

// A member forwards a decision or a manifest to this many others in each dimension.
constexpr size_t kDecisionFanout = 3;

std::vector<uint32_t> list_powers(uint32_t base, size_t slot_count) {
  std::vector<uint32_t> powers{1};
  while (powers.back() < slot_count) powers.push_back(powers.back() * base);
  return powers;
}

std::vector<uint32_t> list_block_sizes(uint32_t radix, size_t slot_count, uint32_t row_length) {
  if (row_length == 0 || slot_count == 1) return list_powers(compute_side_length(radix, slot_count), slot_count);
  const size_t row_count = (slot_count + row_length - 1) / row_length;
  std::vector<uint32_t> sizes{1};
  for (const uint32_t power : list_powers(compute_side_length(radix, row_count), row_count)) {
    sizes.push_back(power * row_length);
  }
  return sizes;
}

}  // namespace

uint32_t compute_side_length(uint32_t radix, size_t slot_count) {
  auto side = static_cast<uint32_t>(std::clamp<size_t>(slot_count, 2, radix));
  const size_t power_count = list_powers(side, slot_count).size();
  while (side > 2 && list_powers(side - 1, slot_count).size() == power_count) --side;
  return side;
}

Topology::Topology(std::vector<bool> is_occupied, uint32_t radix, RangeSet slow_members, uint32_t row_length)
    : is_occupied_(std::move(is_occupied)),
      block_sizes_(list_block_sizes(radix, is_occupied_.size(), row_length)),
      decision_links_(is_occupied_.size()) {
  for (Slot slot = 0; slot < is_occupied_.size(); ++slot) {
    if (!is_occupied_[slot]) continue;
    members_.push_back(slot);
    member_set_.insert(slot);
  }
  build_decision_tree();
  slow_members_ = std::move(slow_members);  // They keep their positions in the decision tree.
}

bool Topology::can_merge(Slot slot) const {
  return slot < is_occupied_.size() && is_occupied_[slot] && !slow_members_.contains(slot);
}

std::vector<Slot> Topology::list_grid_row(Slot slot) const {
  if (block_sizes_.size() == 1) return {slot};
  return list_contributors(1, slot - slot % block_sizes_[1], slot);
}

Slot Topology::find_owner(uint32_t group_index) const {
  Slot slot = group_index % is_occupied_.size();
  for (uint64_t attempt = 1; !can_merge(slot); ++attempt) {
    slot = mix_bits(attempt << 32 | group_index) % is_occupied_.size();
  }
  return slot;
}

std::optional<Slot> Topology::find_merger(size_t stage, Slot block_begin, Slot owner) const {
  const uint32_t block_size = block_sizes_[stage];
  const Slot aligned = block_begin + owner % block_size;
  if (can_merge(aligned)) return aligned;
  if (stage == 0) return member_set_.contains(aligned) ? std::optional(aligned) : std::nullopt;
  // Each owner picks another substitute, so the work of a vacant slot is spread over its whole block.
  std::vector<Slot> contributors = list_contributors(stage, block_begin, owner);
  if (std::ranges::any_of(contributors, [this](Slot slot) { return can_merge(slot); })) {
    std::erase_if(contributors, [this](Slot slot) { return !can_merge(slot); });
  }
  if (contributors.empty()) return std::nullopt;
  return contributors[(owner / block_size + owner % block_size) % contributors.size()];
}

std::vector<Slot> Topology::list_contributors(size_t stage, Slot block_begin, Slot owner) const {
  std::vector<Slot> contributors;
  const size_t block_end = std::min<size_t>(block_begin + block_sizes_[stage], is_occupied_.size());
  for (Slot begin = block_begin; begin < block_end; begin += block_sizes_[stage - 1]) {
    if (const auto merger = find_merger(stage - 1, begin, owner)) contributors.push_back(*merger);
  }
  return contributors;
}

TreeLinks Topology::compute_reduction_links(Slot slot, Slot owner) const {
  TreeLinks links;
  for (size_t stage = 1; stage < block_sizes_.size(); ++stage) {
    const Slot block_begin = slot - slot % block_sizes_[stage];
    if (const auto merger = find_merger(stage, block_begin, owner); merger != slot) {
      links.parent = merger;
      break;
    }
    for (const Slot contributor : list_contributors(stage, block_begin, owner)) {
      if (contributor != slot) links.children.push_back(contributor);
    }
  }
  return links;
}

// The contributors of each block form a heap below their merger, so the tree reuses the grid's connections.
void Topology::build_decision_tree() {
  for (size_t stage = 1; stage < block_sizes_.size(); ++stage) {
    for (Slot block_begin = 0; block_begin < is_occupied_.size(); block_begin += block_sizes_[stage]) {
      std::vector<Slot> heap = list_contributors(stage, block_begin, members_.front());
      if (heap.empty()) continue;
      std::iter_swap(heap.begin(), std::ranges::find(heap, *find_merger(stage, block_begin, members_.front())));
      for (size_t index = 1; index < heap.size(); ++index) {
        const Slot parent = heap[(index - 1) / kDecisionFanout];
        decision_links_[heap[index]].parent = parent;
        decision_links_[parent].children.push_back(heap[index]);
      }
    }
  }
}

bool Topology::is_in_decision_subtree(Slot slot, Slot subtree_root) const {
  std::optional<Slot> ancestor = slot;
  while (ancestor && ancestor != subtree_root) ancestor = decision_links_[*ancestor].parent;
  return ancestor.has_value();
}

}  // namespace exactsplit
