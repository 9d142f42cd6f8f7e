#include "fuse/kernel_request.h"

#include <algorithm>
#include <array>

#include "common/log.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// The kernel reports only the first signal, so a later fatal one has to be polled for.
constexpr Duration kSignalPollInterval = 50ms;
// A failure after this long is a timeout. Writes fail sooner, and have their own circuit breakers.
constexpr Duration kMinTimeoutDuration = 3s;
// The requests that were queued behind one that timed out arrive within this period.
constexpr Duration kQueueDrainPeriod = 100ms;

// Returns whether the kernel may hold an inode's lock during the request.
bool may_hold_inode_lock(uint32_t opcode) {
  return !std::ranges::count(std::array{FUSE_READ, FUSE_FLUSH, FUSE_RELEASE, FUSE_FSYNC, FUSE_GETLK,
                                        FUSE_SETLK, FUSE_SETLKW, FUSE_STATFS},
                             static_cast<fuse_opcode>(opcode));
}

// Thread wakeups dominate the latency of these requests. Disk writes dominate that of mutations.
bool should_poll(uint32_t opcode) {
  return std::ranges::count(std::array{FUSE_LOOKUP, FUSE_GETATTR, FUSE_OPEN, FUSE_READ},
                            static_cast<fuse_opcode>(opcode)) > 0;
}

}  // namespace

KernelRequest::KernelRequest(fuse_req_t raw_request)
    : context_(KernelSession::get_context(raw_request)),
      runtime_(context_.client.get_runtime()),
      raw_request_(raw_request),
      opcode_(context_.session.get_request_header().opcode),
      node_id_(context_.session.get_request_header().nodeid),
      scope_(runtime_) {
  link_.request = this;
  context_.pending_requests.push_back(link_);
  context_.request_counter.Increment();
}

KernelRequest& KernelRequest::create(fuse_req_t raw_request) {
  return *new KernelRequest(raw_request);
}

void KernelRequest::start_handler(Handler handler) {
  if (follows_timeout()) return abort_handler(EIO);
  scope_.spawn(run_handler(std::move(handler)));
  fuse_req_interrupt_func(raw_request_, handle_interrupt, this);
}

void KernelRequest::abort_handler(int errno_value) {
  scope_.cancel_all();
  if (raw_request_ != nullptr) reply_error(errno_value);
  delete this;
}

Result<void> KernelRequest::reply_success() const {
  fuse_reply_err(raw_request_, 0);
  return {};
}

void KernelRequest::reply_error(int errno_value) {
  if (opcode_ == FUSE_WRITE) {
    context_.nodes.get_node(node_id_)->truncation_filter.record_failed_write(get_caller().pid);
  }
  fuse_reply_err(raw_request_, errno_value);
}

void KernelRequest::handle_interrupt(fuse_req_t, void* request) {
  auto& self = *static_cast<KernelRequest*>(request);
  self.interrupted_.set();
  // Most requests finish sooner than this, and are then not cancelled.
  self.runtime_.schedule_at(self, self.runtime_.get_time() + kSignalPollInterval);
}

bool KernelRequest::follows_timeout() const {
  const auto found = context_.recent_timeouts.find(node_id_);
  return found != context_.recent_timeouts.end() && may_hold_inode_lock(opcode_) &&
         found->second.thread_id != get_caller().pid &&
         runtime_.get_time() - found->second.time < kQueueDrainPeriod;
}

void KernelRequest::record_failure(const Error& error, TimePoint start_time) {
  const int errno_value = get_errno(error.code);
  if (errno_value != EIO && errno_value != ETIMEDOUT && errno_value != EPROTO) return;
  const TimePoint now = runtime_.get_time();
  if (now - start_time >= kMinTimeoutDuration && may_hold_inode_lock(opcode_)) {
    absl::erase_if(context_.recent_timeouts, [now](const auto& entry) {
      return now - entry.second.time >= kQueueDrainPeriod;
    });
    context_.recent_timeouts[node_id_] = {get_caller().pid, now};
  }
  // An errno cannot carry the cause, so the log does, at a limited rate.
  if (now < context_.next_error_log_time) return;
  context_.next_error_log_time = now + 1s;
  QFS_LOG_WARNING("a request failed with {}", format_error(error));
}

Task<void> KernelRequest::run_handler(Handler handler) {
  const TimePoint start_time = runtime_.get_time();
  if (should_poll(opcode_)) context_.poller.start_polling();
  const Result<void> result = co_await handler;
  if (should_poll(opcode_)) context_.poller.start_polling();
  if (!result) {
    record_failure(result.error(), start_time);
    reply_error(get_errno(result.error().code));
  }
  raw_request_ = nullptr;
  runtime_.schedule(*this);
}

void KernelRequest::run() {
  if (raw_request_ == nullptr) {
    delete this;
  } else if (has_fatal_signal(get_caller().pid)) {
    abort_handler(EINTR);
  } else {
    runtime_.schedule_at(*this, runtime_.get_time() + kSignalPollInterval);
  }
}

}  // namespace quorumfs
