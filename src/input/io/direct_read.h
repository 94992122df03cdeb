#pragma once

#include <cstdint>
#include <span>

namespace exactsplit {

// Returns whether the page cache holds a few evenly spaced parts of the file. False if that is unknown. Thread-safe.
bool is_sample_cached(int descriptor, uint64_t file_size);

// Returns whether a job that has read `job_bytes` of its input should read a file of `file_size` bytes with direct I/O.
// A small input in small files is left to the page cache, which then serves the next job.
bool should_bypass_page_cache(uint64_t file_size, uint64_t job_bytes);

// Fills `destination` with direct I/O and returns true, if the range is large and mostly absent from the page cache.
// Otherwise, and on any error, the caller must read it. A column is read once and then cached as bins, so a copy in the
// page cache would cost more than the disk read itself (journal/local-parquet.md). If `offset` and `destination` are
// aligned to pages, the bytes are not copied. Thread-safe.
bool read_if_uncached(int descriptor, uint64_t offset, std::span<char> destination);

}  // namespace exactsplit
