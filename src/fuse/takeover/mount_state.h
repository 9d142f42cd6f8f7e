// What a mount process passes to its successor. See docs/design/mount-takeover.md.
#pragma once

#include "common/state_codec.h"

namespace quorumfs {

class Client;
struct MountContext;

// The start of the state.
struct MountStateHeader {
  // Increment it for any change of a released state other than an appended member.
  static constexpr uint32_t kFormatVersion = 1;

  // Describes this process, without `option_text`.
  static MountStateHeader from_client(Client& client);
  auto get_state_fields() {
    return std::tie(format_version, namespaces, cluster_id, root_inode_id, option_text);
  }

  uint32_t format_version = kFormatVersion;
  // Those in which the state's process ids, user ids and times are valid.
  std::string namespaces;
  // 0 if the mount has never reached its cluster.
  uint64_t cluster_id = 0;
  InodeId root_inode_id = 0;
  std::string option_text;
};

// The mount must be drained.
void encode_mount_state(MountContext& context, StateEncoder& encoder);
// Decodes what follows the header into a new `context`. It sends nothing to the kernel, and nothing
// to the cluster until the loop runs.
Result<void> decode_mount_state(MountContext& context, StateDecoder& decoder);

}  // namespace quorumfs
