#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

// Parquet's RLE/bit-packed hybrid encoding.
namespace exactsplit {

// Removes a run's ULEB128 header from `encoded`. Returns 0, which is no valid header, if it is truncated or overlong.
uint64_t decode_run_header(std::span<const uint8_t>& encoded);

// Decodes the dictionary indices of one data page. Not thread-safe.
class IndexDecoder {
 public:
  // `encoded` is the bit width followed by the runs. It must stay valid until the page's last decode_indices.
  void start_page(std::span<const uint8_t> encoded, size_t dictionary_size);

  // Fills `output` with look_up(index) of the next indices. Returns false if the runs are invalid or too short, or an
  // index is not in the dictionary.
  template <typename Value, typename Lookup>
  [[nodiscard]] bool decode_indices(std::span<Value> output, Lookup look_up) {
    while (!output.empty()) {
      if (run_.remaining_count == 0 && !start_run()) return false;
      const size_t count = std::min(output.size(), run_.remaining_count);
      const bool is_grouped = run_.bit_stride != 0 && kGroupSize * bit_width_ <= kLoadedBits;
      const size_t grouped_count = is_grouped ? count - count % kGroupSize : 0;
      if (!decode_groups<kGroupSize>(output.first(grouped_count), look_up) ||
          !decode_groups<1>(output.first(count).subspan(grouped_count), look_up)) {
        return false;
      }
      run_.remaining_count -= count;
      output = output.subspan(count);
    }
    return true;
  }

 private:
  struct Run {
    const uint8_t* bytes = nullptr;  // Followed by 8 readable bytes.
    size_t bit_position = 0;
    size_t bit_stride = 0;  // 0 for a repeated index.
    size_t remaining_count = 0;
  };

  // One load at a byte offset yields at least this many bits, which usually hold a group of indices.
  static constexpr size_t kLoadedBits = 57;
  static constexpr size_t kGroupSize = 3;

  bool start_run();

  // The size of `output` is a multiple of kSize, and at most the run's remaining count.
  template <size_t kSize, typename Value, typename Lookup>
  bool decode_groups(std::span<Value> output, Lookup look_up) {
    // Local copies cannot alias `output`.
    Run run = run_;
    const uint64_t dictionary_size = dictionary_size_;
    const uint64_t mask = (uint64_t{1} << bit_width_) - 1;
    for (size_t first = 0; first < output.size(); first += kSize, run.bit_position += kSize * run.bit_stride) {
      uint64_t word = 0;
      std::memcpy(&word, run.bytes + run.bit_position / 8, sizeof(word));
      word >>= run.bit_position % 8;
      for (size_t member = 0; member < kSize; ++member, word >>= run.bit_stride) {
        if ((word & mask) >= dictionary_size) return false;
        output[first + member] = look_up(word & mask);
      }
    }
    run_.bit_position = run.bit_position;
    return true;
  }

  std::span<const uint8_t> encoded_;
  size_t dictionary_size_ = 0;
  size_t bit_width_ = 0;
  Run run_;
  std::vector<uint8_t> padded_run_;
};

}  // namespace exactsplit
