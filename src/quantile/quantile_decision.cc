#include "quantile/quantile_decision.h"

#include <algorithm>

// Encoding: one byte with the number of trailing zero bits that all single keys share, then a token for each child.
// A child's distance is from the previous child of its parent, or from the parent's first key, in units of the child's
// size (single keys: of the shared zero bits). Its depth is the number of bits that it adds to the parent's prefix, or
// 0 for a single key. The token holds the flags and min(distance, kDistanceEscape). The depth follows if it differs
// from the previous child's, and then the rest of the distance as a varint.
namespace exactsplit {
namespace {

constexpr uint8_t kLastChildFlag = 0x80;
constexpr uint8_t kNewDepthFlag = 0x40;
constexpr uint64_t kDistanceEscape = 0x3F;

int count_shared_zero_bits(std::span<const KeyInterval> children) {
  uint64_t used_bits = kZeroKey;
  for (const KeyInterval& child : children) used_bits |= child.bit_count == 0 ? child.first_key : 0;
  return std::countr_zero(used_bits);
}

}  // namespace

Bytes encode_subintervals(std::span<const KeyInterval> parents, std::span<const KeyInterval> children) {
  ByteWriter writer;
  const int zero_bit_count = count_shared_zero_bits(children);
  writer.write_fixed<uint8_t>(zero_bit_count);
  int previous_depth = 0;
  for (const KeyInterval& parent : parents) {
    uint64_t previous_key = parent.first_key;
    for (bool is_last = false; !is_last; children = children.subspan(1)) {
      const KeyInterval& child = children[0];
      is_last = children.size() == 1 || children[1].first_key > parent.get_last_key();
      const int depth = child.bit_count == 0 ? 0 : parent.bit_count - child.bit_count;
      const uint64_t distance = (child.first_key - previous_key) >> (depth == 0 ? zero_bit_count : child.bit_count);
      writer.write_fixed<uint8_t>((is_last ? kLastChildFlag : 0) | (depth != previous_depth ? kNewDepthFlag : 0) |
                                  std::min(distance, kDistanceEscape));
      if (depth != previous_depth) writer.write_fixed<uint8_t>(depth);
      if (distance >= kDistanceEscape) writer.write_varint(distance - kDistanceEscape);
      previous_depth = depth;
      previous_key = child.first_key;
    }
  }
  return writer.take_bytes();
}

std::vector<KeyInterval> decode_subintervals(std::span<const KeyInterval> parents, ByteView encoded) {
  ByteReader reader(encoded);
  const int zero_bit_count = reader.read_fixed<uint8_t>();
  std::vector<KeyInterval> children;
  children.reserve(parents.size());
  int depth = 0;
  for (const KeyInterval& parent : parents) {
    uint64_t key = parent.first_key;
    for (uint8_t token = 0; (token & kLastChildFlag) == 0;) {
      token = reader.read_fixed<uint8_t>();
      if ((token & kNewDepthFlag) != 0) depth = reader.read_fixed<uint8_t>();
      uint64_t distance = token & kDistanceEscape;
      if (distance == kDistanceEscape) distance += reader.read_varint();
      const int bit_count = depth == 0 ? 0 : parent.bit_count - depth;
      const int unit_shift = depth == 0 ? zero_bit_count : bit_count;
      if (unit_shift < 0 || unit_shift > 63 || distance > (parent.get_last_key() - key) >> unit_shift) {
        throw_internal("cannot decode subinterval: distance={} with unit_shift={} exceeds the parent's bit_count={}",
                       distance, unit_shift, parent.bit_count);
      }
      key += distance << unit_shift;
      if (std::countr_zero(key) < bit_count || (!children.empty() && key <= children.back().get_last_key())) {
        throw_internal("cannot decode subinterval: first_key={} is unaligned or overlaps the previous subinterval",
                       key);
      }
      children.push_back({key, bit_count});
    }
  }
  if (!reader.is_at_end())
    throw_internal("cannot decode subintervals: {} trailing bytes", reader.get_remaining().size());
  return children;
}

}  // namespace exactsplit
