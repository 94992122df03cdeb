#pragma once

#include <span>
#include <vector>

#include "common/bytes.h"
#include "quantile/quantile_keys.h"

namespace exactsplit {

// The keys of a parent interval among the 2^shift that begin at `first_key`, which is a multiple of that number.
struct Subinterval {
  uint32_t parent_index = 0;
  int shift = 0;
  uint64_t first_key = 0;
  uint64_t value_count = 0;  // Not encoded.
};

// `children` are ascending and disjoint, and those of one parent have the same shift.
void write_subintervals(std::span<const KeyInterval> parents, std::span<const Subinterval> children,
                        ByteWriter& writer);

// Throws kInternal if the children are malformed, leave their parents, or are more than `max_count`.
std::vector<Subinterval> read_subintervals(std::span<const KeyInterval> parents, size_t max_count, ByteReader& reader);

}  // namespace exactsplit
