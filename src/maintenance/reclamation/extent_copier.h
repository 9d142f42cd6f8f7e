#pragma once

#include "client/data/data_path.h"
#include "client/data/remote_segment_directory.h"
#include "proto/compaction.pb.h"
#include "rpc/rpc_server.h"
#include "storage/background_pacer.h"

namespace quorumfs {

// Serves kCopyExtents on a storage node, as an ordinary client of the others. It changes no file:
// until the requester swaps the extents, a copy is garbage. Its arguments must outlive it; stop the
// RpcServer before destroying it.
class ExtentCopier {
 public:
  ExtentCopier(RpcServer& rpc_server, RpcClient& rpc_client, GroupClient& group_client,
               ClusterView& view, BackgroundPacer& pacer);

 private:
  Task<Result<proto::CopyExtentsResponse>> copy_extents(proto::CopyExtentsRequest request,
                                                        RequestContext context);
  // Sets `contents[i]` to the bytes of `request.extents(i)`, for each i of `indexes`.
  Task<Result<void>> read_extents(const proto::CopyExtentsRequest& request,
                                  const std::vector<int>& indexes, std::vector<Buffer>& contents,
                                  Deadline deadline);

  Runtime& runtime_;
  BackgroundPacer& pacer_;
  RemoteSegmentDirectory segment_directory_;
  DataPath data_path_;
  prometheus::Counter& written_bytes_counter_;
};

}  // namespace quorumfs
