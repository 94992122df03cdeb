#include "scoring/split.h"

#include <tuple>

#include "model/column.h"
#include "scoring/count_encoding.h"
#include "scoring/criteria.h"

namespace exactsplit {
namespace {

GainBounds read_gain_bounds(ByteReader& reader) { return {reader.read_fixed<double>(), reader.read_fixed<double>()}; }

Rational compute_decoded_gain(const Settings& settings, const Split& split) {
  for (const CountSpan counts : {CountSpan(split.left_counts), CountSpan(split.right_counts)}) {
    if (counts.size() != settings.get_class_count() || !is_valid_child(settings, counts)) {
      throw_internal("cannot compare splits: feature_index={}, bin={} is not a valid candidate", split.feature_index,
                     split.bin);
    }
  }
  return compute_gain(settings, split.left_counts, split.right_counts);
}

}  // namespace

bool have_same_children(const Split& first, const Split& second) {
  return first.left_counts == second.left_counts || first.left_counts == second.right_counts;
}

bool precedes_on_tie(const Split& first, const Split& second) {
  return std::tie(first.feature_index, first.bin, first.missing_goes_left) <
         std::tie(second.feature_index, second.bin, second.missing_goes_left);
}

Bytes encode_split(const Split& split) {
  ByteWriter writer;
  writer.write_fixed(split.gain_bounds.lower);
  writer.write_fixed(split.gain_bounds.upper);
  writer.write_varint(split.feature_index);
  writer.write_varint(split.bin);
  writer.write_varint(split.missing_goes_left ? 1 : 0);
  write_counts(writer, split.left_counts);
  write_counts(writer, split.right_counts);
  return writer.take_bytes();
}

Split decode_split(ByteView bytes) {
  ByteReader reader(bytes);
  Split split;
  split.gain_bounds = read_gain_bounds(reader);
  split.feature_index = read_bounded_varint(reader, "feature_index", UINT32_MAX);
  split.bin = read_bounded_varint(reader, "bin", kMaxEdgeCount);
  split.missing_goes_left = read_bounded_varint(reader, "missing_goes_left", 1) == 1;
  split.left_counts = read_counts(reader);
  split.right_counts = read_counts(reader);
  return split;
}

bool is_better_split(const Settings& settings, ByteView candidate, ByteView incumbent) {
  ByteReader candidate_reader(candidate);
  ByteReader incumbent_reader(incumbent);
  const GainBounds candidate_bounds = read_gain_bounds(candidate_reader);
  const GainBounds incumbent_bounds = read_gain_bounds(incumbent_reader);
  if (candidate_bounds.lower > incumbent_bounds.upper) return true;
  if (candidate_bounds.upper < incumbent_bounds.lower) return false;

  const Split first = decode_split(candidate);
  const Split second = decode_split(incumbent);
  if (!have_same_children(first, second)) {
    const int order = cmp(compute_decoded_gain(settings, first), compute_decoded_gain(settings, second));
    if (order != 0) return order > 0;
  }
  return precedes_on_tie(first, second);
}

}  // namespace exactsplit
