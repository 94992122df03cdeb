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
    const uint64_t dictionary_size = dictionary_size_;
    while (!output.empty()) {
      if (run_.remaining_count == 0 && !start_run()) return false;
      const uint64_t mask = (uint64_t{1} << bit_width_) - 1;
      const size_t count = std::min(output.size(), run_.remaining_count);
      Run run = run_;  // A local copy cannot alias `output`.
#pragma GCC unroll 4
      for (Value& value : output.first(count)) {
        uint64_t word = 0;
        std::memcpy(&word, run.bytes + run.bit_position / 8, sizeof(word));
        const uint64_t index = (word >> (run.bit_position % 8)) & mask;
        if (index >= dictionary_size) return false;
        value = look_up(index);
        run.bit_position += run.bit_stride;
      }
      run_.bit_position = run.bit_position;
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

  bool start_run();

  std::span<const uint8_t> encoded_;
  size_t dictionary_size_ = 0;
  size_t bit_width_ = 0;
  Run run_;
  std::vector<uint8_t> padded_run_;
};

}  // namespace exactsplit
