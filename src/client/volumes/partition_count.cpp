#include "client/volumes/partition_count.h"

#include "client/metadata_session.h"
#include "cluster/partition_counts.h"
#include "protocol/volume_methods.h"

namespace quorumfs {

Task<Result<uint32_t>> fetch_partition_count(Client& client, VolumeId volume_id) {
  proto::GetUsageRequest request;
  request.set_volume_id(volume_id);
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::GetUsageResponse response,
      co_await client.get_metadata_session().send_query(kCatalogPartitionId, kGetUsage, request,
                                                        client.get_operation_deadline()));
  co_return std::max(response.catalog_partition_count(),
                     get_allocatable_partition_count(*client.get_cluster_view().get_map()));
}

}  // namespace quorumfs
