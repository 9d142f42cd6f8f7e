// The connection between a mount process and its successor. All calls block. Those without a Result
// allocate no memory, so the child of a fork can use them.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/time.h"
#include "fuse/mount_point/mount_point.h"

namespace quorumfs {

// How long a mount tries to reach a state that it can hand over.
inline constexpr Duration kDrainTimeout = 20s;
inline constexpr Duration kNoMessageTimeout = -1ms;

// In the order in which they are sent. Only kAccepted is from the successor.
enum class TakeoverMessage : char { kBusy = 'B', kState = 'S', kAccepted = 'A', kReleased = 'R' };

// `mount` is what a successor will find at the mount point.
Result<Descriptor> listen_for_successors(const MountIdentity& mount);
// Returns nullopt unless a trusted process is waiting. That has this process's user and its PID and
// user namespaces. It has CAP_SYS_ADMIN if this process does, and otherwise its mount namespace.
std::optional<Descriptor> accept_successor(const Descriptor& listener);
// Any user can have created these sockets.
std::vector<std::string> list_takeover_sockets(const std::string& mount_point);
// Errors: kNotFound unless a process that may be trusted listens.
Result<Descriptor> connect_to_predecessor(const std::string& mount_point);

// `descriptors` has at most 3 elements.
bool send_message(const Descriptor& connection, TakeoverMessage message,
                  std::span<const int> descriptors = {});
// Returns nullopt after `timeout`, or if the peer has closed the connection. Only a successor
// passes `descriptors`, and then also gets nullopt unless the sender is trusted.
std::optional<TakeoverMessage> receive_message(const Descriptor& connection, Duration timeout,
                                               std::vector<Descriptor>* descriptors = nullptr);

}  // namespace quorumfs
