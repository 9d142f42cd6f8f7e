#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/disk.h"
#include "io/network.h"
#include "io/runtime.h"
#include "io/task_scope.h"

namespace boost::asio {
class io_context;
}

namespace quorumfs {

// The real Runtime. It must outlive everything that uses it. Only post() and stop() are
// thread-safe.
class EventLoop final : public Runtime {
 public:
  EventLoop();
  ~EventLoop() override;

  // Runs work on the calling thread until stop().
  void run();
  void stop();
  // Runs `function` on the loop's thread.
  void post(std::function<void()> function);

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
  // Calls `handler` on SIGINT or SIGTERM.
  void handle_termination_signals(std::function<void()> handler);

  TimePoint get_time() const override;
  int64_t get_wall_time_ns() const override;
  boost::asio::io_context& get_io_context();

 private:
  struct State;

  void request_wakeup(TimePoint due_time) override;
  Task<void> stop_after(Task<void> task);

  std::unique_ptr<State> state_;
};

}  // namespace quorumfs
