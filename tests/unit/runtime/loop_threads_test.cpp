#include "io/runtime/loop_threads.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/epoll.h>

namespace quorumfs {
namespace {

TEST(LoopThreadsTest, NoFollowerIsReservedIfItsThreadCannotBeCreated) {
  pthread_attr_t attributes;
  size_t default_stack_bytes = 0;
  ASSERT_EQ(pthread_getattr_default_np(&attributes), 0);
  pthread_attr_getstacksize(&attributes, &default_stack_bytes);
  const auto set_default_stack_size = [&](size_t stack_bytes) {
    pthread_attr_setstacksize(&attributes, stack_bytes);
    EXPECT_EQ(pthread_setattr_default_np(&attributes), 0);
  };
  const absl::Cleanup restore_default = [&] {
    set_default_stack_size(default_stack_bytes);
    pthread_attr_destroy(&attributes);
  };
  // Exceeds the address space.
  set_default_stack_size(size_t{1} << 60);

  const Descriptor poller(epoll_create1(EPOLL_CLOEXEC));
  LoopThreads threads(poller.get_number(), [] {});
  EXPECT_FALSE(threads.reserve_follower());
}

}  // namespace
}  // namespace quorumfs
