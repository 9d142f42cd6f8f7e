#pragma once

#include <sys/uio.h>

#include <span>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "io/runtime/blocking_pool.h"

namespace quorumfs {

// Writes replies to /dev/fuse. A write wakes the caller and copies the reply's data, which costs
// more than most handlers do, so the replies of one iteration of the loop go to worker threads. A
// single small reply is written by the loop, because a hand-off would only add latency.
//
// Replies may be written in any order. Errors are ignored: the kernel refuses a well-formed reply
// only after the connection has ended. Destruction writes the remaining replies.
class ReplyWriter {
 public:
  ReplyWriter(EventLoop& loop, int descriptor);
  ReplyWriter(const ReplyWriter&) = delete;
  ~ReplyWriter() { dispatch_replies(); }

  // The reply is a copy of `parts`, followed by `payload`. With `may_block`, its write may wait for
  // any reply without it.
  void add_reply(std::span<const iovec> parts, Buffer payload = {}, bool may_block = false);
  bool is_idle() { return queued_replies_.empty() && threads_.is_idle() && !may_be_blocked(); }
  bool may_be_blocked() { return !blocked_reply_threads_.is_idle(); }

 private:
  struct Reply {
    std::string head;
    Buffer payload;
  };

  static void write_replies(int descriptor, std::span<const Reply> replies);
  void dispatch_replies();

  EventLoop& loop_;
  const int descriptor_;
  std::vector<Reply> queued_replies_;
  Callback dispatch_callback_{[this] { dispatch_replies(); }};
  BlockingPool blocked_reply_threads_;
  BlockingPool threads_;
};

}  // namespace quorumfs
