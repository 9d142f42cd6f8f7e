#include "node/directory_check.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "support/result_assertions.h"

namespace quorumfs {
namespace {

namespace fs = std::filesystem;

TEST(DirectoryCheckTest, ExistingDirectoryOfAnUnmountedFstabEntryIsRefused) {
  const fs::path root =
      fs::canonical(testing::TempDir()) / fmt::format("directory-check-{}", getpid());
  fs::create_directories(root / "disk1/data");
  fs::create_directories(root / "disk10");
  std::ofstream(root / "fstab") << "/dev/sda / ext4 defaults 0 1\n/dev/sdb none swap sw 0 0\n"
                                << "/dev/sdc " << (root / "disk1").native() << " xfs nofail 0 2\n"
                                << "/dev/sdd " << (root / "link/disk2").native()
                                << " xfs nofail 0 2\n";
  fs::create_directories(root / "disk2");
  fs::create_directory_symlink(root, root / "link");
  const auto check_directory = [&](const char* name) {
    return check_disk_is_mounted(root / name, {root / name}, root / "fstab");
  };
  EXPECT_TRUE(is_error(check_directory("disk1"), ErrorCode::kNotFound));
  EXPECT_TRUE(is_error(check_directory("disk1/data"), ErrorCode::kNotFound));
  EXPECT_TRUE(is_error(check_directory("disk2"), ErrorCode::kNotFound));
  EXPECT_TRUE(is_ok(check_directory("disk10")));
  fs::remove_all(root);
}

}  // namespace
}  // namespace quorumfs
