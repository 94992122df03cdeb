#include "worker/process/machine_resources.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <thread>

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// No quota is "max" in version 2, and -1 in version 1.
void apply_cpu_quota(std::istream& quota_file, std::istream& period_file, CgroupLimits& limits) {
  int64_t quota = 0;
  int64_t period = 0;
  if (quota_file >> quota && period_file >> period && quota > 0 && period > 0) {
    limits.cpu_count = std::min<uint64_t>(limits.cpu_count, (quota - 1) / period + 1);
  }
}

void apply_directory_limits(const fs::path& directory, CgroupLimits& limits) {
  for (const char* file_name : {"memory.max", "memory.limit_in_bytes"}) {
    std::ifstream file(directory / file_name);
    if (uint64_t limit = 0; file >> limit) limits.memory_bytes = std::min(limits.memory_bytes, limit);
  }
  std::ifstream max_file(directory / "cpu.max");
  apply_cpu_quota(max_file, max_file, limits);
  std::ifstream quota_file(directory / "cpu.cfs_quota_us");
  std::ifstream period_file(directory / "cpu.cfs_period_us");
  apply_cpu_quota(quota_file, period_file, limits);
}

uint32_t count_usable_cpus() {
  cpu_set_t mask;
  if (sched_getaffinity(0, sizeof(mask), &mask) == 0) return CPU_COUNT(&mask);
  return std::max(1U, std::thread::hardware_concurrency());
}

}  // namespace

CgroupLimits read_cgroup_limits(const fs::path& root_directory) {
  CgroupLimits limits;
  std::ifstream memberships(root_directory / "proc/self/cgroup");
  // A line is "ID:CONTROLLERS:PATH". Version 1 mounts a hierarchy at its controllers, such as "cpu,cpuacct". Version 2
  // has none.
  for (std::string id, controllers, path; std::getline(memberships, id, ':') &&
                                          std::getline(memberships, controllers, ':') &&
                                          std::getline(memberships, path);) {
    // In a container, the mount point may be the process's own cgroup, and the other directories do not exist.
    for (fs::path cgroup = path;; cgroup = cgroup.parent_path()) {
      apply_directory_limits(root_directory / "sys/fs/cgroup" / controllers / cgroup.relative_path(), limits);
      if (!cgroup.has_relative_path()) break;
    }
  }
  return limits;
}

uint32_t get_default_thread_count() { return std::min<uint64_t>(count_usable_cpus(), read_cgroup_limits().cpu_count); }

uint64_t get_default_memory_limit() {
  const uint64_t machine_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(machine_bytes, read_cgroup_limits().memory_bytes) / 4 * 3;
}

}  // namespace exactsplit
