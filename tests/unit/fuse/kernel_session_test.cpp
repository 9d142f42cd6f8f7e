// The test takes the kernel's role on a socket, so it does not depend on fs.fuse.max_pages_limit.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <random>

#include "common/stripe_geometry.h"
#include "fuse/mount_context.h"
#include "io/process/descriptor.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"
#include "support/skip.h"

namespace quorumfs {
namespace {

std::vector<Buffer> written_buffers;

void record_write(fuse_req_t request, fuse_ino_t, const char* data, size_t length, off_t,
                  fuse_file_info*) {
  written_buffers.push_back(
      KernelSession::get_context(request).session.take_write_data(data, length));
  fuse_reply_write(request, length);
}

template <typename Value>
std::string get_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

class KernelSessionTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), 0);
    kernel_socket.emplace(sockets[0]);
    session_socket = sockets[1];
    written_buffers.clear();
  }

  // libfuse takes the mount point /dev/fd/N as an open connection, and closes it.
  fuse_init_out start_session(size_t max_page_count) {
    get_value(context.session.mount(fmt::format("/dev/fd/{}", session_socket), {}, max_page_count,
                                    {.write = record_write}, [] {}));
    return exchange_request<fuse_init_out>(
        FUSE_INIT, get_bytes(fuse_init_in{.major = FUSE_KERNEL_VERSION,
                                          .minor = FUSE_KERNEL_MINOR_VERSION,
                                          .flags = FUSE_MAX_PAGES | FUSE_BIG_WRITES}));
  }

  // The whole request is in the socket before the session reads it.
  template <typename Reply>
  Reply exchange_request(fuse_opcode opcode, const std::string& body) {
    const std::string request =
        get_bytes(fuse_in_header{.len = static_cast<uint32_t>(sizeof(fuse_in_header) + body.size()),
                                 .opcode = opcode,
                                 .unique = 2,
                                 .nodeid = FUSE_ROOT_ID}) +
        body;
    const int descriptor = kernel_socket->get_number();
    QFS_CHECK(send(descriptor, request.data(), request.size(), MSG_DONTWAIT) ==
              std::ssize(request));
    const auto watch = loop.watch_descriptor(descriptor, [this] { loop.stop(); });
    loop.run();
    struct {
      fuse_out_header header;
      Reply body;
    } reply{};
    EXPECT_EQ(recv(descriptor, &reply, sizeof reply, 0), sizeof reply);
    EXPECT_EQ(reply.header.error, 0);
    return reply.body;
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.get_host("client");
  Client client{host, host.get_network(), {"node:1"}};
  EventLoop loop;
  std::optional<Descriptor> kernel_socket;
  int session_socket = -1;
  MountContext context{loop, client, {}};
};

TEST_F(KernelSessionTest, DefaultPageLimitBoundsWriteRequests) {
  EXPECT_EQ(start_session(256).max_write, 256 * getpagesize());
}

TEST_F(KernelSessionTest, RaisedPageLimitAllowsUnalignedRequestsOfOneStripe) {
  const fuse_init_out reply = start_session(65535);
  EXPECT_EQ(reply.max_write, kMaxStripeLength);
  EXPECT_EQ(reply.max_pages, kMaxStripeLength / getpagesize() + 1);
}

TEST_F(KernelSessionTest, WritesOfOneStripeArriveWholeAndOutliveLaterRequests) {
  start_session(1025);
  const int buffer_bytes = 2 * kMaxStripeLength;
  if (setsockopt(kernel_socket->get_number(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes,
                 sizeof buffer_bytes) != 0) {
    return skip_outside_ci("a socket buffer of two stripes requires CAP_NET_ADMIN");
  }
  std::vector<std::string> contents;
  for (const uint32_t length : {kMaxStripeLength, 100U, kMaxStripeLength - 1}) {
    std::string& data = contents.emplace_back(length, '\0');
    std::ranges::generate(data, std::minstd_rand(length));
    const std::string body = get_bytes(fuse_write_in{.size = length}) + data;
    EXPECT_EQ(exchange_request<fuse_write_out>(FUSE_WRITE, body).size, length);
  }
  ASSERT_EQ(written_buffers.size(), contents.size());
  for (size_t i = 0; i < contents.size(); ++i) {
    EXPECT_TRUE(written_buffers[i].get_view() == contents[i]) << "i=" << i;
  }
}

}  // namespace
}  // namespace quorumfs
