#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "common/bytes.h"

// A segment is the counts of one class of a histogram, and an encoded histogram is its segments in class order.
// A segment starts with its row count as a varint, which selects a bin list or else a CountCode (1 byte):
//   Bin list: the uint16 bin of each row, in any order.
//   Packed:   for each block of 512 cells of the stride, the least count (varint), the bit width of the differences
//             from it (1 byte), their packed low 32 bits, and their packed high bits (bit_packing.h).
//   Rice:     see rice_coding.h.
// The encoding is exchanged between workers of one release, and is never stored. All functions are thread-safe.
// Count is uint32_t or uint64_t, and `counts` has one element for each cell of the stride.
namespace exactsplit {

// Rice codes take about one bit less for each cell, and several times as long. They are for counts that are sent.
enum class CountCode : uint8_t { kPacked, kRice };

// At this row count, both forms take about 2 bits a cell.
constexpr size_t get_max_list_size(size_t stride) { return 32 + stride / 8; }

constexpr bool is_bin_list(uint64_t row_count, size_t stride) { return row_count <= get_max_list_size(stride); }

inline void append_varint(uint64_t value, Bytes& output) {
  if (value < 0x80) return output.push_back(static_cast<char>(value));
  ByteWriter writer;
  writer.write_varint(value);
  output += writer.take_bytes();
}

// Calls `append_class` for each class, and prefixes the appended bytes with their size. The prefix is a varint that is
// padded to 4 bytes, so that it can be written last. The largest histogram has about 2^26 bytes.
template <typename AppendClass>
void append_histogram(uint32_t class_count, Bytes& output, AppendClass append_class) {
  constexpr size_t kPrefixSize = 4;
  const size_t prefix_offset = output.size();
  output.append(kPrefixSize, '\0');
  for (uint32_t class_index = 0; class_index < class_count; ++class_index) append_class(class_index);
  size_t size = output.size() - prefix_offset - kPrefixSize;
  for (size_t index = 0; index < kPrefixSize; ++index, size >>= 7) {
    output[prefix_offset + index] = static_cast<char>(index + 1 < kPrefixSize ? size | 0x80 : size);
  }
}

// Appends elements of a bin list.
inline void append_bins(std::span<const uint16_t> bins, Bytes& output) {
  output.append(reinterpret_cast<const char*>(bins.data()), bins.size_bytes());
}

// Reads a bin list of `row_count` rows, and calls `visit` with each bin. Throws kInternal unless it is below
// `bin_count`.
template <typename Visitor>
void visit_bin_list(ByteReader& reader, size_t row_count, size_t bin_count, Visitor visit) {
  const ByteView bins = reader.read_raw(row_count * sizeof(uint16_t));
  for (size_t offset = 0; offset < bins.size(); offset += sizeof(uint16_t)) {
    uint16_t bin = 0;
    std::memcpy(&bin, &bins[offset], sizeof(bin));
    if (bin >= bin_count)
      throw_internal("cannot decode histogram: bin={}, expected less than {}", uint32_t{bin}, size_t{bin_count});
    visit(bin);
  }
}

// Throws kInternal unless the last class was the end of the histogram.
inline void check_histogram_end(const ByteReader& reader) {
  if (reader.is_at_end()) return;
  throw_internal("cannot decode histogram: {} bytes follow the last class", reader.get_remaining().size());
}

// Appends the segment of `counts`, whose sum is `row_count`. Counts that are too large for `code` are packed.
template <typename Count>
void append_segment(std::span<const Count> counts, uint64_t row_count, Bytes& output,
                    CountCode code = CountCode::kPacked);

// Reads the part of a segment that follows its `row_count`, and adds it to `counts`. Throws kInternal if it is
// malformed.
template <typename Count>
void add_segment(ByteReader& reader, uint64_t row_count, std::span<Count> counts);

}  // namespace exactsplit
