// The packaged xxHash library uses only SSE2. This file is compiled with -mavx2, and must include no C++ library
// header, whose inline functions would then need AVX2 in the whole program.
#define XXH_INLINE_ALL
// Blocks from a disk are in no CPU cache, and the default of 320 bytes does not cover the memory's latency.
#define XXH_PREFETCH_DIST 4096
#include <xxhash.h>

namespace exactsplit {

uint64_t compute_checksum_avx2(const char* data, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

}  // namespace exactsplit
