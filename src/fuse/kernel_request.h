#pragma once

#include <fuse_lowlevel.h>

#include <type_traits>

#include "common/result.h"
#include "fuse/kernel_session.h"
#include "io/task_scope.h"

namespace quorumfs {

// A request of the kernel whose handler is running. It deletes itself after the reply.
//
// A signal does not interrupt a request, as on a local file system. A fatal one does: the kernel
// makes a dying process wait for the reply, so the handler is cancelled and the reply is EINTR.
// A process that waits in the kernel for an inode's lock cannot be killed either. So after a
// request on an inode has timed out, those that were queued behind it fail at once instead of one
// by one.
class KernelRequest final : private WorkItem {
 public:
  // An element of MountContext::pending_requests.
  struct Link : ListHook {
    KernelRequest* request = nullptr;
  };
  // On success a handler replies itself, after its last suspension. An error is replied for it.
  using Handler = Task<Result<void>>;

  static KernelRequest& create(fuse_req_t raw_request);
  void start_handler(Handler handler);
  // Cancels the handler, replies with `errno_value`, and deletes the request.
  void abort_handler(int errno_value);

  MountContext& get_context() const { return context_; }
  fuse_req_t get_raw_request() const { return raw_request_; }
  const fuse_ctx& get_caller() const { return *fuse_req_ctx(raw_request_); }
  // Set by any signal to the caller.
  Event& get_interrupt_event() { return interrupted_; }

  // The reply of an operation that returns nothing.
  Result<void> reply_success() const;

 private:
  explicit KernelRequest(fuse_req_t raw_request);

  void reply_error(int errno_value);
  static void handle_interrupt(fuse_req_t raw_request, void* request);
  bool follows_timeout() const;
  void record_failure(const Error& error, TimePoint start_time);
  Task<void> run_handler(Handler handler);
  void run() override;

  MountContext& context_;
  Runtime& runtime_;
  fuse_req_t raw_request_;
  const uint32_t opcode_;
  const fuse_ino_t node_id_;
  Link link_;
  Event interrupted_;
  TaskScope scope_;
};

namespace detail {
// libfuse's arguments are valid during its callback only, so a handler takes them by value.
template <typename Argument>
auto copy_argument(Argument argument) {
  if constexpr (std::is_same_v<Argument, const char*>) {
    return std::string(argument);
  } else if constexpr (std::is_pointer_v<Argument>) {
    return argument != nullptr ? *argument : std::remove_pointer_t<Argument>{};
  } else {
    return argument;
  }
}
}  // namespace detail

// A libfuse callback that runs the coroutine kHandler(KernelRequest&, arguments...).
template <auto kHandler, typename... Arguments>
void dispatch_request(fuse_req_t raw_request, Arguments... arguments) {
  KernelRequest& request = KernelRequest::create(raw_request);
  request.start_handler(kHandler(request, detail::copy_argument(arguments)...));
}

}  // namespace quorumfs
