#pragma once

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <span>
#include <vector>

#include "io/blocking_pool.h"

namespace quorumfs {

// Writes replies to /dev/fuse. Each write wakes the calling process, which is most of its cost, so
// a second thread writes the short replies of a busy iteration of the event loop. Replies with a
// cache timeout are longer and never wait, because the timeout starts when the kernel gets them.
// Destruction writes the remaining replies.
class ReplyWriter {
 public:
  ReplyWriter(EventLoop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {}
  ~ReplyWriter() { flush_replies(); }

  // Like writev(2). A short reply succeeds: the kernel refuses one only after the session ended.
  ssize_t write_reply(std::span<const iovec> parts);

 private:
  struct ShortReply {
    std::array<char, sizeof(fuse_out_header) + sizeof(fuse_write_out)> bytes;
    size_t size = 0;
  };

  void flush_replies();

  EventLoop& loop_;
  const int descriptor_;
  std::vector<ShortReply> short_replies_;
  Callback flush_callback_{[this] { flush_replies(); }};
  BlockingPool thread_{loop_, 1};
};

}  // namespace quorumfs
