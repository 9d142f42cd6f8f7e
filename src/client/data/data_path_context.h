#pragma once

#include "client/data/data_path_options.h"
#include "client/data/segment_directory.h"
#include "cluster/cluster_view.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// What every component of one DataPath uses.
struct DataPathContext {
  Runtime& runtime;
  RpcClient& rpc_client;
  ClusterView& cluster_view;
  SegmentDirectory& segment_directory;
  const DataPathOptions options;
};

// Stripes and reads of this many bytes or more use the bulk lane; such stripes have their own
// segments.
inline constexpr uint64_t kLargeTransferBytes = 256 << 10;

}  // namespace quorumfs
