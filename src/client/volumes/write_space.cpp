#include "client/volumes/write_space.h"

#include "client/metadata_session.h"
#include "cluster/capacity.h"
#include "cluster/placement.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

Result<void> check_cluster_space(Client& client, InodeId inode_id) {
  const proto::ClusterMap& map = *client.get_cluster_view().get_map();
  if (lacks_metadata_space(map, get_inode_partition(inode_id))) {
    return make_error(ErrorCode::kNoSpace, "the metadata disks of partition {} are nearly full",
                      get_inode_partition(inode_id));
  }
  const Result<SegmentNodes> nodes = choose_segment_nodes(map, {});
  if (has_error(nodes, ErrorCode::kNoSpace)) return Failure(nodes.error());
  return {};
}

Task<Result<void>> check_write_space(Client& client, InodeId inode_id) {
  QFS_CO_RETURN_IF_ERROR(check_cluster_space(client, inode_id));
  proto::GetAttributesRequest request;
  request.add_inode_ids(inode_id);
  request.set_checks_quotas(true);
  QFS_CO_RETURN_IF_ERROR(co_await client.get_metadata_session().send_query(
      get_inode_partition(inode_id), kGetAttributes, request, client.get_operation_deadline()));
  co_return {};
}

}  // namespace quorumfs
