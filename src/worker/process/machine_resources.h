#pragma once

#include <cstdint>

namespace exactsplit {

// Returns the number of CPUs in this process's affinity mask.
uint32_t get_default_thread_count();

// Returns 75% of the machine's memory or of this process's cgroup limit, whichever is lower.
uint64_t get_default_memory_limit();

}  // namespace exactsplit
