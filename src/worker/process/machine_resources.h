#pragma once

#include <cstdint>
#include <filesystem>

namespace exactsplit {

// The lowest limits of a process's cgroups and their ancestors. UINT64_MAX means no limit.
struct CgroupLimits {
  uint64_t cpu_count = UINT64_MAX;  // The CPU quota, rounded up.
  uint64_t memory_bytes = UINT64_MAX;
};

// Reads this process's limits, in cgroup version 1 or 2, from proc/ and sys/fs/cgroup/ in `root_directory`.
CgroupLimits read_cgroup_limits(const std::filesystem::path& root_directory = "/");

// Returns the number of CPUs in this process's affinity mask or in its cgroup's quota, whichever is lower.
uint32_t get_default_thread_count();

// Returns 75% of the machine's memory or of this process's cgroup limit, whichever is lower.
uint64_t get_default_memory_limit();

struct DiskShare {
  uint64_t limit_bytes = 0;
  uint64_t reserve_bytes = 0;  // What the workers leave available, so that they stay within limit_bytes together.
};

// Returns half of the space that is available in `directory`, which need not exist yet. On tmpfs, that space is at most
// a quarter of the available memory or of the cgroup's limit, which the default memory limit leaves. The `block_bytes`
// of earlier processes count as available, so that a restart does not lower the limit.
DiskShare measure_default_disk_share(const std::filesystem::path& directory, uint64_t block_bytes);

}  // namespace exactsplit
