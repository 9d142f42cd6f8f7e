#include "fuse/takeover/drain.h"

#include <algorithm>

#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// The successor releases a recalled lease at once, so the kernel's use of it must have ended.
constexpr Duration kKernelCacheLifetime = 100ms;
constexpr Duration kPollInterval = 1ms;
// A handler can need a kernel lock that the caller of a deferred request holds. So the service
// resumes after a limit, which doubles with each attempt.
constexpr Duration kMinDeferralLimit = 50ms;
constexpr Duration kMaxDeferralLimit = 800ms;

// The kernel holds the locks of the request's pages until the reply.
bool is_page_request(const fuse_in_header& header) {
  if (header.opcode == FUSE_READ)
    return reinterpret_cast<const fuse_read_in*>(&header + 1)->lock_owner == 0;
  return header.opcode == FUSE_WRITE &&
         (reinterpret_cast<const fuse_write_in*>(&header + 1)->write_flags & FUSE_WRITE_CACHE) != 0;
}

bool may_wait_for_pages(MountContext& context) {
  return !context.page_invalidator.is_idle() || context.caller_inspector.is_accessing_memory() ||
         context.session.get_reply_writer().may_be_blocked();
}

bool has_unfinished_operation(const MountContext& context) {
  const auto is_running = [](const KernelRequest::Link& link) {
    return !link.request->is_transferable();
  };
  return std::ranges::any_of(context.requests.pending, is_running) ||
         !context.client.is_quiescent();
}

Task<void> flush_buffer(std::shared_ptr<WriteBuffer> buffer) { co_await buffer->wait_for_writes(); }

}  // namespace

Drain::Drain(MountContext& context)
    : context_(context), runtime_(context.client.get_runtime()), flushes_(runtime_) {
  context_.lifecycle.is_handing_over = true;
}

Drain::~Drain() {
  context_.lifecycle.is_handing_over = false;
  resume_service();
}

Task<bool> Drain::wait_until_quiescent(Deadline deadline) {
  co_await runtime_.sleep_for(kKernelCacheLifetime);
  for (Duration limit = kMinDeferralLimit; runtime_.get_time() < deadline;
       limit = std::min(2 * limit, kMaxDeferralLimit)) {
    if (co_await defer_until_quiescent(runtime_.get_time() + limit)) co_return true;
    resume_service();
    co_await runtime_.sleep_for(limit);
  }
  co_return false;
}

Task<bool> Drain::defer_until_quiescent(Deadline deadline) {
  context_.session.set_deferring(true);
  while (runtime_.get_time() < deadline) {
    co_await runtime_.sleep_for(kPollInterval);
    const bool is_flushing = flush_buffers();
    context_.lifecycle.is_awaiting_own_calls = !is_flushing && !has_unfinished_operation(context_);
    if (context_.lifecycle.is_awaiting_own_calls && !may_wait_for_pages(context_) &&
        context_.attribute_refresher.is_idle() && context_.directory_relocator.is_idle() &&
        context_.syncfs_errors.is_idle() && context_.session.get_reply_writer().is_idle()) {
      co_return true;
    }
    dispatch_blocking_requests();
  }
  co_return false;
}

bool Drain::flush_buffers() {
  if (flushes_.get_task_count() > 0) return true;
  for (const auto& [open_handle, file] : context_.open_files) {
    const std::shared_ptr<WriteBuffer>& buffer = file.write_buffer;
    if (buffer && !buffer->is_empty() && !buffer->has_failed())
      flushes_.spawn(flush_buffer(buffer));
  }
  return flushes_.get_task_count() > 0;
}

void Drain::dispatch_blocking_requests() {
  const bool needs_pages = may_wait_for_pages(context_);
  context_.session.dispatch_deferred_requests([&](const fuse_in_header& header) {
    return (needs_pages && is_page_request(header)) ||
           context_.attribute_refresher.has_call(header.nodeid);
  });
}

void Drain::resume_service() {
  context_.lifecycle.is_awaiting_own_calls = false;
  context_.session.set_deferring(false);
  context_.session.dispatch_deferred_requests();
}

}  // namespace quorumfs
