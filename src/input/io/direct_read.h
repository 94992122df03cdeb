#pragma once

#include <cstdint>
#include <span>

namespace exactsplit {

// Returns whether most of the range is absent from the page cache. Always false before Linux 6.5. Thread-safe.
bool is_mostly_uncached(int descriptor, uint64_t offset, uint64_t size);

// Fills `destination` with direct I/O and returns true, if the range is large and mostly absent from the page cache.
// Otherwise, and on any error, the caller must read it. A column is read once and then cached as bins, so a copy in the
// page cache would cost more than the disk read itself (journal/local-parquet.md). If `offset` and `destination` are
// aligned to pages, the bytes are not copied. Thread-safe.
bool read_if_uncached(int descriptor, uint64_t offset, std::span<char> destination);

}  // namespace exactsplit
