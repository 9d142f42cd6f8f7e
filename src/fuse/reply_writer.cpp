#include "fuse/reply_writer.h"

#include <unistd.h>

#include <algorithm>

namespace quorumfs {
namespace {
// Waking the thread costs as much as one reply.
constexpr size_t kMinRepliesForThread = 3;
}  // namespace

ssize_t ReplyWriter::write_reply(std::span<const iovec> parts) {
  ShortReply reply{};
  for (const iovec& part : parts) {
    if (part.iov_len > reply.bytes.size() - reply.size) {
      return ::writev(descriptor_, parts.data(), static_cast<int>(parts.size()));
    }
    std::copy_n(static_cast<const char*>(part.iov_base), part.iov_len,
                reply.bytes.begin() + reply.size);
    reply.size += part.iov_len;
  }
  short_replies_.push_back(reply);
  loop_.schedule_when_idle(flush_callback_);
  return static_cast<ssize_t>(reply.size);
}

void ReplyWriter::flush_replies() {
  const bool uses_thread = short_replies_.size() >= kMinRepliesForThread;
  auto write_replies = [descriptor = descriptor_, replies = std::exchange(short_replies_, {})] {
    for (const ShortReply& reply : replies) ::write(descriptor, reply.bytes.data(), reply.size);
  };
  if (uses_thread) return thread_.submit(std::move(write_replies));
  write_replies();
}

}  // namespace quorumfs
