#pragma once

#include "client/mirror/mirror_target.h"

namespace quorumfs {

// Returns a volume of the cluster of `client`, which needs the node key.
std::unique_ptr<MirrorTarget> make_volume_target(Client& client, VolumeId volume_id);

}  // namespace quorumfs
