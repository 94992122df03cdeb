#include <algorithm>
#include <cstring>

#include "input/parquet/hybrid_runs.h"
#include "input/parquet/validity.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxAppendBits = 56;

// Appends bits with one unaligned store and no branch.
class BitAppender {
 public:
  explicit BitAppender(uint8_t* bitmap) : bitmap_(bitmap) {}

  [[nodiscard]] size_t get_bit_count() const { return bit_count_; }

  // Appends the `count` <= kMaxAppendBits lowest bits of `bits`.
  void append_bits(uint64_t bits, size_t count) {
    const size_t pending_count = bit_count_ % 8;
    pending_bits_ |= (bits & ((uint64_t{1} << count) - 1)) << pending_count;
    std::memcpy(bitmap_ + bit_count_ / 8, &pending_bits_, sizeof(pending_bits_));
    pending_bits_ >>= (pending_count + count) & ~size_t{7};
    bit_count_ += count;
  }

 private:
  uint8_t* bitmap_;
  uint64_t pending_bits_ = 0;
  size_t bit_count_ = 0;
};

// Scattered nulls give short runs whose kinds alternate unpredictably, so this loop does not branch on the kind.
void decode_short_runs(std::span<const uint8_t>& encoded, size_t row_count, BitAppender& appender) {
  while (encoded.size() >= sizeof(uint64_t) && appender.get_bit_count() < row_count) {
    uint64_t word = 0;
    std::memcpy(&word, encoded.data(), sizeof(word));
    const uint64_t packed_mask = -(word & 1);
    const size_t length = (word & 0xFF) >> 1;
    const size_t bit_count = length << (packed_mask & 3);
    if (bit_count - 1 >= kMaxAppendBits) return;
    const uint64_t payload = word >> 8;
    if ((payload & 0xFE & ~packed_mask) != 0) return;
    appender.append_bits((payload & packed_mask) | (-(payload & 1) & ~packed_mask), bit_count);
    encoded = encoded.subspan(2 + ((length - 1) & packed_mask));
  }
}

bool decode_any_run(std::span<const uint8_t>& encoded, size_t row_count, BitAppender& appender) {
  const uint64_t header = decode_run_header(encoded);
  const bool is_packed = (header & 1) != 0;
  const size_t bit_count =
      std::min<uint64_t>((header >> 1) * (is_packed ? 8 : 1), row_count - appender.get_bit_count());
  const size_t byte_count = is_packed ? (bit_count + 7) / 8 : 1;
  if (bit_count == 0 || byte_count > encoded.size() || (!is_packed && encoded.front() > 1)) return false;
  for (size_t offset = 0; offset < bit_count; offset += kMaxAppendBits) {
    uint64_t bits = -uint64_t{encoded.front()};
    if (is_packed && offset / 8 + sizeof(bits) <= encoded.size()) {
      std::memcpy(&bits, &encoded[offset / 8], sizeof(bits));
    } else if (is_packed) {
      std::memcpy(&bits, &encoded[offset / 8], encoded.size() - offset / 8);
    }
    appender.append_bits(bits, std::min(kMaxAppendBits, bit_count - offset));
  }
  encoded = encoded.subspan(byte_count);
  return true;
}

}  // namespace

bool begins_with_valid_run(std::span<const uint8_t> encoded, size_t row_count) {
  const uint64_t header = decode_run_header(encoded);
  return (header & 1) == 0 && header >> 1 >= row_count && !encoded.empty() && encoded.front() == 1;
}

bool decode_validity(std::span<const uint8_t> encoded, size_t row_count, std::vector<uint8_t>& bitmap) {
  bitmap.resize(row_count / 8 + kExpansionPadding);
  BitAppender appender(bitmap.data());
  while (true) {
    decode_short_runs(encoded, row_count, appender);
    if (appender.get_bit_count() >= row_count) return true;
    if (!decode_any_run(encoded, row_count, appender)) return false;
  }
}

}  // namespace exactsplit
