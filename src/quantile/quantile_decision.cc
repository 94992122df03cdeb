#include "quantile/quantile_decision.h"

#include <algorithm>

#include "quantile/integer_encoding.h"

// Encoding: one byte with the number of trailing zero bits that all single keys share, and three packed arrays: each
// parent's number of children, their shift, and the number of units that each child skips in its parent. A unit has the
// size of the child, or for single keys, of the shared zero bits.
namespace exactsplit {

void write_subintervals(std::span<const KeyInterval> parents, std::span<const Subinterval> children,
                        ByteWriter& writer) {
  uint64_t used_bits = kZeroKey;
  for (const Subinterval& child : children) used_bits |= child.shift == 0 ? child.first_key : 0;
  const int zero_bit_count = std::countr_zero(used_bits);

  std::vector<uint64_t> child_counts(parents.size());
  std::vector<uint64_t> shifts(parents.size());
  std::vector<uint64_t> gaps;
  gaps.reserve(children.size());
  uint64_t position = 0;
  for (const Subinterval& child : children) {
    const int unit_shift = child.shift == 0 ? zero_bit_count : child.shift;
    if (child_counts[child.parent_index]++ == 0) position = parents[child.parent_index].first_key >> unit_shift;
    shifts[child.parent_index] = child.shift;
    gaps.push_back((child.first_key >> unit_shift) - position);
    position += gaps.back() + 1;
  }
  writer.write_fixed<uint8_t>(zero_bit_count);
  for (const auto* array : {&child_counts, &shifts, &gaps}) write_packed_array(*array, writer);
}

std::vector<Subinterval> read_subintervals(std::span<const KeyInterval> parents, size_t max_count, ByteReader& reader) {
  const int zero_bit_count = reader.read_fixed<uint8_t>() % 64;
  std::vector<uint64_t> child_counts(parents.size());
  std::vector<uint64_t> shifts(parents.size());
  read_packed_array(reader, child_counts);
  read_packed_array(reader, shifts);
  size_t total_count = 0;
  for (const uint64_t child_count : child_counts) total_count += std::min<uint64_t>(child_count, max_count + 1);
  if (total_count > max_count) throw_internal("cannot decode subintervals: there are more than {}", max_count);
  std::vector<uint64_t> gaps(total_count);
  read_packed_array(reader, gaps);

  std::vector<Subinterval> children(total_count);
  size_t child_index = 0;
  for (uint32_t parent_index = 0; parent_index < parents.size(); ++parent_index) {
    const auto shift = static_cast<int>(shifts[parent_index] % 64);
    const int unit_shift = shift == 0 ? zero_bit_count : shift;
    uint64_t position = parents[parent_index].first_key >> unit_shift;
    const uint64_t end_position = (parents[parent_index].last_key >> unit_shift) + 1;
    for (const size_t end = child_index + child_counts[parent_index]; child_index < end; ++child_index, ++position) {
      if (gaps[child_index] >= end_position - position) {
        throw_internal("cannot decode subinterval: gap={}, expected less than {}", gaps[child_index],
                       end_position - position);
      }
      position += gaps[child_index];
      children[child_index] = {parent_index, shift, position << unit_shift};
    }
  }
  return children;
}

}  // namespace exactsplit
