#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "common/bytes.h"

namespace exactsplit {

// The distinct values with the `capacity` least hashes, each with its exact row count: a uniform sample that is
// independent of row order and merge order. Not thread-safe.
class DistinctSample {
 public:
  using Entries = std::vector<std::pair<uint64_t, uint64_t>>;  // Hash and row count.
  static constexpr size_t kTypicalEntryBytes = 10;

  explicit DistinctSample(size_t capacity) : capacity_(capacity) {}

  void add_hash(uint64_t hash, uint64_t row_count) {
    if (hash > max_hash_) return;
    row_counts_[hash] += row_count;
    if (row_counts_.size() == 2 * capacity_) remove_excess_entries();
  }

  // Returns the sample in ascending order of the hashes.
  [[nodiscard]] Entries list_entries() const;

  void encode_sample(ByteWriter& writer) const;
  void add_encoded_sample(ByteReader& reader);

 private:
  void remove_excess_entries();

  size_t capacity_;
  uint64_t max_hash_ = UINT64_MAX;
  std::unordered_map<uint64_t, uint64_t> row_counts_;
};

}  // namespace exactsplit
