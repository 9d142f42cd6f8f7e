#include "fuse/kernel/reply_writer.h"

#include <array>

namespace quorumfs {
namespace {

constexpr size_t kMaxThreadCount = 4;
// A call on a worker thread writes at most this many replies.
constexpr size_t kMaxRepliesPerCall = 8;
// The kernel's copy of this many bytes takes longer than the hand-off to a thread.
constexpr size_t kLargePayloadBytes = 256 << 10;

}  // namespace

ReplyWriter::ReplyWriter(EventLoop& loop, int descriptor)
    : loop_(loop),
      descriptor_(descriptor),
      blocked_reply_threads_(loop, kMaxThreadCount),
      threads_(loop, kMaxThreadCount) {
  blocked_reply_threads_.start_first_thread();
}

void ReplyWriter::add_reply(std::span<const iovec> parts, Buffer payload, bool may_block) {
  Reply& reply = queued_replies_.emplace_back(Reply{.payload = std::move(payload)});
  for (const iovec& part : parts) {
    reply.head.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  if (may_block || reply.payload.size() >= kLargePayloadBytes) {
    BlockingPool& threads = may_block ? blocked_reply_threads_ : threads_;
    threads.submit([descriptor = descriptor_, reply = std::move(reply)] {
      write_replies(descriptor, {&reply, 1});
    });
    return queued_replies_.pop_back();
  }
  loop_.schedule_when_idle(dispatch_callback_);
}

void ReplyWriter::write_replies(int descriptor, std::span<const Reply> replies) {
  for (const Reply& reply : replies) {
    const std::array<iovec, 2> parts{
        {{const_cast<char*>(reply.head.data()), reply.head.size()},
         {const_cast<char*>(reply.payload.data()), reply.payload.size()}}};
    std::ignore = writev(descriptor, parts.data(), parts.size());
  }
}

void ReplyWriter::dispatch_replies() {
  if (queued_replies_.size() <= 1) {
    write_replies(descriptor_, queued_replies_);
  } else {
    for (std::span<Reply> remaining = queued_replies_; !remaining.empty();) {
      const std::span<Reply> replies =
          remaining.first(std::min(remaining.size(), kMaxRepliesPerCall));
      remaining = remaining.subspan(replies.size());
      threads_.submit([descriptor = descriptor_,
                       replies = std::vector(std::make_move_iterator(replies.begin()),
                                             std::make_move_iterator(replies.end()))] {
        write_replies(descriptor, replies);
      });
    }
  }
  queued_replies_.clear();
}

}  // namespace quorumfs
