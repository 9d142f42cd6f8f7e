#include "io/network/udp_socket.h"

#include <netinet/in.h>
#include <sys/epoll.h>

#include <bit>
#include <cstring>

#include "io/process/high_descriptors.h"
#include "io/runtime/admission_queue.h"

namespace quorumfs {
namespace {

// The kernel reduces it to net.core.rmem_max and net.core.wmem_max.
constexpr int kListenerBufferBytes = 4 << 20;
constexpr int kMaxDatagramsPerReceive = 32;

// The socket options and the IP and UDP header length of one address family.
struct ProtocolConstants {
  int level;
  int mtu_discovery_option;
  int mtu_option;
  int receive_packet_info_option;
  int packet_info_type;
  size_t packet_info_bytes;
  size_t interface_index_offset;
  size_t header_bytes;
};

const ProtocolConstants& get_protocol_constants(const SocketAddress& address) {
  static constexpr ProtocolConstants kIpv4{
      .level = IPPROTO_IP,
      .mtu_discovery_option = IP_MTU_DISCOVER,
      .mtu_option = IP_MTU,
      .receive_packet_info_option = IP_PKTINFO,
      .packet_info_type = IP_PKTINFO,
      .packet_info_bytes = sizeof(in_pktinfo),
      .interface_index_offset = offsetof(in_pktinfo, ipi_ifindex),
      .header_bytes = 28};
  static constexpr ProtocolConstants kIpv6{
      .level = IPPROTO_IPV6,
      .mtu_discovery_option = IPV6_MTU_DISCOVER,
      .mtu_option = IPV6_MTU,
      .receive_packet_info_option = IPV6_RECVPKTINFO,
      .packet_info_type = IPV6_PKTINFO,
      .packet_info_bytes = sizeof(in6_pktinfo),
      .interface_index_offset = offsetof(in6_pktinfo, ipi6_ifindex),
      .header_bytes = 48};
  return address.storage.ss_family == AF_INET6 ? kIpv6 : kIpv4;
}

Descriptor create_udp_socket(const SocketAddress& address) {
  return move_above_soft_limit(Descriptor(
      ::socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)));
}

class ConnectedUdpSocket final : public DatagramSocket {
 public:
  ConnectedUdpSocket(EventLoop& loop, Descriptor socket, size_t max_length, Receiver& receiver)
      : socket_(std::move(socket)),
        max_length_(max_length),
        receiver_(receiver),
        watch_(loop, socket_.get_number(), EPOLLIN, [this](uint32_t) { receive_datagram(); }) {}

  size_t get_max_length() const override { return max_length_; }

  bool send(std::string_view bytes, const ReturnPath&) override {
    return ::send(socket_.get_number(), bytes.data(), bytes.size(), 0) >= 0;
  }

 private:
  void receive_datagram() {
    thread_local std::array<char, kMaxReplyDatagramBytes> input;
    const ssize_t size = ::recv(socket_.get_number(), input.data(), input.size(), 0);
    if (size >= 0) return receiver_.handle_datagram({input.data(), static_cast<size_t>(size)}, {});
    if (errno != EAGAIN) receiver_.handle_delivery_error();
  }

  Descriptor socket_;
  const size_t max_length_;
  Receiver& receiver_;
  DescriptorWatch watch_;
};

class ListeningUdpSocket final : public DatagramSocket, private WorkItem {
 public:
  ListeningUdpSocket(EventLoop& loop, Descriptor socket, const ProtocolConstants& protocol,
                     Receiver& receiver)
      : loop_(loop), socket_(std::move(socket)), protocol_(protocol), receiver_(receiver) {
    for (size_t i = 0; i < slots_.size(); ++i) {
      slots_[i].vector = {input_.get_mutable_data() + i * kMaxDatagramBytes, kMaxDatagramBytes};
      messages_[i].msg_hdr = slots_[i].get_message();
    }
  }

  size_t get_max_length() const override { return kMaxReplyDatagramBytes; }

  bool send(std::string_view bytes, const ReturnPath& return_path) override {
    Slot slot{.addresses = std::bit_cast<Addresses>(return_path.addresses),
              .vector = {const_cast<char*>(bytes.data()), bytes.size()}};
    msghdr message = slot.get_message();
    message.msg_controllen = CMSG_SPACE(protocol_.packet_info_bytes);
    cmsghdr* control = CMSG_FIRSTHDR(&message);
    control->cmsg_len = CMSG_LEN(protocol_.packet_info_bytes);
    control->cmsg_level = protocol_.level;
    control->cmsg_type = protocol_.packet_info_type;
    std::memcpy(CMSG_DATA(control), &slot.addresses.local, protocol_.packet_info_bytes);
    // The routing table chooses the interface.
    std::memset(CMSG_DATA(control) + protocol_.interface_index_offset, 0, sizeof(int));
    return ::sendmsg(socket_.get_number(), &message, 0) >= 0;
  }

