#include "io/process/resource_limits.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

namespace quorumfs {
namespace {

class ResourceLimitsTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root_); }

  void write_file(const std::string& path, const std::string& contents) {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << contents;
  }

  const std::filesystem::path root_ = fmt::format("resource-limits-test-{}", getpid());
};

TEST_F(ResourceLimitsTest, UnlimitedGroupGivesTheMachinesMemory) {
  write_file("proc/self/cgroup", "0::/node\n");
  write_file("sys/fs/cgroup/node/memory.max", "max\n");
  EXPECT_EQ(get_memory_limit_bytes(root_), sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
}

TEST_F(ResourceLimitsTest, LowestLimitOfAnyAncestorApplies) {
  write_file("proc/self/cgroup", "0::/slice/node\n");
  write_file("sys/fs/cgroup/slice/node/memory.max", "3000\n");
  write_file("sys/fs/cgroup/slice/memory.high", "2000\n");
  write_file("sys/fs/cgroup/other/memory.max", "1000\n");
  EXPECT_EQ(get_memory_limit_bytes(root_), 2000);
}

TEST_F(ResourceLimitsTest, Version1LimitAppliesWhenAContainerMountsOnlyItsOwnGroup) {
  write_file("proc/self/cgroup", "5:cpu:/\n4:memory:/containers/node\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n");
  EXPECT_EQ(get_memory_limit_bytes(root_), 5000);
}

TEST_F(ResourceLimitsTest, ProcessorQuotaLimitsTheCoreCount) {
  cpu_set_t cores;
  ASSERT_EQ(sched_getaffinity(0, sizeof cores, &cores), 0);
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/\n0::/slice/node\n");
  write_file("sys/fs/cgroup/slice/node/cpu.max", "max 100000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(get_usable_core_count(root_), CPU_COUNT(&cores));
  write_file("sys/fs/cgroup/slice/cpu.max", "150000 100000\n");
  EXPECT_EQ(get_usable_core_count(root_), std::min(2, CPU_COUNT(&cores)));
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(get_usable_core_count(root_), 1);
}

}  // namespace
}  // namespace quorumfs
