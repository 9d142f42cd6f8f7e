#include "fuse/takeover/takeover_socket.h"

#include <linux/capability.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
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
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int)) +
                                        CMSG_SPACE(sizeof(ucred))> control{};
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

// Returns the process that has called connect(2) or listen(2). Its id is 0 if this PID namespace
// does not contain it, or after an error.
ucred read_peer(const Descriptor& connection) {
  ucred peer{};
  socklen_t length = sizeof peer;
  getsockopt(connection.get_number(), SOL_SOCKET, SO_PEERCRED, &peer, &length);
  return peer;
}

bool shares_namespace(pid_t process_id, const char* type) {
  std::array<char, 64> own_path{}, other_path{};
  fmt::format_to(own_path.data(), "/proc/self/ns/{}", type);
  fmt::format_to(other_path.data(), "/proc/{}/ns/{}", process_id, type);
  struct stat own{}, other{};
  return stat(own_path.data(), &own) == 0 && stat(other_path.data(), &other) == 0 &&
         own.st_dev == other.st_dev && own.st_ino == other.st_ino;
}

bool has_admin_capability(pid_t process_id) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = process_id};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets[CAP_TO_INDEX(CAP_SYS_ADMIN)].effective & CAP_TO_MASK(CAP_SYS_ADMIN)) != 0;
}

// An abstract socket has no permissions, so a container with the host's network reaches it. A
// trusted process could also replace the mount itself.
bool is_trusted_process(const ucred& peer) {
  if (peer.pid == 0 || peer.uid != geteuid() || !shares_namespace(peer.pid, "pid") ||
      !shares_namespace(peer.pid, "user")) {
    return false;
  }
  return has_admin_capability(getpid()) ? has_admin_capability(peer.pid)
                                        : shares_namespace(peer.pid, "mnt");
}

// The listener of a parked mount outlives its creator. receive_message() checks the actual sender.
bool may_be_predecessor(const ucred& creator) {
  return is_trusted_process(creator) ||
         (creator.pid != 0 && creator.uid == geteuid() &&
          access(fmt::format("/proc/{}/ns/mnt", creator.pid).c_str(), F_OK) != 0 &&
          errno == ENOENT);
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
  if (!is_trusted_process(read_peer(connection))) return std::nullopt;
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
    const int is_enabled = 1;
    if (setsockopt(connection.get_number(), SOL_SOCKET, SO_PASSCRED, &is_enabled,
                   sizeof is_enabled) != 0)
      return make_system_error(errno, "set SO_PASSCRED");
    if (call_with_address(connect, connection, name) && may_be_predecessor(read_peer(connection)))
      return connection;
  }
  return make_error(ErrorCode::kNotFound,
                    "{} has no mount process with uid={} and with this process's "
                    "namespaces and privileges",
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
  if (descriptors == nullptr) return buffer.message;
  ucred sender{};
  for (cmsghdr* control = CMSG_FIRSTHDR(&buffer.header); control != nullptr;
       control = CMSG_NXTHDR(&buffer.header, control)) {
    if (control->cmsg_type == SCM_CREDENTIALS)
      std::memcpy(&sender, CMSG_DATA(control), sizeof sender);
    if (control->cmsg_type != SCM_RIGHTS) continue;
    const std::span numbers(reinterpret_cast<const int*>(CMSG_DATA(control)),
                            (control->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    for (const int number : numbers) descriptors->emplace_back(number);
  }
  if (!is_trusted_process(sender)) return std::nullopt;
  return buffer.message;
}

}  // namespace quorumfs
