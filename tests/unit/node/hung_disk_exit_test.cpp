#include "node/hung_disk_exit.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <latch>
#include <system_error>
#include <thread>

namespace quorumfs {
namespace {

void exit_beside_socket_user() {
  const int used_socket = socket(AF_UNIX, SOCK_DGRAM, 0);
  // Releasing these takes long enough for the thread to fail.
  for (int index = 0; index < 900; ++index) socket(AF_UNIX, SOCK_DGRAM, 0);
  std::latch started(1);
  std::thread([used_socket, &started] {
    started.count_down();
    int type = 0;
    socklen_t length = sizeof type;
    while (getsockopt(used_socket, SOL_SOCKET, SO_TYPE, &type, &length) == 0) continue;
    throw std::system_error(errno, std::generic_category(), "getsockopt");
  }).detach();
  started.wait();
  exit_with_hung_disks({});
}

TEST(HungDiskExitDeathTest, ThreadThatLosesItsSocketDoesNotFailTheExit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_beside_socket_user(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace quorumfs
