#include "encoding/segment_encoding.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <vector>

#include "encoding/bit_packing.h"
#include "encoding/reductions.h"
#include "encoding/rice_coding.h"
#include "encoding/scratch_buffer.h"

namespace exactsplit {
namespace {

constexpr uint32_t kWordBits = 32;

// Returns the bit width of the block.
uint32_t append_block_header(uint64_t minimum, uint64_t maximum, Bytes& output) {
  const uint32_t bit_width = std::bit_width(maximum - minimum);
  append_varint(minimum, output);
  output.push_back(static_cast<char>(bit_width));
  return bit_width;
}

void append_block(std::span<const uint32_t> counts, Bytes& output) {
  const auto [minimum, maximum] = find_count_range(counts);
  append_packed_words(counts, minimum, append_block_header(minimum, maximum, output), output);
}

void append_block(std::span<const uint64_t> counts, Bytes& output) {
  const auto [minimum, maximum] = std::ranges::minmax(counts);
  const uint32_t bit_width = append_block_header(minimum, maximum, output);
  for (uint32_t shift = 0; shift < bit_width; shift += kWordBits) {
    std::array<uint32_t, kBlockValueCount> words;
    for (size_t cell = 0; cell < counts.size(); ++cell) words[cell] = (counts[cell] - minimum) >> shift;
    append_packed_words({words.data(), counts.size()}, 0, std::min(bit_width - shift, kWordBits), output);
  }
}

void add_block(ByteReader& reader, uint32_t base, uint32_t bit_width, std::span<uint32_t> counts) {
  const ByteView packed = reader.read_raw(get_packed_size(counts.size(), bit_width));
  add_count_block(std::as_bytes(std::span(packed)).data(), base, bit_width, counts);
}

void add_block(ByteReader& reader, uint64_t base, uint32_t bit_width, std::span<uint64_t> counts) {
  for (uint64_t& count : counts) count += base;
  for (uint32_t shift = 0; shift < bit_width; shift += kWordBits) {
    std::array<uint32_t, kBlockValueCount> words{};
    add_block(reader, 0, std::min(bit_width - shift, kWordBits), std::span(words.data(), counts.size()));
    for (size_t cell = 0; cell < counts.size(); ++cell) counts[cell] += uint64_t{words[cell]} << shift;
  }
}

void append_sparse_counts(std::span<const uint32_t> counts, size_t row_count, Bytes& output) {
  // Writing this many copies of every bin avoids a mispredicted branch on most counts.
  constexpr uint32_t kUnconditionalCopies = 4;
  thread_local ScratchBuffer<uint32_t> index_buffer;
  thread_local ScratchBuffer<uint16_t> bin_buffer;
  const std::span<uint32_t> indices = index_buffer.get_span(counts.size());
  const std::span<uint16_t> bins = bin_buffer.get_span(row_count + kUnconditionalCopies);
  uint16_t* next = bins.data();
  for (const uint32_t bin : indices.first(find_nonzero_counts(counts, indices))) {
    std::fill_n(next, kUnconditionalCopies, bin);
    if (counts[bin] > kUnconditionalCopies) std::fill_n(next, counts[bin], bin);
    next += counts[bin];
  }
  append_bins(bins.first(row_count), output);
}

void append_sparse_counts(std::span<const uint64_t> counts, size_t row_count, Bytes& output) {
  const std::vector<uint32_t> narrow_counts(counts.begin(), counts.end());
  append_sparse_counts(narrow_counts, row_count, output);
}

void add_rice_segment(ByteReader& reader, std::span<uint32_t> counts) { add_rice_code(reader, counts); }

void add_rice_segment(ByteReader& reader, std::span<uint64_t> counts) {
  std::vector<uint32_t> narrow_counts(counts.size());
  add_rice_code(reader, narrow_counts);
  std::ranges::transform(counts, narrow_counts, counts.begin(), std::plus());
}

}  // namespace

template <typename Count>
void append_segment(std::span<const Count> counts, uint64_t row_count, Bytes& output, CountCode code) {
  append_varint(row_count, output);
  if (row_count == 0) return;
  if (is_bin_list(row_count, counts.size())) return append_sparse_counts(counts, row_count, output);
  if constexpr (std::is_same_v<Count, uint32_t>) {
    if (code == CountCode::kRice && row_count <= kMaxRiceCodedSum) {
      output.push_back(static_cast<char>(CountCode::kRice));
      return append_rice_code(counts, output);
    }
  }
  output.push_back(static_cast<char>(CountCode::kPacked));
  for (size_t cell = 0; cell < counts.size(); cell += kBlockValueCount) append_block(get_block(counts, cell), output);
}

template <typename Count>
void add_segment(ByteReader& reader, uint64_t row_count, std::span<Count> counts) {
  if (is_bin_list(row_count, counts.size())) {
    return visit_bin_list(reader, row_count, counts.size(), [=](uint16_t bin) { ++counts[bin]; });
  }
  if (reader.read_fixed<uint8_t>() == static_cast<uint8_t>(CountCode::kRice)) return add_rice_segment(reader, counts);
  for (size_t cell = 0; cell < counts.size(); cell += kBlockValueCount) {
    const auto base = static_cast<Count>(reader.read_varint());
    const uint32_t bit_width = reader.read_fixed<uint8_t>();
    constexpr uint32_t kMaxBitWidth = std::numeric_limits<Count>::digits;
    if (bit_width > kMaxBitWidth) {
      throw_internal("cannot decode histogram: bit_width={}, expected at most {}", bit_width, kMaxBitWidth);
    }
    add_block(reader, base, bit_width, get_block(counts, cell));
  }
}

template void append_segment(std::span<const uint32_t>, uint64_t, Bytes&, CountCode);
template void append_segment(std::span<const uint64_t>, uint64_t, Bytes&, CountCode);
template void add_segment(ByteReader&, uint64_t, std::span<uint32_t>);
template void add_segment(ByteReader&, uint64_t, std::span<uint64_t>);

}  // namespace exactsplit
