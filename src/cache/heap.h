#pragma once

#include <cstdint>

// Bounds the freed memory that malloc keeps resident, which no budget counts. Thread-safe.
namespace exactsplit {

// Scales the free memory that each malloc arena keeps, and the number of arenas, to a low `memory_limit`. With a
// high one, arenas grow in larger steps. Call it before starting threads.
void configure_heap(uint64_t memory_limit);

// Returns free heap pages to the kernel if `freed_bytes` is a large part of `cache_bytes`. Otherwise they stay, because
// reusing them saves page faults.
void trim_heap(uint64_t freed_bytes, uint64_t cache_bytes);

// Returns 0 if /proc is unreadable.
uint64_t measure_resident_bytes();

// Returns the resident bytes above which trim_heap_near_limit trims.
uint64_t compute_trim_threshold(uint64_t memory_limit);

// Returns free heap pages to the kernel if the resident memory is near `memory_limit`. Small cache entries and jobs
// free their memory in pieces that trim_heap does not notice, while the cache maps new pages for that capacity.
void trim_heap_near_limit(uint64_t memory_limit);

}  // namespace exactsplit
