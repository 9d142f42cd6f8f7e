#include "fuse/kernel/reply_writer.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <set>

#include "io/process/descriptor.h"

namespace quorumfs {
namespace {

// A datagram socket keeps the boundaries of writes, as /dev/fuse does.
class ReplyWriterTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, descriptors.data()), 0);
    device_.emplace(descriptors[0]);
    kernel_.emplace(descriptors[1]);
    const int buffer_bytes = 1 << 20;
    setsockopt(descriptors[0], SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof buffer_bytes);
    writer_.emplace(loop_, descriptors[0]);
  }

  void add_reply(std::string header, std::string body, std::string_view payload = {}) {
    const std::array<iovec, 2> parts{{{header.data(), header.size()}, {body.data(), body.size()}}};
    writer_->add_reply(parts, Buffer::copy_from(payload));
  }

  void run_loop_iteration() {
    loop_.run_task([](Runtime& runtime) -> Task<void> { co_await runtime.yield(); }(loop_));
  }

  // Returns "" if `flags` has MSG_DONTWAIT and no reply has been written.
  std::string receive_reply(int flags = 0) {
    std::string reply(1 << 20, '\0');
    reply.resize(std::max<ssize_t>(recv(kernel_->get_number(), reply.data(), 1 << 20, flags), 0));
    return reply;
  }

  EventLoop loop_;
  std::optional<Descriptor> device_;
  std::optional<Descriptor> kernel_;
  std::optional<ReplyWriter> writer_;
};

TEST_F(ReplyWriterTest, SingleReplyIsWrittenBeforeTheLoopWaits) {
  add_reply("header ", "body ", "payload");
  EXPECT_EQ(receive_reply(MSG_DONTWAIT), "");
  run_loop_iteration();
  EXPECT_EQ(receive_reply(MSG_DONTWAIT), "header body payload");
}

TEST_F(ReplyWriterTest, EachReplyOfAnIterationIsOneWrite) {
  std::multiset<std::string> expected_replies;
  for (int i = 0; i < 37; ++i) {
    add_reply("header ", std::to_string(i), "!");
    expected_replies.insert(fmt::format("header {}!", i));
  }
  run_loop_iteration();
  std::multiset<std::string> replies;
  while (replies.size() < expected_replies.size()) replies.insert(receive_reply());
  EXPECT_EQ(replies, expected_replies);
  writer_.reset();
  EXPECT_EQ(receive_reply(MSG_DONTWAIT), "");
}

TEST_F(ReplyWriterTest, LargeReplyIsWrittenWithoutTheLoop) {
  const std::string payload(256 << 10, 'p');
  add_reply("header ", "", payload);
  EXPECT_TRUE(receive_reply() == "header " + payload);
}

TEST_F(ReplyWriterTest, DestructionWritesQueuedReplies) {
  add_reply("a", "1");
  add_reply("b", "2");
  writer_.reset();
  EXPECT_EQ((std::set{receive_reply(MSG_DONTWAIT), receive_reply(MSG_DONTWAIT)}),
            (std::set<std::string>{"a1", "b2"}));
}

}  // namespace
}  // namespace quorumfs
