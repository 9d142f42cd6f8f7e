#include "io/runtime/event_loop.h"

#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <csignal>
#include <deque>
#include <thread>

#include "io/process/descriptor.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

Task<void> sleep_for(Runtime& runtime, Duration duration) { co_await runtime.sleep_for(duration); }

TEST(EventLoopTest, WatchThatAnotherHandlerDestroyedIsNotCalled) {
  EventLoop loop;
  const std::array descriptors{Descriptor(eventfd(1, 0)), Descriptor(eventfd(1, 0))};
  std::array<std::shared_ptr<void>, 2> watches;
  int call_count = 0;
  for (const int i : {0, 1}) {
    watches[i] = loop.watch_descriptor(descriptors[i].get_number(), [&, i] {
      ++call_count;
      watches[1 - i].reset();
      loop.stop();
    });
  }
  loop.run();
  EXPECT_EQ(call_count, 1);
}

// Keeps `count` descriptors of InputClass::kDefault ready, and counts the calls of their handlers.
struct Backlog {
  Backlog(EventLoop& loop, int count) : call_counts(count) {
    for (int& call_count : call_counts) {
      watches.push_back(loop.watch_descriptor(descriptors.emplace_back(eventfd(1, 0)).get_number(),
                                              [&call_count] { ++call_count; }));
    }
  }

  std::vector<int> call_counts;
  std::deque<Descriptor> descriptors;
  std::vector<std::shared_ptr<void>> watches;
};

TEST(EventLoopTest, EarlierDeadlineReplacesAnArmedOne) {
  EventLoop loop;
  Callback late_callback([] { ADD_FAILURE() << "late_callback ran"; });
  loop.schedule_at(late_callback, loop.get_time() + 1min);
  std::thread thread([&] {
    std::this_thread::sleep_for(10ms);
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  thread.join();
  const TimePoint start_time = loop.get_time();
  loop.run_task(sleep_for(loop, 5ms));
  EXPECT_GE(loop.get_time() - start_time, 5ms);
}

TEST(EventLoopTest, PostedFunctionsRunInOrder) {
  constexpr int kPostCount = 100'000;
  EventLoop loop;
  int ordered_count = 0;
  std::thread thread([&] {
    for (int i = 0; i < kPostCount; ++i) loop.post([&, i] { ordered_count += ordered_count == i; });
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  thread.join();
  EXPECT_EQ(ordered_count, kPostCount);
}

TEST(EventLoopTest, EachTerminationSignalCallsTheHandler) {
  EventLoop loop;
  int call_count = 0;
  loop.handle_termination_signals([&] {
    ++call_count;
    loop.stop();
  });
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::raise(signal_number);
    loop.run();
  }
  EXPECT_EQ(call_count, 2);
}

TEST(TcpNetworkTest, HostNameIsResolvedAndClosedPortIsNamed) {
  EventLoop loop;
  Network& network = loop.get_network();
  auto listener = get_value(network.listen("127.0.0.1:0", [](std::unique_ptr<Stream>) {}));
  const std::string address = listener->get_address();
  const std::string named_address = "localhost" + address.substr(address.rfind(':'));
  EXPECT_EQ(get_value(loop.run_task(network.connect(named_address)))->get_remote_address(),
            address);

  listener.reset();
  const auto refused = loop.run_task(network.connect(address));
  ASSERT_TRUE(is_error(refused, ErrorCode::kNotSent));
  EXPECT_EQ(refused.error().message, "Connection refused");
  EXPECT_TRUE(is_error(loop.run_task(network.connect("localhost")), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace quorumfs
