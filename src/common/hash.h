#pragma once

#include <cstdint>
#include <string>

#include "common/bytes.h"

namespace exactsplit {

// Returns `bytes` in lower-case hexadecimal.
std::string encode_hex(ByteView bytes);

// Returns the SHA-256 of `bytes` in lower-case hexadecimal.
std::string compute_sha256(ByteView bytes);

// Returns the XXH3 checksum of `bytes`. It detects corruption, not tampering.
uint64_t compute_checksum(ByteView bytes, uint64_t seed = 0);

// Returns `size` cryptographically secure random bytes.
Bytes generate_random_bytes(size_t size);

// The SplitMix64 finalizer: a bijection in which each input bit affects every output bit.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9ULL;
  value = (value ^ (value >> 27)) * 0x94D049BB133111EBULL;
  return value ^ (value >> 31);
}

}  // namespace exactsplit
