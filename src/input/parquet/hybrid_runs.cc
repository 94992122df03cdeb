#include "input/parquet/hybrid_runs.h"

#include <parquet/exception.h>

#include <algorithm>
#include <cstring>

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
  padded_tail_.clear();
  returned_count_ = decoded_count_ = 0;
}

std::span<const uint32_t> IndexDecoder::decode_indices(size_t count) {
  decoded_count_ -= returned_count_;
  std::memmove(indices_.data(), &indices_[returned_count_], decoded_count_ * sizeof(uint32_t));
  while (decoded_count_ < count) {
    if (run_.remaining_count == 0) start_run();
    append_from_run(count - decoded_count_);
  }
  returned_count_ = count;
  const std::span<const uint32_t> indices(indices_.data(), count);
  if (count > 0 && find_max_index(indices) >= dictionary_size_) throw_invalid();
  return indices;
}

void IndexDecoder::start_run() {
  constexpr size_t kPaddingBytes = kIndexPadding * sizeof(uint32_t);
  const uint64_t header = decode_run_header(encoded_);
  const bool is_packed = (header & 1) != 0;
  size_t count = (header >> 1) * (is_packed ? kGroupSize : 1);
  // Some writers omit the padding of the last group.
  if (is_packed && count * bit_width_ > 8 * encoded_.size()) count = 8 * encoded_.size() / bit_width_;
  const size_t byte_count = ((is_packed ? count : 1) * bit_width_ + 7) / 8;
  if (count == 0 || bit_width_ > 32 || byte_count > encoded_.size()) throw_invalid();
  if (encoded_.size() < byte_count + kPaddingBytes && padded_tail_.empty()) {
    padded_tail_.resize(encoded_.size() + kPaddingBytes);
    std::ranges::copy(encoded_, padded_tail_.data());
    encoded_ = {padded_tail_.data(), encoded_.size()};
  }
  run_ = {encoded_.data(), is_packed, count};
  encoded_ = encoded_.subspan(byte_count);
}

void IndexDecoder::append_from_run(size_t count) {
  const size_t group_count = (count + kGroupSize - 1) / kGroupSize;
  const std::span<uint32_t> output(&indices_[decoded_count_], std::min(group_count * kGroupSize, run_.remaining_count));
  if (run_.is_packed) {
    unpack_indices(run_.bytes, bit_width_, output);
    run_.bytes += output.size() / kGroupSize * bit_width_;
  } else {
    uint32_t word = 0;
    std::memcpy(&word, run_.bytes, sizeof(word));
    std::ranges::fill(output, static_cast<uint32_t>(word & ((uint64_t{1} << bit_width_) - 1)));
  }
  run_.remaining_count -= output.size();
  decoded_count_ += output.size();
}

void IndexDecoder::throw_invalid() const {
  throw parquet::ParquetException("invalid indices for a dictionary of ", dictionary_size_, " values");
}

}  // namespace exactsplit
