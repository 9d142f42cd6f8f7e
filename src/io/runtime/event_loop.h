#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/disk/disk.h"
#include "io/network/network.h"
#include "io/runtime/runtime.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

class EventLoop;

// Calls a handler in each iteration of the loop in which a descriptor has one of the requested
// epoll events. Destroy it before the descriptor is closed.
class DescriptorWatch {
 public:
  // Receives the events that occurred.
  using Handler = std::function<void(uint32_t)>;

  DescriptorWatch(EventLoop& loop, int descriptor, uint32_t events, Handler handler);
  DescriptorWatch(const DescriptorWatch&) = delete;
  ~DescriptorWatch();

  void set_events(uint32_t events);

 private:
  friend class EventLoop;

  void update_registration(int operation);

  EventLoop& loop_;
  int descriptor_;
  Handler handler_;
  uint32_t events_;
};

// Blocking work for EventLoop::offer_blocking_call(), which calls either delegate_call(), or
// run_call() and then complete_call().
class BlockingCall {
 public:
  virtual ~BlockingCall() = default;

  // Runs while the loop continues on another thread, so it must not touch the loop's state.
  virtual void run_call() = 0;
  // These run on the loop.
  virtual void complete_call() = 0;
  // Passes the work to another thread.
  virtual void delegate_call() = 0;
};

// The real Runtime, on epoll. It must outlive everything that uses it. Only post() and stop() are
// thread-safe.
class EventLoop final : public Runtime {
 public:
  EventLoop();
  ~EventLoop() override;

  // Runs work until stop(), on the calling thread unless offer_blocking_call() is used.
  void run();
  void stop();
  // Runs `function` on the loop's thread.
  void post(std::function<void()> function);
  // Runs `call` on the loop's thread if the loop is idle after this iteration, which saves two
  // wakeups. Another thread then continues the loop when needed, and may keep it afterwards.
  void offer_blocking_call(std::shared_ptr<BlockingCall> call);

  // Exports the durations of later iterations. See LoopProfiler.
  void enable_profiling();

  // Runs the loop on the calling thread until `task` finishes.
  template <typename T>
  T run_task(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      TaskScope scope(*this);
      scope.spawn(stop_after(std::move(task)));
      run();
    } else {
      std::optional<T> result;
      run_task(detail::store_result(std::move(task), result));
      return std::move(*result);
    }
  }

  // Plain TCP, without authentication.
  Network& get_network();
  // Creates `directory` if it is absent, and locks it for the lifetime of the result.
  // Errors: kBusy if another process holds the lock.
  Result<std::unique_ptr<Disk>> open_disk(const std::string& directory);

  // Calls `handler` whenever `descriptor` is readable, until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> watch_descriptor(int descriptor,
                                                       std::function<void()> handler);
  // Calls `handler` on SIGINT or SIGTERM. At most one loop of a process may do so at a time.
  void handle_termination_signals(std::function<void()> handler);

  TimePoint get_time() const override;
  int64_t get_wall_time_ns() const override;

 private:
  friend class DescriptorWatch;
  struct State;

  void request_wakeup(TimePoint due_time) override;
  void run_as_follower();
  bool run_as_leader();
  bool release_idle_loop();
  void delegate_offered_call();
  bool poll_events(bool may_block);
  void dispatch_events();
  void arm_timer();
  void run_posted_functions();
  Task<void> stop_after(Task<void> task);

  std::unique_ptr<State> state_;
};

}  // namespace quorumfs
