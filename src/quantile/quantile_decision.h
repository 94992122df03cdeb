#pragma once

#include <span>
#include <vector>

#include "common/bytes.h"
#include "quantile/quantile_keys.h"

namespace exactsplit {

// Encodes `children` in about one byte each. Both lists are ascending and disjoint. Each child is a proper subset of a
// parent, and each parent has at least one child.
Bytes encode_subintervals(std::span<const KeyInterval> parents, std::span<const KeyInterval> children);

// Returns the children. Throws kInternal if `encoded` is malformed.
std::vector<KeyInterval> decode_subintervals(std::span<const KeyInterval> parents, ByteView encoded);

}  // namespace exactsplit
