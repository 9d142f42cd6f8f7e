#include "fuse/takeover/takeover_socket.h"

#include <poll.h>
#include <sys/un.h>

#include <array>
#include <cstring>
#include <fstream>
#include <random>

#include "common/checksum.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxDescriptorCount = 3;
constexpr int kSocketType = SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK;

struct MessageBuffer {
  TakeoverMessage message{};
  iovec part{&message, sizeof message};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> control{};
  msghdr header{.msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data()};
};

// The names are abstract, so they need no writable directory.
std::string make_name_prefix(const MountIdentity& mount) {
  return fmt::format("quorumfs-mount/{:x}/{:x}/", mount.device_number, compute_crc32c(mount.path));
}

// `call` is bind(2) or connect(2).
bool call_with_address(decltype(&connect) call, const Descriptor& socket, std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  return call(socket.get_number(), reinterpret_cast<sockaddr*>(&address),
              offsetof(sockaddr_un, sun_path) + 1 + length) == 0;
}

bool has_same_user(const Descriptor& connection) {
  ucred peer{};
  socklen_t length = sizeof peer;
  return getsockopt(connection.get_number(), SOL_SOCKET, SO_PEERCRED, &peer, &length) == 0 &&
         peer.uid == geteuid();
}

}  // namespace

Result<Descriptor> listen_for_successors(const MountIdentity& mount) {
  const std::string prefix = make_name_prefix(mount);
  Descriptor listener(socket(AF_UNIX, kSocketType, 0));
  // Another user could occupy a predictable name.
  std::random_device random;
  if (!call_with_address(bind, listener, fmt::format("{}{:x}{:x}", prefix, random(), random())) ||
      listen(listener.get_number(), SOMAXCONN) != 0) {
    return make_system_error(errno, "listen on a Unix socket");
  }
  return listener;
}

std::optional<Descriptor> accept_successor(const Descriptor& listener) {
  Descriptor connection(accept4(listener.get_number(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!has_same_user(connection)) return std::nullopt;
  return connection;
}

std::vector<std::string> list_takeover_sockets(const std::string& mount_point) {
  std::vector<std::string> names;
  const Result<MountIdentity> mount = MountIdentity::read_from_path(mount_point);
  if (!mount) return names;
  const std::string prefix = " @" + make_name_prefix(*mount);
  std::ifstream table("/proc/net/unix");
  for (std::string line; std::getline(table, line);) {
    if (const size_t position = line.find(prefix); position != std::string::npos)
      names.push_back(line.substr(position + 2));
  }
  return names;
}

Result<Descriptor> connect_to_predecessor(const std::string& mount_point) {
  for (const std::string& name : list_takeover_sockets(mount_point)) {
    Descriptor connection(socket(AF_UNIX, kSocketType, 0));
    if (call_with_address(connect, connection, name) && has_same_user(connection))
      return connection;
  }
  return make_error(
      ErrorCode::kNotFound,
      "{} has no mount process of uid={} in this network namespace, or that is older than 0.6.0",
      mount_point, geteuid());
}

bool send_message(const Descriptor& connection, TakeoverMessage message,
                  std::span<const int> descriptors) {
  MessageBuffer buffer{message};
  if (!descriptors.empty()) {
    buffer.header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    auto* const control = reinterpret_cast<cmsghdr*>(buffer.control.data());
    control->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    control->cmsg_level = SOL_SOCKET;
    control->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(control), descriptors.data(), descriptors.size_bytes());
  }
  return sendmsg(connection.get_number(), &buffer.header, MSG_NOSIGNAL) > 0;
}

std::optional<TakeoverMessage> receive_message(const Descriptor& connection, Duration timeout,
                                               std::vector<Descriptor>* descriptors) {
  pollfd input{.fd = connection.get_number(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&input, 1, static_cast<int>(timeout / 1ms))) <= 0)
    return std::nullopt;
  MessageBuffer buffer;
  if (descriptors != nullptr) buffer.header.msg_controllen = buffer.control.size();
  if (recvmsg(connection.get_number(), &buffer.header, MSG_CMSG_CLOEXEC) <= 0) return std::nullopt;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&buffer.header);
      control != nullptr && descriptors != nullptr) {
    const std::span numbers(reinterpret_cast<const int*>(CMSG_DATA(control)),
                            (control->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    for (const int number : numbers) descriptors->emplace_back(number);
  }
  return buffer.message;
}

}  // namespace quorumfs
