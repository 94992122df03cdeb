#include "shard/known_sums.h"

#include <algorithm>

#include "input/dataset.h"
#include "input/stripe_map.h"

namespace exactsplit {
namespace {

// A block is an array of these, by ascending key.
struct StoredSum {
  uint64_t column_key = 0;
  uint64_t successor = 0;
};

std::span<const StoredSum> view_sums(const SharedBuffer& block) {
  return block ? block->get_span<StoredSum>() : std::span<const StoredSum>();
}

}  // namespace

KnownSums::KnownSums(const JobContext& context, RowRange shard, const std::string& rules_digest,
                     std::span<const uint64_t> column_keys)
    : context_(context), column_keys_(column_keys) {
  for (const RowRange piece : context.dataset->get_stripes().split_rows(shard)) {
    piece_sizes_.push_back(piece.size());
    block_keys_.push_back({context.dataset->identify_rows(piece)->digest, "column_sums/1/" + rules_digest});
    context.blocks->prefetch_block(block_keys_.back());
  }
  successors_ = std::vector<std::atomic<uint64_t>>(column_keys.size() * piece_sizes_.size());
  for (size_t piece_index = 0; piece_index < piece_sizes_.size(); ++piece_index) {
    const SharedBuffer block = context.blocks->find_block(block_keys_[piece_index]);
    const std::span<const StoredSum> sums = view_sums(block);
    for (size_t index = 0; index < column_keys.size(); ++index) {
      const auto sum = std::ranges::lower_bound(sums, column_keys[index], {}, &StoredSum::column_key);
      if (sum != sums.end() && sum->column_key == column_keys[index])
        successors_[index * piece_sizes_.size() + piece_index] = sum->successor;
    }
  }
}

std::optional<uint64_t> KnownSums::find_sum(size_t column_index) const {
  uint64_t sum = 0;
  for (const uint64_t successor :
       std::span(successors_).subspan(column_index * piece_sizes_.size(), piece_sizes_.size())) {
    if (successor == 0) return std::nullopt;
    sum += successor - 1;
  }
  return sum;
}

void KnownSums::set_sums(size_t column_index, std::span<const uint64_t> piece_sums) {
  for (size_t index = 0; index < piece_sizes_.size(); ++index)
    successors_[column_index * piece_sizes_.size() + index] = piece_sums[index] + 1;
  has_new_sums_ = true;
}

void KnownSums::store_sums() const {
  if (!has_new_sums_) return;
  for (size_t piece_index = 0; piece_index < piece_sizes_.size(); ++piece_index) {
    const SharedBuffer previous = context_.blocks->find_block(block_keys_[piece_index]);
    std::vector<StoredSum> sums(view_sums(previous).begin(), view_sums(previous).end());
    const size_t previous_count = sums.size();
    for (size_t index = 0; index < column_keys_.size(); ++index) {
      if (const uint64_t successor = successors_[index * piece_sizes_.size() + piece_index]; successor != 0)
        sums.push_back({column_keys_[index], successor});
    }
    std::ranges::sort(sums, {}, &StoredSum::column_key);
    sums.erase(std::ranges::unique(sums, {}, &StoredSum::column_key).begin(), sums.end());
    if (sums.size() == previous_count) continue;
    Buffer block = context_.cache->allocate_buffer(std::span(sums).size_bytes());
    std::ranges::copy(sums, block.get_span<StoredSum>().begin());
    context_.blocks->erase_block(block_keys_[piece_index]);
    // A preparation writes only recorded blocks to the disk.
    JobBlocks::record_blocks(/*keeps_contents=*/false,
                             [&] { context_.blocks->insert_block(block_keys_[piece_index], std::move(block)); });
  }
}

}  // namespace exactsplit
