#pragma once

#include <sys/types.h>

#include <future>
#include <memory>
#include <optional>
#include <thread>

#include "client/client.h"
#include "common/allocation_failure.h"
#include "common/mutex.h"
#include "config/client_config.h"
#include "io/runtime/event_loop.h"
#include "quorumfs/file_system.h"

namespace quorumfs::api::detail {

// Throws the exception of the public interface that corresponds to `error`.
[[noreturn]] void throw_error(const quorumfs::Error& error);

template <typename T>
T get_value_or_throw(Result<T> result) {
  if (!result) throw_error(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

FileStatus make_file_status(const FileAttributes& attributes);
// Has the effective user and group of the process.
InodeTemplate make_inode_template(uint32_t permissions);

// A Client on a thread of its own.
class Session {
 public:
  // Throws if no node answers.
  static std::shared_ptr<Session> connect(const ClientConfig& config);
  ~Session();
  const ClientConfig& get_config() const { return config_; }
  // Ends all threads and connections. Calls in progress and later ones throw.
  void stop_client();
  // Returns whether a failed allocation has ended a thread of the library during this session.
  // Calls then throw, and the session must not be destroyed.
  bool has_failed() const { return get_failed_thread_count() != initial_failed_thread_count_; }

  // Runs the Task<Result<T>> `operation(client)` on the client's thread, and blocks until it ends.
  // Returns its value or throws its error. Thread-safe.
  template <typename Operation>
  auto run_operation(Operation operation) {
    using OperationResult = decltype(operation(*client_).await_resume());
    check_process();
    std::promise<OperationResult> promise;
    std::future<OperationResult> future = promise.get_future();
    post_to_loop([this, &operation, &promise] {
      scope_->spawn(fulfill_promise(operation(*client_), std::move(promise)));
    });
    while (future.wait_for(kFailurePollInterval) != std::future_status::ready) stop_if_failed();
    try {
      return get_value_or_throw(future.get());
    } catch (const std::future_error&) {
      stop_if_failed();
      throw_error({ErrorCode::kOutcomeUnknown, "the process began to exit during the call"});
    }
  }

 private:
  static constexpr Duration kFailurePollInterval = 100ms;

  explicit Session(const ClientConfig& config);

  template <typename T>
  static Task<void> fulfill_promise(Task<T> task, std::promise<T> promise) {
    promise.set_value(co_await task);
  }
  void check_process() const;
  void stop_if_failed();
  void post_to_loop(std::function<void()> function);

  const ClientConfig config_;
  const pid_t process_id_;
  const uint64_t initial_failed_thread_count_ = get_failed_thread_count();
  EventLoop loop_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Client> client_;
  std::optional<TaskScope> scope_{std::in_place, loop_};
  std::thread thread_;
  std::once_flag stop_flag_;
  Mutex mutex_;
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace quorumfs::api::detail
