#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace exactsplit {

// Maps runs of consecutive value bins to one coarse bin each, in order, and the missing bin to the last coarse bin.
// Runs widen with the square root of their distance from the nearer end of the column, which makes the bounds on their
// gains about equally tight (journal/screening.md). The map is arithmetic, because a table lookup would cost as much as
// counting. Immutable.
class CoarseBinMap {
 public:
  static constexpr size_t kMaxIsolatedBinCount = 4;

  // The line (distance >> shift) + intercept.
  struct Line {
    int shift = 0;
    int16_t intercept = 0;
  };

  struct Formula {
    std::array<Line, 3> lines;  // Their minimum approximates a square root.
    uint16_t last_value_bin = 0;
    uint16_t last_coarse_bin = 0;  // Of the value bins, without isolation.
    std::vector<uint16_t> isolated_bins;
  };

  // `bin_count` includes the missing bin and exceeds `max_coarse_bin_count`, a power of two from 256 to 4,096. Each of
  // the distinct value bins `isolated_bins` is a run of its own.
  CoarseBinMap(uint32_t bin_count, uint32_t max_coarse_bin_count, std::vector<uint16_t> isolated_bins);

  [[nodiscard]] uint32_t get_coarse_bin_count() const { return run_lengths_.size(); }
  // Returns the number of bins in each coarse bin, which may be 0.
  [[nodiscard]] std::span<const uint16_t> get_run_lengths() const { return run_lengths_; }

  // Returns a text that differs between any two maps of one column.
  [[nodiscard]] std::string format_key() const;

  // Writes the coarse bin of each of `bins` to `coarse_bins`, which may overlap them from below.
  void map_bins(std::span<const uint16_t> bins, uint16_t* coarse_bins) const;

  // Writes the sum of `counts` over each coarse bin, and zero padding, to `coarse_counts`. `counts` is a multiple of 64
  // values, whose total fits in their type. It is overwritten.
  void sum_counts(std::span<uint32_t> counts, std::span<uint32_t> coarse_counts) const;
  void sum_counts(std::span<uint64_t> counts, std::span<uint64_t> coarse_counts) const;

 private:
  template <typename Count>
  void subtract_prefix_sums(const Count* prefix_sums, std::span<Count> coarse_counts) const;

  Formula formula_;
  std::vector<uint16_t> run_lengths_;
};

}  // namespace exactsplit
