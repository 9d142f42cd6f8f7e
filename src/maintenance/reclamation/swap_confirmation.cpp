#include "maintenance/reclamation/swap_confirmation.h"

#include "metadata/proposal.h"
#include "protocol/maintenance_methods.h"
#include "protocol/metadata_methods.h"
#include "protocol/replication_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kVoterTimeout = 30s;
constexpr Duration kFirstPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 250ms;

Task<Result<void>> wait_for_all_voters(GroupClient& group_client, const ClusterView& view,
                                       Replica& replica) {
  Runtime& runtime = replica.get_runtime();
  const Deadline deadline = runtime.get_time() + kVoterTimeout;
  proto::ReplicationMark mark;
  for (Duration interval = kFirstPollInterval;;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::CheckReplicationResponse response,
        co_await call_partition(group_client, replica.get_group_id(), kCheckReplication, mark));
    if (response.lagging_voter_ids().empty()) co_return {};
    for (const NodeId node_id : response.lagging_voter_ids()) {
      const proto::NodeRecord* node = view.find_node(node_id);
      const bool is_up = node != nullptr && node->state() == proto::NODE_STATE_UP;
      if (is_up && runtime.get_time() < deadline) continue;
      co_return make_error(ErrorCode::kBusy,
                           "rewrites wait for the voter {}, which {}; start or replace it",
                           node != nullptr ? node->name() : fmt::format("{:016x}", node_id),
                           is_up ? "does not catch up" : "is not up");
    }
    mark = response.mark();
    co_await runtime.sleep_for(interval);
  }
}

}  // namespace

Task<Result<void>> confirm_swaps(GroupClient& group_client, PartitionId partition_id) {
  // Only a partition that answers gets the long timeout.
  QFS_CO_RETURN_IF_ERROR(
      co_await query_partition(group_client, partition_id, kGetPartitionStatistics));
  QFS_CO_RETURN_IF_ERROR(co_await group_client.call(
      partition_id, kConfirmSwaps, {},
      Runtime::get_current().get_time() + kVoterTimeout + 2 * kPartitionCallTimeout,
      {.is_long_running = true}));
  co_return {};
}

Task<Result<proto::Empty>> handle_confirm_swaps(GroupClient& group_client, const ClusterView& view,
                                                Replica& replica, const Partition& partition) {
  for (bool has_more = true; has_more;) {
    // A later swap changes the stamp of a listed record, which then stays.
    proto::PartitionCommand command;
    const proto::HintList& records = *command.mutable_clear_hints() =
        partition.get_tables().extents.list_unconfirmed_swaps(kMaxPageLength);
    if (records.unconfirmed_swaps().empty()) break;
    has_more = records.unconfirmed_swaps_size() == kMaxPageLength;
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_all_voters(group_client, view, replica));
    QFS_CO_RETURN_IF_ERROR(co_await propose_command(
        replica, std::move(command), replica.get_runtime().get_time() + kPartitionCallTimeout));
  }
  co_return proto::Empty();
}

}  // namespace quorumfs
