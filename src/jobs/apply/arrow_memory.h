#pragma once

#include <arrow/memory_pool.h>

namespace exactsplit {

// Returns the pool that uses malloc, which configure_heap and trim_heap control. Arrow's default pool has another
// allocator, whose freed pages stay resident outside any reservation.
inline arrow::MemoryPool* get_arrow_pool() { return arrow::system_memory_pool(); }

}  // namespace exactsplit
