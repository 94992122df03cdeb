#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

namespace exactsplit {

struct BinLookupTable;

// Maps a value to its bin: the number of edges less than it, or the edge count plus 1 for NaN. Comparisons are exact,
// also between float32 values and float64 edges. Const methods are thread-safe. Copies share the lookup table.
class NumericBinner {
 public:
  // `edges` must outlive the binner: at most 65,534 strictly ascending values, without NaN or +Infinity.
  // Time and memory are linear in the edge count: about 45 microseconds and 40 KB for 4,095 edges.
  explicit NumericBinner(std::span<const double> edges);

  // Writes the bin of values[i] to bins[i]. `bins` has at least values.size() elements.
  void bin_values(std::span<const float> values, std::span<uint16_t> bins) const;
  void bin_values(std::span<const double> values, std::span<uint16_t> bins) const;

  [[nodiscard]] uint16_t get_missing_bin() const;

  // Returns the bytes of heap memory that the binner owns.
  [[nodiscard]] size_t get_memory_size() const;

 private:
  std::shared_ptr<const BinLookupTable> table_;
};

}  // namespace exactsplit
