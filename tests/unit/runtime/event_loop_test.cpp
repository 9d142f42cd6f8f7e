#include "io/event_loop.h"

#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <csignal>
#include <deque>
#include <thread>

#include "io/descriptor.h"
#include "io/poller.h"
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

TEST(EventLoopTest, EveryClassHasAShareOfEachIterationDuringABacklog) {
  constexpr int kIterationCount = 100;
  for (const InputClass input_class :
       {InputClass::kConnectionSetup, InputClass::kControl, InputClass::kCompletion}) {
    EventLoop loop(/*backlog_event_count=*/8);
    const Backlog backlog(loop, 200);
    const Descriptor descriptor(eventfd(1, 0));
    int call_count = 0;
    DescriptorWatch watch(loop, descriptor.get_number(), EPOLLIN, [&](uint32_t) { ++call_count; });
    watch.set_input_class(input_class);
    for (int i = 0; i < kIterationCount; ++i) loop.run_task(sleep_for(loop, 0s));
    const auto [min_count, max_count] = std::ranges::minmax(backlog.call_counts);
    EXPECT_GE(call_count, kIterationCount);
    EXPECT_GT(min_count, 0);
    EXPECT_LT(max_count, call_count / 10);
  }
}

TEST(PollerTest, LongIterationsReduceTheSharesOfNewWork) {
  Poller poller(/*backlog_event_count=*/8, /*max_iteration_duration=*/200ms);
  std::deque<Descriptor> descriptors;
  for (const InputClass input_class : {InputClass::kDefault, InputClass::kConnectionSetup,
                                       InputClass::kControl, InputClass::kCompletion}) {
    for (int i = 0; i < 200; ++i) {
      poller.update_registration(EPOLL_CTL_ADD,
                                 descriptors.emplace_back(eventfd(1, 0)).get_number(),
                                 {.events = EPOLLIN}, input_class);
    }
  }
  const auto poll_repeatedly = [&](int count, Duration interval) {
    for (int i = 0; i < count; ++i) {
      poller.poll_events(/*may_block=*/false);
      std::this_thread::sleep_for(interval);
    }
    return poller.poll_events(/*may_block=*/false).size();
  };
  EXPECT_EQ(poll_repeatedly(4, 210ms), 1 + 1 + 128 + 64);
  EXPECT_TRUE(poller.admits_deferred_slice(0));
  EXPECT_FALSE(poller.admits_deferred_slice(1));
  EXPECT_EQ(poll_repeatedly(1000, 0s), 8 + 8 + 128 + 64);

  // A new backlog starts at the full scale.
  ASSERT_EQ(poll_repeatedly(1, 1700ms), 8 + 1 + 128 + 64);
  for (const Descriptor& descriptor : descriptors) {
    eventfd_t value = 0;
    eventfd_read(descriptor.get_number(), &value);
  }
  ASSERT_EQ(poll_repeatedly(0, 0s), 0);
  for (const Descriptor& descriptor : descriptors) eventfd_write(descriptor.get_number(), 1);
  EXPECT_EQ(poll_repeatedly(0, 0s), 64 + 8 + 128 + 64);
}

// Defers `item_count` items that each take `item_duration`. Returns how many ran in each iteration.
std::vector<int> run_deferred_items(EventLoop& loop, int item_count, Duration item_duration) {
  std::vector<int> item_counts;
  const Descriptor descriptor(eventfd(1, 0));
  const auto watch =
      loop.watch_descriptor(descriptor.get_number(), [&] { item_counts.push_back(0); });
  std::deque<Callback> items;
  int next_index = 0;
  for (int index = 0; index < item_count; ++index) {
    loop.schedule_deferred(items.emplace_back([&, index] {
      EXPECT_EQ(next_index++, index);
      EXPECT_TRUE(loop.has_backlog());
      ++item_counts.back();
      std::this_thread::sleep_for(item_duration);
      if (next_index == item_count) loop.stop();
    }));
  }
  loop.run();
  return item_counts;
}

TEST(EventLoopTest, DeferredItemsRunInOrderAndInLimitedNumbers) {
  EventLoop loop;
  EXPECT_EQ(run_deferred_items(loop, 100, 0s), std::vector({48, 48, 4}));
  loop.run_task(sleep_for(loop, 0s));
  EXPECT_FALSE(loop.has_backlog());
}

TEST(EventLoopTest, SlowDeferredItemsEndTheFirstIterationOfABacklog) {
  EventLoop loop(/*backlog_event_count=*/8, /*max_iteration_duration=*/40ms);
  EXPECT_EQ(run_deferred_items(loop, 18, 5ms), std::vector({6, 6, 6}));
}

// At the smallest scale, a single event fills an iteration.
TEST(PollerTest, BacklogAtTheSmallestScaleEndsWhenNoDescriptorIsReady) {
  Poller poller(/*backlog_event_count=*/8, /*max_iteration_duration=*/10ms);
  std::deque<Descriptor> descriptors;
  for (int i = 0; i < 100; ++i) {
    poller.update_registration(EPOLL_CTL_ADD, descriptors.emplace_back(eventfd(1, 0)).get_number(),
                               {.events = EPOLLIN}, InputClass::kDefault);
  }
  for (int i = 0; i < 4; ++i) {
    poller.poll_events(/*may_block=*/false);
    std::this_thread::sleep_for(20ms);
  }
  ASSERT_EQ(poller.poll_events(/*may_block=*/false).size(), 1);
  descriptors.clear();

  const Descriptor timer(timerfd_create(CLOCK_MONOTONIC, 0));
  poller.update_registration(EPOLL_CTL_ADD, timer.get_number(), {.events = EPOLLIN | EPOLLET},
                             InputClass::kDefault);
  const itimerspec setting{.it_value = {.tv_sec = 0, .tv_nsec = 500'000'000}};
  for (int i = 0; i < 5; ++i) {
    ASSERT_EQ(timerfd_settime(timer.get_number(), 0, &setting, nullptr), 0);
    while (poller.poll_events(/*may_block=*/true).empty()) continue;
  }
  EXPECT_FALSE(poller.is_saturated(BootClock::now()));
}

TEST(EventLoopTest, OnlyALastingBacklogCountsAsSaturation) {
  EventLoop loop(/*backlog_event_count=*/8);
  for (const int descriptor_count : {32, 200}) {
    const Backlog backlog(loop, descriptor_count);
    for (int i = 0; i < 3; ++i) loop.run_task(sleep_for(loop, 50ms));
    EXPECT_EQ(loop.is_saturated(), descriptor_count == 200);
  }
  loop.run_task(sleep_for(loop, 2s));
  EXPECT_FALSE(loop.is_saturated());
}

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
