#include "quantile/integer_encoding.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>

#include "encoding/histogram_view.h"
#include "encoding/reductions.h"
#include "encoding/segment_encoding.h"

// A block of a packed array is its least element as a varint, one byte with the bit width, and the differences at that
// width. A count array is a sequence of segments (segment_encoding.h).
namespace exactsplit {
namespace {

// Wider elements are stored with 64 bits, so that each element lies within 8 bytes.
constexpr int kMaxUnalignedWidth = 56;
constexpr size_t kMaxPackedBlockBytes = kPackedBlockSize * sizeof(uint64_t);
constexpr size_t kSegmentSize = 4096;

using PackedBlock = std::array<char, kMaxPackedBlockBytes + sizeof(uint64_t)>;

void write_packed_block(std::span<const uint64_t> elements, ByteWriter& writer) {
  uint64_t least = elements[0];
  uint64_t greatest = elements[0];
  for (const uint64_t element : elements) {
    least = std::min(least, element);
    greatest = std::max(greatest, element);
  }
  int width = std::bit_width(greatest - least);
  if (width > kMaxUnalignedWidth) width = 64;
  writer.write_varint(least);
  writer.write_fixed<uint8_t>(width);
  if (width == 0) return;
  PackedBlock bytes;
  size_t bit_count = 0;
  uint64_t word = 0;
  for (const uint64_t element : elements) {
    word |= (element - least) << bit_count % 8;
    std::memcpy(&bytes[bit_count / 8], &word, sizeof(word));
    word = width == 64 ? 0 : word >> (bit_count % 8 + width) / 8 * 8;
    bit_count += width;
  }
  writer.write_raw({bytes.data(), (bit_count + 7) / 8});
}

void read_packed_block(ByteReader& reader, std::span<uint64_t> elements) {
  const uint64_t least = reader.read_varint();
  const size_t width = reader.read_fixed<uint8_t>();
  if (width > 64) throw_internal("cannot decode packed array: bit_width={}, expected at most 64", width);
  if (width == 0) {
    std::ranges::fill(elements, least);
    return;
  }
  PackedBlock bytes;
  const size_t size = reader.read_raw((elements.size() * width + 7) / 8).copy(bytes.data(), kMaxPackedBlockBytes);
  std::memset(&bytes[size], 0, sizeof(uint64_t));
  for (size_t index = 0; index < elements.size(); ++index) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[index * width / 8], sizeof(word));
    elements[index] = least + ((word >> index * width % 8) & (~uint64_t{0} >> (64 - width)));
  }
}

size_t pad_segment_size(size_t size) { return HistogramShape{1, static_cast<uint32_t>(size)}.get_stride(); }

template <typename Count, typename Visitor>
void visit_segment_sum(std::span<ByteReader> readers, size_t size, Visitor visitor) {
  alignas(64) std::array<Count, kSegmentSize> storage;
  const std::span sums(storage.data(), pad_segment_size(size));
  std::ranges::fill(sums, 0);
  for (ByteReader& reader : readers) add_segment(reader, reader.read_varint(), sums);
  visitor(std::span<const Count>(sums));
}

// Calls visitor(sums, total) for each padded segment. The sums have 32 bits unless their total needs more.
template <typename Visitor>
void visit_segment_sums(std::span<ByteReader> readers, size_t size, Visitor visitor) {
  for (size_t begin = 0; begin < size; begin += kSegmentSize) {
    uint64_t total = 0;
    for (const ByteReader& reader : readers) total += ByteReader(reader).read_varint();
    const size_t segment_size = std::min(kSegmentSize, size - begin);
    const auto visit_sums = [&](auto sums) { visitor(sums, total); };
    if (total <= std::numeric_limits<uint32_t>::max()) {
      visit_segment_sum<uint32_t>(readers, segment_size, visit_sums);
    } else {
      visit_segment_sum<uint64_t>(readers, segment_size, visit_sums);
    }
  }
}

}  // namespace

void write_packed_array(std::span<const uint64_t> elements, ByteWriter& writer) {
  for (size_t begin = 0; begin < elements.size(); begin += kPackedBlockSize) {
    write_packed_block(elements.subspan(begin, std::min(kPackedBlockSize, elements.size() - begin)), writer);
  }
}

void read_packed_array(ByteReader& reader, std::span<uint64_t> elements) {
  for (size_t begin = 0; begin < elements.size(); begin += kPackedBlockSize) {
    read_packed_block(reader, elements.subspan(begin, std::min(kPackedBlockSize, elements.size() - begin)));
  }
}

void write_count_array(std::span<const uint32_t> counts, ByteWriter& writer) {
  Bytes output;
  std::vector<uint32_t> padded_segment;
  for (size_t begin = 0; begin < counts.size(); begin += kSegmentSize) {
    auto segment = counts.subspan(begin, std::min(kSegmentSize, counts.size() - begin));
    if (segment.size() < kSegmentSize) {
      padded_segment.resize(pad_segment_size(segment.size()));
      std::ranges::copy(segment, padded_segment.begin());
      segment = padded_segment;
    }
    append_segment(segment, sum_counts(segment), output);
  }
  writer.write_raw(output);
}

void merge_count_arrays(std::span<ByteReader> readers, size_t size, ByteWriter& writer) {
  Bytes output;
  visit_segment_sums(readers, size, [&](auto sums, uint64_t total) { append_segment(sums, total, output); });
  writer.write_raw(output);
}

template <typename Count>
std::vector<Count> sum_count_arrays(std::span<ByteReader> readers, size_t size) {
  std::vector<Count> sums;
  sums.reserve(pad_segment_size(size));
  visit_segment_sums(readers, size,
                     [&](auto segment, uint64_t) { sums.insert(sums.end(), segment.begin(), segment.end()); });
  sums.resize(size);
  return sums;
}

template std::vector<uint32_t> sum_count_arrays(std::span<ByteReader>, size_t);
template std::vector<uint64_t> sum_count_arrays(std::span<ByteReader>, size_t);

}  // namespace exactsplit
