#pragma once

#include <cstdint>
#include <span>

#include "common/bytes.h"

// A Rice code of counts, within 0.4 bits of the entropy of Poisson counts (journal/count-encoding.md).
//
// Each block of 512 counts has a center (varint) and a bit width (1 byte), followed by that many packed low bits of
// each residual (bit_packing.h). A residual is the count if the center is 0, and else the zigzag code of their
// difference. The remaining high parts of all blocks follow in unary, by planes: plane i has one bit for each part of
// at least i, which is set if it exceeds i. The few parts that outlast the planes are varints.
//
// `counts` is a multiple of 64, and at most 65,536, values. The functions are thread-safe.
namespace exactsplit {

inline constexpr uint64_t kMaxRiceCodedSum = (uint64_t{1} << 30) - 1;

// The sum of `counts` is at most kMaxRiceCodedSum.
void append_rice_code(std::span<const uint32_t> counts, Bytes& output);

// Adds the encoded counts to `counts`. Throws kInternal if they are malformed.
void add_rice_code(ByteReader& reader, std::span<uint32_t> counts);

}  // namespace exactsplit
