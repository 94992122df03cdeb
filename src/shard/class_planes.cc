#include "shard/class_planes.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "input/cells/filtered_rows.h"

namespace exactsplit {
namespace {

// Class indices are below 128.
constexpr uint32_t kFilteredBitIndex = 7;
static_assert(kFilteredRowClass >> kFilteredBitIndex == 1);
constexpr uint32_t kMaxStratumPlaneCount = 8;

// Returns the number of bits that the values of the counted rows need.
uint8_t count_planes(std::span<const uint8_t> values, std::span<const uint8_t> classes) {
  uint8_t used_bits = 0;
  for (size_t row = 0; row < values.size(); ++row)
    used_bits |= values[row] & static_cast<uint8_t>(classes[row] == kFilteredRowClass ? 0 : UINT8_MAX);
  return std::bit_width(used_bits);
}

}  // namespace

Bytes encode_class_planes(std::span<const uint8_t> classes, std::span<const uint8_t> strata) {
  const uint8_t class_plane_count = count_planes(classes, classes);
  const uint8_t stratum_plane_count = count_planes(strata, classes);
  ByteWriter writer;
  writer.write_varint(classes.size());
  writer.write_fixed(class_plane_count);
  writer.write_fixed(stratum_plane_count);
  std::vector<uint64_t> filtered_rows(count_plane_words(classes.size()));
  extract_plane(classes, kFilteredBitIndex, filtered_rows);
  encode_plane(filtered_rows, {}, writer);
  std::vector<uint64_t> plane(filtered_rows.size());
  for (const auto& [values, plane_count] : {std::pair(classes, class_plane_count), {strata, stratum_plane_count}}) {
    for (uint32_t bit_index = 0; bit_index < plane_count; ++bit_index) {
      extract_plane(values, bit_index, plane);
      encode_plane(plane, filtered_rows, writer);
    }
  }
  Bytes encoded = writer.take_bytes();
  encoded.shrink_to_fit();
  return encoded;
}

ClassPlanes::ClassPlanes(ByteView encoded, size_t row_count, JobCache& cache) {
  ByteReader reader(encoded);
  const uint64_t encoded_row_count = reader.read_varint();
  const size_t class_plane_count = reader.read_fixed<uint8_t>();
  const size_t stratum_plane_count = reader.read_fixed<uint8_t>();
  if (encoded_row_count != row_count || class_plane_count > kFilteredBitIndex ||
      stratum_plane_count > kMaxStratumPlaneCount) {
    throw_internal(
        "cannot decode classes: row_count={}, class_plane_count={}, stratum_plane_count={}; expected {}, at most {} "
        "and at most {}",
        encoded_row_count, class_plane_count, stratum_plane_count, row_count, kFilteredBitIndex, kMaxStratumPlaneCount);
  }
  const size_t word_count = count_plane_words(row_count);
  buffer_ = cache.allocate_buffer((2 + class_plane_count + stratum_plane_count) * word_count * sizeof(uint64_t));
  std::span<uint64_t> words = buffer_.get_span<uint64_t>();
  std::ranges::fill(words.last(word_count), 0);
  stratum_planes_.fill(words.last(word_count).data());
  const auto read_plane = [&] {
    decode_plane(reader, words.first(word_count));
    return std::exchange(words, words.subspan(word_count)).data();
  };
  class_planes_[kFilteredBitIndex] = read_plane();
  std::generate_n(class_planes_.begin(), class_plane_count, read_plane);
  std::generate_n(stratum_planes_.begin(), stratum_plane_count, read_plane);
  if (!reader.is_at_end()) throw_internal("cannot decode classes: {} bytes follow them", reader.get_remaining().size());
}

RowPaths ClassPlanes::get_root_paths(uint32_t plane_count) const {
  return {class_planes_[kFilteredBitIndex], {stratum_planes_.begin(), stratum_planes_.begin() + plane_count}};
}

}  // namespace exactsplit
