#include "worker/process/machine_resources.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "unit/temporary_directory.h"

namespace exactsplit {
namespace {

// `files` has the content of each file in sys/fs/cgroup.
CgroupLimits read_limits(const std::string& memberships, const std::map<std::string, std::string>& files) {
  const TemporaryDirectory root;
  const auto write_file = [&root](const std::string& name, const std::string& content) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    std::ofstream(root.get_path() / name) << content << '\n';
  };
  write_file("proc/self/cgroup", memberships);
  for (const auto& [name, content] : files) write_file("sys/fs/cgroup/" + name, content);
  return read_cgroup_limits(root.get_path());
}

TEST(CgroupLimitsTest, RoundsUpLowestQuotaOfVersion2Ancestors) {
  const CgroupLimits limits = read_limits("0::/pod/container", {{"cpu.max", "800000 100000"},
                                                                {"pod/cpu.max", "125000 50000"},
                                                                {"pod/memory.max", "4096"},
                                                                {"pod/container/cpu.max", "max 100000"},
                                                                {"pod/container/memory.max", "max"}});
  EXPECT_EQ(limits.cpu_count, 3);
  EXPECT_EQ(limits.memory_bytes, 4096);
}

TEST(CgroupLimitsTest, ReadsVersion1MountPointsInContainer) {
  const CgroupLimits limits =
      read_limits("4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n0::/", {{"cpu,cpuacct/cpu.cfs_quota_us", "20000"},
                                                                        {"cpu,cpuacct/cpu.cfs_period_us", "100000"},
                                                                        {"memory/memory.limit_in_bytes", "8192"}});
  EXPECT_EQ(limits.cpu_count, 1);
  EXPECT_EQ(limits.memory_bytes, 8192);
}

TEST(CgroupLimitsTest, ReportsNoLimitWithoutQuota) {
  EXPECT_EQ(read_limits("1:cpu:/", {{"cpu/cpu.cfs_quota_us", "-1"}, {"cpu/cpu.cfs_period_us", "100000"}}).cpu_count,
            UINT64_MAX);
  EXPECT_EQ(read_limits("", {}).cpu_count, UINT64_MAX);
}

}  // namespace
}  // namespace exactsplit