  void defer_receiving(TimePoint resume_time) override {
    watch_.set_events(0);
    loop_.schedule_at(resume_receiving_, resume_time);
  }

 private:
  // Edge-triggered, so the socket costs nothing while it waits for its turn.
  static constexpr uint32_t kEvents = EPOLLIN | EPOLLET;

  // The members also have room for their IPv4 counterparts. On a machine with several addresses, a
  // reply must come from the one to which the peer's socket is connected.
  struct Addresses {
    sockaddr_in6 remote;
    in6_pktinfo local;
  };

  // The memory to which the msghdr of one datagram points.
  struct Slot {
    msghdr get_message() {
      return {.msg_name = &addresses.remote,
              .msg_namelen = sizeof addresses.remote,
              .msg_iov = &vector,
              .msg_iovlen = 1,
              .msg_control = control.data(),
              .msg_controllen = control.size()};
    }

    Addresses addresses{};
    iovec vector{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  };

  // One socket serves all clients, so it has a class of its own beside that of all streams.
  void schedule_read() { loop_.get_input_queue().schedule_item(*this, {.class_id = 1}); }

  void run() override {
    const int count =
        ::recvmmsg(socket_.get_number(), messages_.data(), messages_.size(), 0, nullptr);
    if (count == kMaxDatagramsPerReceive) schedule_read();
    for (int i = 0; i < count; ++i) {
      Slot& slot = slots_[i];
      // The kernel has changed its lengths.
      messages_[i].msg_hdr = slot.get_message();
      std::memcpy(&slot.addresses.local, slot.control.data() + CMSG_LEN(0),
                  protocol_.packet_info_bytes);
      receiver_.handle_datagram({static_cast<char*>(slot.vector.iov_base), messages_[i].msg_len},
                                {std::bit_cast<ReturnPath::AddressBytes>(slot.addresses)});
    }
  }

  EventLoop& loop_;
  Descriptor socket_;
  const ProtocolConstants& protocol_;
  Receiver& receiver_;
  Buffer input_ = Buffer::allocate(kMaxDatagramsPerReceive * kMaxDatagramBytes);
  std::array<Slot, kMaxDatagramsPerReceive> slots_;
  std::array<mmsghdr, kMaxDatagramsPerReceive> messages_{};
  DescriptorWatch watch_{loop_, socket_.get_number(), kEvents,
                         [this](uint32_t) { schedule_read(); }};
  Callback resume_receiving_{[this] {
    watch_.set_events(kEvents);
    schedule_read();
  }};
};

}  // namespace

Result<std::unique_ptr<DatagramSocket>> connect_udp_socket(EventLoop& loop,
                                                           const SocketAddress& address,
                                                           DatagramSocket::Receiver& receiver) {
  const ProtocolConstants& protocol = get_protocol_constants(address);
  Descriptor socket = create_udp_socket(address);
  if (socket.get_number() < 0) return make_system_error(errno, "create UDP socket");
  static_assert(IP_PMTUDISC_DO == IPV6_PMTUDISC_DO);
  socket.set_socket_option(protocol.level, protocol.mtu_discovery_option, IP_PMTUDISC_DO);
  int mtu = 0;
  socklen_t length = sizeof mtu;
  if (::connect(socket.get_number(), address.get_pointer(), address.length) != 0 ||
      ::getsockopt(socket.get_number(), protocol.level, protocol.mtu_option, &mtu, &length) != 0) {
    return make_system_error(errno, "connect UDP socket");
  }
  return std::make_unique<ConnectedUdpSocket>(
      loop, std::move(socket), std::min(mtu - protocol.header_bytes, kMaxDatagramBytes), receiver);
}

Result<std::unique_ptr<DatagramSocket>> bind_udp_socket(EventLoop& loop,
                                                        const SocketAddress& address,
                                                        DatagramSocket::Receiver& receiver) {
  const ProtocolConstants& protocol = get_protocol_constants(address);
  Descriptor socket = create_udp_socket(address);
  if (socket.get_number() < 0) return make_system_error(errno, "create UDP socket");
  socket.set_socket_option(SOL_SOCKET, SO_RCVBUF, kListenerBufferBytes);
  socket.set_socket_option(SOL_SOCKET, SO_SNDBUF, kListenerBufferBytes);
  socket.set_socket_option(protocol.level, protocol.receive_packet_info_option, 1);
  if (::bind(socket.get_number(), address.get_pointer(), address.length) != 0) {
    return make_system_error(errno, "bind UDP socket");
  }
  return std::make_unique<ListeningUdpSocket>(loop, std::move(socket), protocol, receiver);
}

}  // namespace quorumfs
