#include "metadata/sessions/confirmation_service.h"

#include "metadata/partition_leader.h"

namespace quorumfs {
namespace {

// Bounds the rate of a partition's read barriers, each of which takes a round of Raft messages.
constexpr Duration kMinRoundInterval = 10ms;
// A slow partition delays the others of its node until then.
constexpr Duration kResponseDelay = 20ms;

}  // namespace

ConfirmationService::ConfirmationService(GroupHost& group_host, const ClusterView& cluster_view,
                                         NodeId node_id)
    : group_host_(group_host),
      node_id_(node_id),
      queue_(group_host.get_rpc_client().get_runtime(), group_host.get_rpc_server(), cluster_view,
             {.min_round_interval = kMinRoundInterval, .response_delay = kResponseDelay},
             std::bind_front(&ConfirmationService::start_round, this)),
      tasks_(group_host.get_rpc_client().get_runtime()) {
  group_host.get_rpc_server().register_handler(
      kConfirmPartitions, [this](auto request, RequestContext context) {
        return queue_.serve_request(std::move(request), context.connection_id);
      });
}

void ConfirmationService::start_round(uint64_t round,
                                      const std::vector<PartitionId>& partition_ids) {
  for (const PartitionId partition_id : partition_ids) {
    if (latest_rounds_.insert_or_assign(partition_id, round).second)
      tasks_.spawn(confirm_partition(partition_id));
  }
}

// A partition has one task, so that none accumulate while its disk hangs.
Task<void> ConfirmationService::confirm_partition(PartitionId partition_id) {
  for (uint64_t round = 0; round != latest_rounds_.at(partition_id);) {
    round = latest_rounds_.at(partition_id);
    std::optional<proto::PartitionConfirmation> confirmation;
    if (const std::shared_ptr<Replica> replica = group_host_.find_replica(partition_id)) {
      confirmation = co_await replica->get_runtime().run_task(make_confirmation(*replica));
    } else {
      confirmation.emplace().set_is_redirection(true);
    }
    if (!confirmation) continue;
    confirmation->set_partition_id(partition_id);
    queue_.add_confirmation(round, *confirmation);
  }
  latest_rounds_.erase(partition_id);
}

Task<std::optional<proto::PartitionConfirmation>> ConfirmationService::make_confirmation(
    Replica& replica) const {
  const uint64_t term = replica.get_term();
  const bool was_leader = replica.get_leader_id() == node_id_;
  const Deadline deadline = replica.get_runtime().get_time() + kConfirmationTimeout;
  if (was_leader && !co_await replica.wait_for_read_barrier(deadline)) co_return std::nullopt;
  proto::PartitionConfirmation confirmation;
  confirmation.set_lineage(replica.get_status().lineage());
  confirmation.set_term(replica.get_term());
  confirmation.set_leader_id(replica.get_leader_id());
  // A follower passes a read barrier too.
  confirmation.set_is_redirection(!was_leader || replica.get_term() != term ||
                                  replica.get_leader_id() != node_id_);
  if (confirmation.is_redirection() || !replica.is_leader()) co_return confirmation;
  auto& partition = dynamic_cast<PartitionService&>(replica.get_state_machine());
  if (PartitionLeader* leader = partition.find_leader()) {
    leader->get_sessions().get_revocations().add_to_confirmation(confirmation);
  }
  co_return confirmation;
}

}  // namespace quorumfs
