#pragma once

#include "proto/cluster.pb.h"

namespace quorumfs {

// Prints the valid credentials of `map`, including the default one.
void print_credentials(const proto::ClusterMap& map, bool is_json);

}  // namespace quorumfs
