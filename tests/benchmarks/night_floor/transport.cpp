#include "transport.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <random>
#include <system_error>

namespace quorumfs::night_floor {
namespace {

constexpr int kDatagramBufferBytes = 8 << 20;

void set_socket_option(int socket, int level, int name, int value) {
  (void)setsockopt(socket, level, name, &value, sizeof value);
}

const sockaddr* to_generic(const sockaddr_in& address) {
  return reinterpret_cast<const sockaddr*>(&address);
}

[[noreturn]] void exit_with_error(const std::string& message) {
  fmt::print(stderr, "night_floor: {}\n", message);
  std::_Exit(1);
}

}  // namespace

double get_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

ssize_t check_call(ssize_t result, std::string_view call) {
  if (result >= 0) return result;
  exit_with_error(fmt::format("{}: {}", call, std::generic_category().message(errno)));
}

std::vector<sockaddr_in> resolve_addresses(const std::vector<std::string>& texts) {
  std::vector<sockaddr_in> addresses;
  for (const std::string& text : texts) {
    const size_t colon = text.find(':');
    const addrinfo hints{.ai_family = AF_INET};
    addrinfo* result = nullptr;
    if (colon == std::string::npos || getaddrinfo(text.substr(0, colon).c_str(),
                                                  text.c_str() + colon + 1, &hints, &result) != 0) {
      exit_with_error(fmt::format("expected a resolvable HOST:PORT, actual \"{}\"", text));
    }
    std::memcpy(&addresses.emplace_back(), result->ai_addr, sizeof(sockaddr_in));
    freeaddrinfo(result);
  }
  return addresses;
}

Transport::Transport()
    : poller_(check_call(epoll_create1(0), "epoll_create1")),
      input_(1 << 18),
      output_(sizeof(Header) + kMaxPayloadBytes) {
  std::ranges::generate(output_, std::mt19937(std::random_device()()));
}

void Transport::listen_at(const sockaddr_in& address) {
  const int listener = check_call(socket(AF_INET, SOCK_STREAM, 0), "socket");
  set_socket_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  for (const int socket : {listener, open_datagram_socket()}) {
    check_call(bind(socket, to_generic(address), sizeof address), "bind");
  }
  check_call(listen(listener, SOMAXCONN), "listen");
  watch_socket(listener, SocketKind::kListener);
}

Peer Transport::connect_stream(const sockaddr_in& address) {
  const int connection = check_call(socket(AF_INET, SOCK_STREAM, 0), "socket");
  check_call(connect(connection, to_generic(address), sizeof address), "connect");
  return {watch_socket(connection, SocketKind::kStream)};
}

int Transport::open_datagram_socket() {
  return watch_socket(check_call(socket(AF_INET, SOCK_DGRAM, 0), "socket"), SocketKind::kDatagram);
}

int Transport::watch_socket(int socket, SocketKind kind) {
  if (kind == SocketKind::kStream) set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  if (kind == SocketKind::kDatagram) {
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, kDatagramBufferBytes);
  }
  epoll_event event{EPOLLIN, {.u64 = static_cast<uint64_t>(kind) << 32 | socket}};
  check_call(epoll_ctl(poller_, EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
  return socket;
}

void Transport::send_message(const Peer& peer, const Header& header) {
  std::memcpy(output_.data(), &header, sizeof header);
  const bool is_datagram = peer.address.sin_port != 0;
  // A message to a client that has exited is lost.
  (void)sendto(peer.socket, output_.data(), sizeof header + header.length, MSG_NOSIGNAL,
               is_datagram ? to_generic(peer.address) : nullptr,
               is_datagram ? sizeof peer.address : 0);
}

void Transport::receive_messages(double timeout_seconds, const MessageHandler& handle_message) {
  std::array<epoll_event, 1024> events;
  const timespec timeout{0, static_cast<int64_t>(std::clamp(timeout_seconds, 0.0, 0.9) * 1e9)};
  const int event_count = epoll_pwait2(poller_, events.data(), events.size(), &timeout, nullptr);
  for (int index = 0; index < event_count; ++index) {
    const auto socket = static_cast<int>(events[index].data.u64);
    switch (static_cast<SocketKind>(events[index].data.u64 >> 32)) {
      case SocketKind::kListener:
        watch_socket(check_call(accept(socket, nullptr, nullptr), "accept"), SocketKind::kStream);
        break;
      case SocketKind::kStream:
        receive_stream(socket, handle_message);
        break;
      case SocketKind::kDatagram:
        receive_datagrams(socket, handle_message);
        break;
    }
  }
}

void Transport::receive_datagrams(int socket, const MessageHandler& handle_message) {
  Peer peer{socket};
  socklen_t length = sizeof peer.address;
  while (recvfrom(socket, input_.data(), input_.size(), MSG_DONTWAIT,
                  reinterpret_cast<sockaddr*>(&peer.address), &length) > 0) {
    Header header;
    std::memcpy(&header, input_.data(), sizeof header);
    handle_message(peer, header);
  }
}

void Transport::receive_stream(int socket, const MessageHandler& handle_message) {
  const ssize_t size = read(socket, input_.data(), input_.size());
  if (size <= 0) {
    partial_inputs_.erase(socket);
    close(socket);
    return;
  }
  std::string& bytes = partial_inputs_[socket].append(input_.data(), size);
  size_t offset = 0;
  while (bytes.size() - offset >= sizeof(Header)) {
    Header header;
    std::memcpy(&header, &bytes[offset], sizeof header);
    if (bytes.size() - offset < sizeof header + header.length) break;
    offset += sizeof header + header.length;
    handle_message(Peer{socket}, header);
  }
  bytes.erase(0, offset);
}

}  // namespace quorumfs::night_floor
