#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "jobs/inspect/cell_keys.h"

namespace exactsplit {

// The rows whose keys have one prefix, or several adjacent ones.
struct KeyBin {
  CellKey first_key = 0;  // The first prefix, followed by zeros.
  std::vector<uint64_t> counters;
};

// Counters for each prefix of the keys of a column. It drops the fewest low bits that leave at most `max_bin_count`
// prefixes, so it needs no edges and only one read, and its bins do not depend on the order of rows and merges.
// Not thread-safe.
class CellKeyHistogram {
 public:
  static constexpr size_t kMaxBinCount = 1024;

  // Each bin has `counter_count` counters. `max_bin_count` is 4 to kMaxBinCount, so that a bin has one CellKind.
  CellKeyHistogram(size_t counter_count, size_t max_bin_count);

  // Returns the counters of the bin of `key`, which are valid until the next call.
  uint64_t* get_counters(CellKey key) {
    const uint64_t prefix = key >> shift_;
    for (size_t slot = get_first_slot(prefix); bin_numbers_[slot] != 0; slot = (slot + 1) % kSlotCount) {
      const size_t index = bin_numbers_[slot] - 1;
      if (prefixes_[index] == prefix) return &counters_[index * counter_count_];
    }
    return insert_bin(key);
  }

  // Calls visit(index, get_counters(keys[index])) for each key. The inner loop keeps the members in registers, which a
  // store to a counter would otherwise invalidate.
  void visit_counters(std::span<const CellKey> keys, const auto& visit) {
    for (size_t index = 0; index < keys.size(); ++index) {
      const int shift = shift_;
      const size_t counter_count = counter_count_;
      const uint16_t* const bin_numbers = bin_numbers_.data();
      const uint64_t* const prefixes = prefixes_.data();
      uint64_t* const counters = counters_.data();
      for (; index < keys.size(); ++index) {
        const uint64_t prefix = keys[index] >> shift;
        const size_t bin_number = bin_numbers[get_first_slot(prefix)];
        if (bin_number == 0 || prefixes[bin_number - 1] != prefix) [[unlikely]]
          break;
        visit(index, &counters[(bin_number - 1) * counter_count]);
      }
      if (index < keys.size()) visit(index, get_counters(keys[index]));
    }
  }

  // Returns the bins in the order of their keys.
  std::vector<KeyBin> list_bins();

  // Returns whether low bits were dropped, which is final after list_bins.
  [[nodiscard]] bool has_merged_keys() const { return shift_ > 0; }

  [[nodiscard]] uint64_t estimate_encoded_bytes() const {
    return max_bin_count_ * (sizeof(CellKey) + counter_count_ * sizeof(uint16_t));
  }
  Bytes encode_histogram();
  // Adds the result of encode_histogram for other rows. Throws kInternal if it is malformed.
  void add_encoded_histogram(ByteView encoded);

 private:
  static constexpr int kSlotBitCount = 14;
  static constexpr size_t kSlotCount = size_t{1} << kSlotBitCount;

  // Fibonacci hashing.
  static size_t get_first_slot(uint64_t prefix) { return prefix * 0x9E3779B97F4A7C15 >> (64 - kSlotBitCount); }

  uint64_t* insert_bin(CellKey key);
  void limit_bin_count();
  void drop_bits(int bit_count);

  size_t counter_count_;
  size_t max_bin_count_;
  int shift_ = 0;
  std::vector<uint16_t> bin_numbers_;  // A hash table of indices into prefixes_, plus 1. 0 is an empty slot.
  std::vector<uint64_t> prefixes_;     // Up to twice max_bin_count_, so that bins are rarely merged.
  std::vector<uint64_t> counters_;     // By index into prefixes_.
};

// Merges the adjacent `bins` of numbers, and of times, that fall into the same of `range_count` ranges of equally many
// rows. A bin belongs to the range of its middle row. Other bins are kept. Each bin must have rows.
std::vector<KeyBin> merge_into_ranges(std::span<const KeyBin> bins, uint64_t range_count);

}  // namespace exactsplit
