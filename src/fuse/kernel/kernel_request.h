#pragma once

#include <fuse_lowlevel.h>

#include <type_traits>

#include "client/overload_retry.h"
#include "common/result.h"
#include "fuse/caller/caller_locks.h"
#include "fuse/kernel/failure_log.h"
#include "fuse/kernel/kernel_session.h"
#include "fuse/nodes/node_table.h"
#include "fuse/writes/blocked_writes.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// A request of the kernel whose handler is running. It deletes itself after the reply.
//
// A signal does not interrupt a request, as on a local file system. A fatal one does: the kernel
// makes a dying process wait for the reply, so the handler is cancelled and the reply is EINTR.
// A process that waits in the kernel for an inode's lock cannot be killed either. So after a
// request on an inode has timed out, those that were queued behind it fail at once instead of one
// by one. Page writes and releases belong to no caller, so their handlers always finish.
//
// With -o hard, a handler that fails with a definite refusal runs again. So only the last of its
// mutations may be one that cannot be repeated.
class KernelRequest final : private WorkItem {
 public:
  // An element of RequestState::pending.
  struct Link : ListHook {
    KernelRequest* request = nullptr;
  };
  // On success a handler replies itself, after its last suspension. An error is replied for it.
  using Handler = Task<Result<void>>;

  static KernelRequest& create(fuse_req_t raw_request);
  void start_handler(Handler handler);
  // Cancels the handler, replies with `error`, and deletes the request.
  void abort_handler(const Error& error);
  // Runs the coroutine kHandler(*this, arguments...), with -o hard as often as necessary.
  template <auto kHandler, typename... Arguments>
  Handler run_attempts(Arguments... arguments) {
    return retry_operation(
        runtime_,
        [this, ... arguments = std::move(arguments)] {
          Handler attempt = add_lock_verification(*this, opcode_, kHandler(*this, arguments...));
          return needs_gateway_check_ ? run_after_gateway_check(std::move(attempt))
                                      : std::move(attempt);
        },
        [this](const Error& error) { return should_retry(error); });
  }

  MountContext& get_context() const { return context_; }
  TimePoint get_start_time() const { return start_time_; }
  fuse_req_t get_raw_request() const { return raw_request_; }
  const fuse_ctx& get_caller() const { return caller_; }
  // Makes a failure of this request a failed write of `origin` in the log.
  void set_write_origin(const RequestOrigin& origin) { write_origin_ = origin; }
  RequestOrigin get_origin() const;
  // For a fallocate or copy, before its mutation.
  void set_end_offset(uint64_t end_offset) { end_offset_ = end_offset; }
  // Returns whether this is an unanswered setattr on the inode, or such a fallocate or copy whose
  // range reaches `min_end_offset`.
  bool may_resize_file(InodeId inode_id, uint64_t min_end_offset) const {
    const bool has_range = opcode_ == FUSE_FALLOCATE || opcode_ == FUSE_COPY_FILE_RANGE;
    return raw_request_ != nullptr &&
           (opcode_ == FUSE_SETATTR || (has_range && end_offset_ >= min_end_offset)) &&
           get_origin().inode_id == inode_id;
  }
  bool is_getattr_of(fuse_ino_t node_id) const {
    return raw_request_ != nullptr && opcode_ == FUSE_GETATTR && node_id_ == node_id;
  }
  // Set by any signal to the caller.
  Event& get_interrupt_event() { return interrupted_; }
  void set_waiting_for_lock(bool is_waiting) { is_waiting_for_lock_ = is_waiting; }
  // Returns whether another process can handle get_lock_message() in place of this handler.
  bool is_transferable() const { return is_waiting_for_lock_ && !interrupted_.is_set(); }
  const std::string& get_lock_message() const { return lock_message_; }

  // The reply of an operation that returns nothing.
  Result<void> reply_success() const;
  // Call it directly before any reply to a READ. The reply to an asynchronous read locks the pages
  // of its buffer, and the holder of a mapped page's lock can be waiting for a page write.
  void prepare_read_reply() const;
  // Replies ENOTCONN, because this process has no path through which it could update the kernel.
  Result<void> reply_unreachable_mount() const;

 private:
  explicit KernelRequest(fuse_req_t raw_request);

  void start_interruptible_handler(Handler handler);
  Task<void> cancel_for_blocked_write(std::shared_ptr<MountNode> node, KernelLock lock);
  Handler run_after_gateway_check(Handler attempt);
  bool should_retry(const Error& error);
  void reply_error(const Error& error);
  void release_caller(const Error& error);
  static void handle_interrupt(fuse_req_t raw_request, void* request);
  // Returns true if it has replied with an error.
  bool refuse_unauthorized_change();
  bool follows_timeout() const;
  void record_timeout();
  void open_breaker(fuse_ino_t node_id, std::optional<EntryKey> entry);
  Handler run_if_directory_is_available(Handler handler);
  Task<void> run_handler(Handler handler);
  void run() override;

  MountContext& context_;
  Runtime& runtime_;
  // Null after the reply.
  fuse_req_t raw_request_;
  const fuse_ctx caller_;
  const TimePoint start_time_;
  const uint32_t opcode_;
  fuse_ino_t node_id_;
  const bool belongs_to_caller_;
  const bool needs_write_access_;
  const bool needs_gateway_check_;
  // Of a lookup or getxattr.
  std::string name_;
  // Of a lookup.
  std::optional<EntryKey> entry_;
  std::optional<RequestOrigin> write_origin_;
  uint64_t end_offset_ = 0;
  bool is_repeated_ = false;
  bool is_blocking_write_ = false;
  // The bytes of a FUSE_SETLKW.
  std::string lock_message_;
  bool is_waiting_for_lock_ = false;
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
  request.start_handler(request.run_attempts<kHandler>(detail::copy_argument(arguments)...));
}

}  // namespace quorumfs
