#pragma once

#include "scoring/count_encoding.h"

namespace exactsplit {

inline void write_totals(ByteWriter& writer, const Totals& totals) {
  write_counts(writer, totals.counts);
  write_sums(writer, totals.sums);
}

inline Totals read_totals(ByteReader& reader) {
  Totals totals{.counts = read_counts(reader)};
  totals.sums = read_sums(reader, totals.counts);
  return totals;
}

}  // namespace exactsplit
