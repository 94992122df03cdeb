#pragma once

#include <cstdint>
#include <string_view>

#include "common/bytes.h"
#include "model/sums.h"
#include "scoring/class_counts.h"

// The parts that the encodings of splits and cutoff results share. Readers throw kInternal for malformed bytes.
namespace exactsplit {

inline uint64_t read_bounded_varint(ByteReader& reader, std::string_view name, uint64_t maximum) {
  const uint64_t value = reader.read_varint();
  if (value > maximum) throw_internal("cannot decode search result: {}={}, expected at most {}", name, value, maximum);
  return value;
}

inline void write_counts(ByteWriter& writer, CountSpan counts) {
  writer.write_varint(count_treatments(counts));
  for (const uint64_t count : counts) writer.write_varint(count);
}

inline ClassCounts read_counts(ByteReader& reader) {
  ClassCounts counts(count_classes(read_bounded_varint(reader, "treatment_count", kMaxTreatmentCount)));
  for (uint64_t& count : counts) count = read_bounded_varint(reader, "count", uint64_t{1} << 53);
  return counts;
}

inline void write_sums(ByteWriter& writer, SumSpan sums) {
  writer.write_varint(sums.empty() ? 0 : 1);
  for (const TreatmentSums& treatment_sums : sums) {
    for (const auto member : kSumMembers) {
      writer.write_varint(static_cast<uint64_t>(treatment_sums.*member));
      writer.write_varint(static_cast<uint64_t>(treatment_sums.*member >> 64));
    }
  }
}

// The sums, if there are any, have the treatments of `counts`.
inline SumVector read_sums(ByteReader& reader, CountSpan counts) {
  SumVector sums(read_bounded_varint(reader, "has_sums", 1) * count_treatments(counts));
  for (TreatmentSums& treatment_sums : sums) {
    for (const auto member : kSumMembers) {
      const uint64_t low = reader.read_varint();
      treatment_sums.*member = Int128{reader.read_varint()} << 64 | low;
    }
  }
  return sums;
}

}  // namespace exactsplit
