#include "fuse/kernel_request.h"

#include <csignal>
#include <fstream>

#include "common/log.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// The kernel reports only the first signal, so a later fatal one has to be polled for.
constexpr Duration kSignalPollInterval = 50ms;

// The kernel marks each thread of a process that a signal terminates with a pending SIGKILL.
bool has_fatal_signal(pid_t thread_id) {
  constexpr std::string_view kField = "SigPnd:";
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(kField)) continue;
    return (std::strtoull(line.c_str() + kField.size(), nullptr, 16) >> (SIGKILL - 1) & 1) != 0;
  }
  return false;
}

// An errno cannot carry the cause of these errors, so the log does, at a limited rate.
void log_failure(MountContext& context, const Error& error) {
  const int errno_value = get_errno(error.code);
  if (errno_value != EIO && errno_value != ETIMEDOUT && errno_value != EPROTO) return;
  const TimePoint now = context.get_time();
  if (now < context.next_error_log_time) return;
  context.next_error_log_time = now + 1s;
  QFS_LOG_WARNING("a request failed with {}", format_error(error));
}

}  // namespace

KernelRequest::KernelRequest(fuse_req_t raw_request)
    : context_(KernelSession::get_context(raw_request)),
      runtime_(context_.client.get_runtime()),
      raw_request_(raw_request),
      scope_(runtime_) {
  link_.request = this;
  context_.pending_requests.push_back(link_);
  context_.request_counter.Increment();
}

KernelRequest& KernelRequest::create(fuse_req_t raw_request) {
  return *new KernelRequest(raw_request);
}

void KernelRequest::start_handler(Handler handler) {
  scope_.spawn(run_handler(std::move(handler)));
  fuse_req_interrupt_func(raw_request_, handle_interrupt, this);
}

void KernelRequest::abort_handler(int errno_value) {
  scope_.cancel_all();
  if (raw_request_ != nullptr) fuse_reply_err(raw_request_, errno_value);
  delete this;
}

Result<void> KernelRequest::reply_success() const {
  fuse_reply_err(raw_request_, 0);
  return {};
}

void KernelRequest::handle_interrupt(fuse_req_t, void* request) {
  auto& self = *static_cast<KernelRequest*>(request);
  self.interrupted_.set();
  // Most requests finish sooner than this, and are then not cancelled.
  self.runtime_.schedule_at(self, self.runtime_.get_time() + kSignalPollInterval);
}

Task<void> KernelRequest::run_handler(Handler handler) {
  const Result<void> result = co_await handler;
  if (!result) {
    log_failure(context_, result.error());
    fuse_reply_err(raw_request_, get_errno(result.error().code));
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
