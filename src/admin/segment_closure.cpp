#include "admin/segment_closure.h"

#include "protocol/controller_methods.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestTimeout = 10s;
// Lets the clients rotate their segments by themselves.
constexpr Duration kRotationDelay = 2s;

}  // namespace

Task<void> close_segments(AdminContext& cluster) {
  const Result<proto::RaiseEpochResponse> raised = co_await cluster.group_client.call(
      kControllerGroupId, kRaiseEpoch, {}, cluster.get_deadline(kRequestTimeout));
  if (!raised) co_return;
  co_await cluster.runtime.sleep_for(kRotationDelay);
  proto::RaiseCommitWatermarkRequest request;
  request.set_epoch(raised->epoch());
  for (PartitionId id = 0; id < cluster.view.get_map()->partition_count(); ++id) {
    std::ignore = co_await cluster.group_client.call(id, kRaiseCommitWatermark, request,
                                                     cluster.get_deadline(kRequestTimeout));
  }
}

}  // namespace quorumfs
