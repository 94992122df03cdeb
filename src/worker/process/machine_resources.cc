#include "worker/process/machine_resources.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

namespace exactsplit {
namespace {

// Returns the lowest number in `file_name` of `cgroup` and its ancestors, or UINT64_MAX.
uint64_t read_cgroup_limit(const std::filesystem::path& mount_point, std::filesystem::path cgroup,
                           const char* file_name) {
  uint64_t lowest_limit = UINT64_MAX;
  for (;; cgroup = cgroup.parent_path()) {
    std::ifstream file(mount_point / cgroup.relative_path() / file_name);
    if (uint64_t limit = 0; file >> limit) lowest_limit = std::min(lowest_limit, limit);
    if (!cgroup.has_relative_path()) return lowest_limit;
  }
}

}  // namespace

uint32_t get_default_thread_count() {
  cpu_set_t mask;
  if (sched_getaffinity(0, sizeof(mask), &mask) == 0) return CPU_COUNT(&mask);
  return std::max(1U, std::thread::hardware_concurrency());
}

uint64_t get_default_memory_limit() {
  uint64_t limit = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  std::ifstream memberships("/proc/self/cgroup");
  // A line is "ID:CONTROLLERS:PATH". Version 2 has no controllers.
  for (std::string id, controllers, cgroup; std::getline(memberships, id, ':') &&
                                            std::getline(memberships, controllers, ':') &&
                                            std::getline(memberships, cgroup);) {
    if (controllers.empty()) {
      limit = std::min(limit, read_cgroup_limit("/sys/fs/cgroup", cgroup, "memory.max"));
    } else if (controllers == "memory") {
      limit = std::min(limit, read_cgroup_limit("/sys/fs/cgroup/memory", cgroup, "memory.limit_in_bytes"));
    }
  }
  return limit / 4 * 3;
}

}  // namespace exactsplit
