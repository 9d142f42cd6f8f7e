#include "io/process/memory_limit.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

namespace quorumfs {
namespace {

class MemoryLimitTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root_); }

  void write_file(const std::string& path, const std::string& contents) {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << contents;
  }

  const std::filesystem::path root_ = fmt::format("memory-limit-test-{}", getpid());
};

TEST_F(MemoryLimitTest, UnlimitedGroupGivesTheMachinesMemory) {
  write_file("proc/self/cgroup", "0::/node\n");
  write_file("sys/fs/cgroup/node/memory.max", "max\n");
  EXPECT_EQ(get_memory_limit_bytes(root_), sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
}

TEST_F(MemoryLimitTest, LowestLimitOfAnyAncestorApplies) {
  write_file("proc/self/cgroup", "0::/slice/node\n");
  write_file("sys/fs/cgroup/slice/node/memory.max", "3000\n");
  write_file("sys/fs/cgroup/slice/memory.high", "2000\n");
  write_file("sys/fs/cgroup/other/memory.max", "1000\n");
  EXPECT_EQ(get_memory_limit_bytes(root_), 2000);
}

TEST_F(MemoryLimitTest, Version1LimitAppliesWhenAContainerMountsOnlyItsOwnGroup) {
  write_file("proc/self/cgroup", "5:cpu:/\n4:memory:/containers/node\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n");
  EXPECT_EQ(get_memory_limit_bytes(root_), 5000);
}

}  // namespace
}  // namespace quorumfs
