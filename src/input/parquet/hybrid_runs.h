#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "input/cells/column_values.h"

// Parquet's RLE/bit-packed hybrid encoding.
namespace exactsplit {

// Removes a run's ULEB128 header from `encoded`. Returns 0, which is no valid header, if it is truncated or overlong.
uint64_t decode_run_header(std::span<const uint8_t>& encoded);

// The number of 32-bit words past the end of its input and its output that unpack_indices may access.
inline constexpr size_t kIndexPadding = 16;

// Fills `indices` with the values of `bit_width` <= 32 bits in `packed`, least significant bit first.
void unpack_indices(const uint8_t* packed, size_t bit_width, std::span<uint32_t> indices);

// Returns 0 if `indices` is empty.
uint32_t find_max_index(std::span<const uint32_t> indices);

// Sets values[i] to dictionary[indices[i]] for whole vectors of indices, if the dictionary fits in two SIMD registers.
// Returns the number of values that it has set.
size_t look_up_in_registers(std::span<const float> dictionary, std::span<const uint32_t> indices, float* values);
size_t look_up_in_registers(std::span<const uint16_t> dictionary, std::span<const uint32_t> indices, uint16_t* values);

// Decodes the dictionary indices of one data page. Not thread-safe.
class IndexDecoder {
 public:
  // `encoded` is the bit width followed by the runs. It must stay valid until the page's last decode_indices.
  void start_page(std::span<const uint8_t> encoded, size_t dictionary_size);

  // Returns the next `count` <= kMaxBatchRows indices, which are followed by kIndexPadding readable ones and valid
  // until the next call. Throws parquet::ParquetException if the runs are invalid or too short, or an index is not in
  // the dictionary.
  std::span<const uint32_t> decode_indices(size_t count);

 private:
  static constexpr size_t kGroupSize = 8;

  struct Run {
    const uint8_t* bytes = nullptr;  // Padded for unpack_indices.
    bool is_packed = false;
    size_t remaining_count = 0;
  };

  void start_run();
  // Appends `count` indices of the run, rounded up to whole groups, or the rest of it.
  void append_from_run(size_t count);
  [[noreturn]] void throw_invalid() const;

  std::span<const uint8_t> encoded_;
  size_t dictionary_size_ = 0;
  size_t bit_width_ = 0;
  Run run_;
  std::vector<uint8_t> padded_tail_;  // A copy of the page's last runs, once encoded_ refers to it.
  size_t returned_count_ = 0;
  size_t decoded_count_ = 0;
  std::array<uint32_t, kMaxBatchRows + kGroupSize + kIndexPadding> indices_;
};

}  // namespace exactsplit
