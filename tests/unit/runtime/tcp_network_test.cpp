#include <gmock/gmock.h>

#include "io/network/socket_address.h"
#include "io/process/descriptor.h"
#include "io/runtime/event_loop.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

TEST(TcpNetworkTest, LostSynIsRepeatedBeforeTheShardTimeout) {
  EventLoop loop;
  SocketAddress address = get_value(resolve_address("127.0.0.1:0", /*may_block=*/false)).front();
  const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(bind(listener.get_number(), address.get_pointer(), address.length), 0);
  ASSERT_EQ(listen(listener.get_number(), 0), 0);
  ASSERT_EQ(getsockname(listener.get_number(), address.get_pointer(), &address.length), 0);
  const auto connect_stream = [&] {
    return loop.get_network().connect(format_socket_address(address));
  };

  // The kernel drops every SYN while this connection fills the listen backlog.
  const auto queued_stream = get_value(loop.run_task(connect_stream()));
  Callback accept_queued_stream([&] { close(accept(listener.get_number(), nullptr, nullptr)); });
  loop.schedule_when_idle(accept_queued_stream);
  const auto stream = loop.run_task(run_with_deadline(connect_stream(), loop.get_time() + 950ms));
  ASSERT_TRUE(stream);
  EXPECT_TRUE(is_ok(*stream));
}

}  // namespace
}  // namespace quorumfs
