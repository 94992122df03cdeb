#include "worker/process/machine_resources.h"

#include <linux/magic.h>
#include <sched.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <thread>

#include "common/mount.h"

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

uint64_t get_machine_memory_bytes() { return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE); }

uint64_t read_available_memory_bytes() {
  std::ifstream file("/proc/meminfo");
  for (std::string word; file >> word;) {
    if (uint64_t size_kib = 0; word == "MemAvailable:" && file >> size_kib) return size_kib << 10;
  }
  return get_machine_memory_bytes();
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
  return std::min(get_machine_memory_bytes(), read_cgroup_limits().memory_bytes) / 4 * 3;
}

DiskShare measure_default_disk_share(const fs::path& directory, uint64_t block_bytes) {
  struct statfs status{};
  if (::statfs(find_existing_ancestor(fs::absolute(directory)).c_str(), &status) != 0) return {};
  const uint64_t available_bytes = status.f_bavail * status.f_frsize + block_bytes;
  uint64_t usable_bytes = available_bytes;
  if (status.f_type == TMPFS_MAGIC) {
    const uint64_t memory_bytes =
        std::min(read_available_memory_bytes() + block_bytes, read_cgroup_limits().memory_bytes);
    usable_bytes = std::min(usable_bytes, memory_bytes / 4);
  }
  return {.limit_bytes = usable_bytes / 2, .reserve_bytes = available_bytes - usable_bytes / 2};
}

}  // namespace exactsplit
