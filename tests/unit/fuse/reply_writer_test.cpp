#include "fuse/reply_writer.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "io/descriptor.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;

// Like /dev/fuse, a datagram socket keeps the boundaries of writes.
class ReplyWriterTest : public testing::Test {
 protected:
  static std::array<Descriptor, 2> create_socket_pair() {
    std::array<int, 2> numbers{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, numbers.data()), 0);
    return {Descriptor(numbers[0]), Descriptor(numbers[1])};
  }

  void write_reply(std::string header, std::string body) {
    const std::array<iovec, 2> parts{{{header.data(), header.size()}, {body.data(), body.size()}}};
    EXPECT_EQ(writer->write_reply(parts), header.size() + body.size());
  }

  std::vector<std::string> receive_replies() {
    std::vector<std::string> replies;
    std::array<char, 256> bytes{};
    while (true) {
      const ssize_t size = recv(sockets[1].get_number(), bytes.data(), bytes.size(), MSG_DONTWAIT);
      if (size < 0) return replies;
      replies.emplace_back(bytes.data(), size);
    }
  }

  EventLoop loop;
  std::array<Descriptor, 2> sockets = create_socket_pair();
  std::optional<ReplyWriter> writer{std::in_place, loop, sockets[0].get_number()};
};

TEST_F(ReplyWriterTest, LongReplyIsWrittenAtOnceAndShortReplyWhenTheLoopIsIdle) {
  const std::string attributes(sizeof(fuse_attr_out), 'a');
  write_reply("short", "1");
  write_reply("long", attributes);
  EXPECT_THAT(receive_replies(), ElementsAre("long" + attributes));
  loop.post([&] { loop.stop(); });
  loop.run();
  EXPECT_THAT(receive_replies(), ElementsAre("short1"));
}

TEST_F(ReplyWriterTest, DestructionWritesEveryReplySeparately) {
  for (const char* body : {"1", "2", "3", "4"}) write_reply("short", body);
  writer.reset();
  EXPECT_THAT(receive_replies(), ElementsAre("short1", "short2", "short3", "short4"));
}

}  // namespace
}  // namespace quorumfs
