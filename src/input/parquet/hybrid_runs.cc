#include "input/parquet/hybrid_runs.h"

namespace exactsplit {

uint64_t decode_run_header(std::span<const uint8_t>& encoded) {
  uint64_t header = 0;
  for (int shift = 0; shift < 35 && !encoded.empty(); shift += 7) {
    const uint64_t byte = encoded.front();
    encoded = encoded.subspan(1);
    header |= (byte & 0x7F) << shift;
    if (byte < 0x80) return header;
  }
  return 0;
}

void IndexDecoder::start_page(std::span<const uint8_t> encoded, size_t dictionary_size) {
  bit_width_ = encoded.empty() ? 0 : encoded.front();
  encoded_ = encoded.empty() ? encoded : encoded.subspan(1);
  dictionary_size_ = dictionary_size;
  run_ = {};
}

bool IndexDecoder::start_run() {
  const uint64_t header = decode_run_header(encoded_);
  const bool is_packed = (header & 1) != 0;
  size_t count = (header >> 1) * (is_packed ? 8 : 1);
  // Some writers omit the padding of the last group of 8.
  if (is_packed && count * bit_width_ > 8 * encoded_.size()) count = 8 * encoded_.size() / bit_width_;
  const size_t byte_count = ((is_packed ? count : 1) * bit_width_ + 7) / 8;
  if (count == 0 || bit_width_ > 32 || byte_count > encoded_.size()) return false;
  run_ = {encoded_.data(), 0, is_packed ? bit_width_ : 0, count};
  if (encoded_.size() < byte_count + sizeof(uint64_t)) {
    padded_run_.assign(encoded_.begin(), encoded_.end());
    padded_run_.resize(byte_count + sizeof(uint64_t));
    run_.bytes = padded_run_.data();
  }
  encoded_ = encoded_.subspan(byte_count);
  return true;
}

}  // namespace exactsplit
