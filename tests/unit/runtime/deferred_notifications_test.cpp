#include "io/runtime/deferred_notifications.h"

#include <gtest/gtest.h>

#include <thread>

#include "simulation/simulator.h"

namespace quorumfs {
namespace {

Task<void> wait_for_notification(WaitQueue& queue) { co_await queue.wait(); }

TEST(DeferredNotificationsTest, NotificationOnAnotherThreadTakesEffectAtDelivery) {
  Simulator simulator(1);
  WaitQueue first_queue;
  WaitQueue second_queue;
  TaskScope waiters(simulator.get_host("host"));
  waiters.spawn(wait_for_notification(first_queue));
  waiters.spawn(wait_for_notification(second_queue));
  simulator.run_for(1ms);
  DeferredNotifications notifications;
  std::thread([&] {
    notifications.run_function([&] {
      first_queue.notify_all();
      second_queue.notify_one();
    });
  }).join();
  simulator.run_for(1ms);
  EXPECT_EQ(waiters.get_task_count(), 2);
  notifications.deliver_notifications();
  simulator.run_for(1ms);
  EXPECT_EQ(waiters.get_task_count(), 0);
}

}  // namespace
}  // namespace quorumfs
