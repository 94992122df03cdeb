#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "blocks/job_blocks.h"
#include "step/job_context.h"

namespace exactsplit {

// The column sums of one shard that this worker has computed, in this job or an earlier one. They are stored as one
// block for each stripe, so they survive restarts, other shard bounds and other feature lists. Thread-safe.
class KnownSums {
 public:
  // `rules_digest` covers everything but the rows and the column that determines a sum, and column_keys[i] the column
  // with index i. `context` and `column_keys` must outlive this object. Reads the stored sums.
  KnownSums(const JobContext& context, RowRange shard, const std::string& rules_digest,
            std::span<const uint64_t> column_keys);

  [[nodiscard]] uint64_t get_memory_size() const { return successors_.size() * sizeof(uint64_t); }
  // Returns the row count of each part of the shard that lies in one stripe.
  [[nodiscard]] const std::vector<uint64_t>& get_piece_sizes() const { return piece_sizes_; }

  // Returns the sum over the shard, if that of every piece is known.
  [[nodiscard]] std::optional<uint64_t> find_sum(size_t column_index) const;
  void set_sums(size_t column_index, std::span<const uint64_t> piece_sums);

  // Adds the sums that were set to the stored ones.
  void store_sums() const;

 private:
  const JobContext& context_;
  std::span<const uint64_t> column_keys_;
  std::vector<uint64_t> piece_sizes_;
  std::vector<BlockKey> block_keys_;
  std::vector<std::atomic<uint64_t>> successors_;  // By column, then piece: the sum plus 1, or 0 if it is unknown.
  std::atomic<bool> has_new_sums_ = false;
};

}  // namespace exactsplit
