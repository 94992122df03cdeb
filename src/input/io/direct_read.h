#pragma once

#include <cstdint>
#include <span>

namespace exactsplit {

// Returns whether the page cache holds a few evenly spaced parts of the file. False if that is unknown. Thread-safe.
bool is_sample_cached(int descriptor, uint64_t file_size);

// Fills `destination` with direct I/O and returns true, if the range is large and mostly absent from the page cache.
// Otherwise, and on any error, the caller must read it. A column is read once and then cached as bins, so a copy in the
// page cache would cost more than the disk read itself (journal/local-parquet.md). If `offset` and `destination` are
// aligned to pages, the bytes are not copied. Thread-safe.
bool read_if_uncached(int descriptor, uint64_t offset, std::span<char> destination);

}  // namespace exactsplit
