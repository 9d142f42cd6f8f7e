#include "replication/replica_set.h"

#include <set>

#include "common/log.h"

namespace quorumfs {
namespace {

constexpr Duration kMapWaitTimeout = 10s;
constexpr Duration kRecopyPollInterval = 10ms;

// The base is not 0, so that an empty replica always starts from a snapshot.
proto::RaftState make_initial_state(raft::Membership membership, uint64_t base_index) {
  proto::RaftState state;
  state.set_term(1);
  state.set_base_term(1);
  state.set_base_index(base_index);
  *state.mutable_base_membership() = std::move(membership);
  return state;
}

// Appends `command`, unless it is empty, and commits the whole log.
void commit_first_command(const std::string& command, proto::RaftState& state) {
  if (!command.empty()) {
    raft::encode_entry({state.term(), raft::EntryKind::kCommand, Buffer::copy_from(command)},
                       *state.mutable_entries());
  }
  // DurableState limits it to the last index.
  state.set_commit_index(UINT64_MAX);
}

uint64_t get_map_lineage(const ClusterView& view, GroupId group_id) {
  const proto::GroupRecord* group = view.find_group(group_id);
  return group == nullptr ? 0 : group->lineage();
}

// A replaced voter has an old log, and must not count as a witness for a replica with an old disk.
bool may_have_been_replaced(const ReplicaEnvironment& environment, GroupId group_id) {
  const proto::GroupRecord* group = environment.cluster_view.find_group(group_id);
  return environment.cluster_view.is_unverified() ||
         (group != nullptr && std::ranges::count(group->member_ids(), environment.node_id) == 0);
}

}  // namespace

ReplicaSet::ReplicaSet(ReplicaEnvironment& environment)
    : environment_(environment), storage_(environment.storage), tasks_(environment.runtime) {}

// Leader tasks may refer to other replicas, so all stop before any is destroyed.
ReplicaSet::~ReplicaSet() { stop_replicas(); }

Result<void> ReplicaSet::open() {
  QFS_ASSIGN_OR_RETURN(std::vector<StoredReplica> stored_replicas,
                       storage_.open(environment_.options));
  for (StoredReplica& stored : stored_replicas) {
    const GroupId group_id = stored.descriptor.group_id();
    if (stored.has_lost_writes) {
      QFS_LOG_WARNING("group_id={}: the journal is damaged after last_index={}", group_id,
                      stored.raft_state.get_log().get_last_index());
      start_new_replica(std::move(stored), raft::StartMode::kRestart);
    } else {
      replicas_[group_id] =
          std::make_shared<RaftReplica>(environment_, std::move(stored), raft::StartMode::kRestart);
      replicas_[group_id]->resume();
    }
  }
  is_open_ = true;
  tasks_.spawn(follow_cluster_map());
  tasks_.spawn(run_checkpoints());
  return {};
}

void ReplicaSet::stop_replicas() {
  tasks_.cancel_all();
  for (const auto& [group_id, replica] : replicas_) replica->stop();
}

Result<std::shared_ptr<RaftReplica>> ReplicaSet::get_replica(GroupId group_id) const {
  const auto found = replicas_.find(group_id);
  if (found != replicas_.end() && !found->second->is_stopped()) return found->second;
  return make_error(ErrorCode::kUnavailable, "node_id={:016x} runs no replica of group_id={}",
                    environment_.node_id, group_id);
}

void ReplicaSet::deliver_message(NodeId sender_id, const proto::RaftMessage& message) {
  const auto found = replicas_.find(message.group_id());
  if (found == replicas_.end()) return environment_.cluster_view.request_refresh();
  if (message.type() == proto::RAFT_RECOVERY_POLL &&
      may_have_been_replaced(environment_, message.group_id()))
    return;
  // Whatever such a lineage committed would be lost when the later one replaces it.
  if (message.lineage() < get_map_lineage(environment_.cluster_view, message.group_id())) return;
  const uint64_t lineage = found->second->get_descriptor().lineage();
  if (message.lineage() == lineage) {
    const raft::Consensus& consensus = found->second->get_consensus();
    if (consensus.get_conflict_index() != 0) return;
    found->second->handle_message(sender_id, message);
    if (consensus.get_conflict_index() != 0) {
      tasks_.spawn(stop_conflicting_replica(found->second, sender_id));
    }
  } else if (message.lineage() > lineage && !found->second->is_stopped() &&
             superseding_group_ids_.insert(message.group_id()).second) {
    QFS_LOG_WARNING("group_id={}: lineage={} of node_id={:016x} supersedes this replica",
                    message.group_id(), message.lineage(), sender_id);
    tasks_.spawn(supersede_replica(found->second, message.lineage()));
  }
}

Task<void> ReplicaSet::supersede_replica(std::shared_ptr<RaftReplica> replica, uint64_t lineage) {
  const auto lock = co_await storage_.lock_descriptors();
  if (auto superseded = co_await stop_and_save_replica(replica)) {
    start_empty_replica(replica->get_group_id(), lineage, std::move(*superseded));
  }
  superseding_group_ids_.erase(replica->get_group_id());
}

Task<Result<void>> ReplicaSet::recopy_replica(GroupId group_id, Deadline deadline) {
  QFS_CO_ASSIGN_OR_RETURN(const auto replica, get_replica(group_id));
  QFS_CO_RETURN_IF_ERROR(co_await replica->wait_for_read_index(deadline));
  const raft::Membership& membership = replica->get_consensus().get_log().get_membership();
  if (membership.voter_ids_size() <= raft::get_quorum_size(membership)) {
    co_return make_error(ErrorCode::kNotPermitted,
                         "group_id={} has {} voters, and no quorum without this replica", group_id,
                         membership.voter_ids_size());
  }
  if (superseding_group_ids_.insert(group_id).second) {
    QFS_LOG_WARNING("group_id={}: replacing the replica with a copy of the leader's", group_id);
    tasks_.spawn(supersede_replica(replica, replica->get_descriptor().lineage()));
  }
  while (superseding_group_ids_.contains(group_id) && !storage_.get_failure())
    co_await environment_.runtime.sleep_for(kRecopyPollInterval);
  co_return storage_.check_result({});
}

Task<Result<std::optional<proto::SupersededReplica>>> ReplicaSet::stop_and_save_replica(
    std::shared_ptr<RaftReplica> replica) {
  const GroupId group_id = replica->get_group_id();
  if (replica->is_stopped()) {
    co_return make_error(ErrorCode::kUnavailable, "the replica of group_id={} has stopped",
                         group_id);
  }
  replica->stop();
  QFS_CO_RETURN_IF_ERROR(co_await replica->write_descriptor());
  if (!replicas_.contains(group_id)) {
    co_return make_error(ErrorCode::kUnavailable, "the replica of group_id={} was deleted",
                         group_id);
  }
  const proto::ReplicaDescriptor& descriptor = replica->get_descriptor();
  if (descriptor.has_superseded()) co_return descriptor.superseded();
  const raft::Consensus& consensus = replica->get_consensus();
  if (consensus.get_log().get_last_index() == 0) co_return std::nullopt;
  proto::SupersededReplica superseded;
  *superseded.mutable_status() = replica->get_status();
  *superseded.mutable_state() = descriptor;
  *superseded.mutable_state()->mutable_raft_state() =
      consensus.get_state().to_proto(descriptor.applied().last_index());
  co_return superseded;
}

// The replica may have the only copy of the lost entries, so it is saved before the next checkpoint
// frees its journal records.
Task<void> ReplicaSet::stop_conflicting_replica(std::shared_ptr<RaftReplica> replica,
                                                NodeId leader_id) {
  const raft::Consensus& consensus = replica->get_consensus();
  QFS_LOG_ERROR(
      "group_id={}: stopping the replica, because the leader node_id={:016x} of term={} lacks the "
      "committed entries from index={} to commit_index={}",
      replica->get_group_id(), leader_id, consensus.get_term(), consensus.get_conflict_index(),
      consensus.get_commit_index());
  const auto lock = co_await storage_.lock_descriptors();
  if (replica->is_stopped()) co_return;
  replica->stop();
  if (co_await replica->write_descriptor()) std::ignore = co_await storage_.flush_store();
}

void ReplicaSet::avoid_leadership_until(TimePoint end_time) {
  demotion_end_time_ = std::max(demotion_end_time_, end_time);
  for (const auto& [group_id, replica] : replicas_) {
    replica->update_consensus().demote_until(end_time);
  }
}

StoredReplica ReplicaSet::make_stored_replica(GroupId group_id, uint64_t lineage,
                                              const proto::RaftState& state) {
  proto::ReplicaDescriptor descriptor;
  descriptor.set_group_id(group_id);
  descriptor.set_lineage(lineage);
  descriptor.set_map_version(environment_.cluster_view.get_map()->version());
  if (const auto old = replicas_.find(group_id); old != replicas_.end()) {
    descriptor.set_map_version(
        std::max(descriptor.map_version(), old->second->get_descriptor().map_version()));
  }
  descriptor.set_instance_id(environment_.runtime.get_random());
  descriptor.set_data_id(environment_.runtime.get_random());
  descriptor.mutable_applied()->set_last_index(state.base_index());
  return {std::move(descriptor), raft::DurableState::from_proto(state).value()};
}

std::shared_ptr<RaftReplica> ReplicaSet::start_new_replica(StoredReplica stored,
                                                           raft::StartMode mode,
                                                           std::string_view initial_command) {
  auto replica = std::make_shared<RaftReplica>(environment_, std::move(stored), mode);
  const auto old_replica = std::exchange(replicas_[replica->get_group_id()], replica);
  if (old_replica) old_replica->stop();
  replica->initialize(initial_command);
  replica->update_consensus().demote_until(demotion_end_time_);
  if (old_replica) tasks_.spawn(erase_replaced_replica(old_replica, replica));
  return replica;
}

// Even an empty replica recovers first: the disk may have lost an earlier one.
void ReplicaSet::start_empty_replica(GroupId group_id, uint64_t lineage,
                                     std::optional<proto::SupersededReplica> superseded) {
  StoredReplica stored = make_stored_replica(group_id, lineage, {});
  if (superseded) *stored.descriptor.mutable_superseded() = std::move(*superseded);
  start_new_replica(std::move(stored), raft::StartMode::kRestart);
}

Task<void> ReplicaSet::erase_replaced_replica(std::shared_ptr<RaftReplica> old_replica,
                                              std::shared_ptr<RaftReplica> new_replica) {
  if (co_await new_replica->wait_until_initialized()) {
    std::set<uint64_t> data_ids = list_data_ids(old_replica->get_descriptor());
    for (const uint64_t data_id : list_data_ids(new_replica->get_descriptor()))
      data_ids.erase(data_id);
    old_replica->erase_records_on_destruction(std::move(data_ids));
  }
  co_await old_replica->wait_until_unblocked();
}

Task<Result<void>> ReplicaSet::delete_replica(GroupId group_id) {
  QFS_LOG_INFO("group_id={}: deleting the replica", group_id);
  const std::shared_ptr<RaftReplica> replica = std::move(replicas_.extract(group_id).mapped());
  replica->stop();
  auto lock = co_await storage_.lock_descriptors();
  const std::string key = get_descriptor_key(group_id);
  std::vector<KeyValueUpdate> updates{{KeyValueUpdate::Kind::kErase, key}};
  QFS_CO_RETURN_IF_ERROR(co_await storage_.write_updates(std::move(updates)));
  replica->erase_records_on_destruction(list_data_ids(replica->get_descriptor()));
  if (const uint64_t import_id = std::exchange(import_ids_[group_id], 0))
    storage_.erase_data(import_id);
  lock.reset();
  co_await replica->wait_until_unblocked();
  co_return Result<void>();
}

Task<void> ReplicaSet::follow_cluster_map() {
  ClusterView& cluster_view = environment_.cluster_view;
  while (true) {
    const std::shared_ptr<const proto::ClusterMap> map = cluster_view.get_map();
    for (const proto::GroupRecord& group : map->groups()) {
      const bool is_member = std::ranges::count(group.member_ids(), environment_.node_id) > 0;
      const auto found = replicas_.find(group.group_id());
      // The map may have suspended or resumed the group.
      if (found != replicas_.end()) found->second->update_consensus();
      if (found == replicas_.end()) {
        if (is_member) start_empty_replica(group.group_id(), 0);
      } else if (!is_member && map->version() > found->second->get_descriptor().map_version()) {
        if (!co_await delete_replica(group.group_id())) co_return;
        // A newer map may have added this node to the remaining groups again.
        if (map != cluster_view.get_map()) break;
      }
    }
    if (map == cluster_view.get_map()) co_await cluster_view.get_change_queue().wait();
  }
}

Task<void> ReplicaSet::run_checkpoints() {
  Journal& journal = storage_.get_journal();
  while (true) {
    co_await journal.wait_until_checkpoint_needed();
    const uint64_t sequence = journal.get_last_sequence();
    const Replicas replicas = replicas_;
    for (const auto& [group_id, replica] : replicas) {
      if (!co_await replica->save_state()) co_return;
    }
    if (!co_await storage_.flush_store() ||
        !storage_.check_result(co_await journal.release_records(sequence))) {
      co_return;
    }
  }
}

Task<Result<void>> ReplicaSet::bootstrap_group(GroupId group_id, std::vector<NodeId> voter_ids,
                                               std::string initial_command) {
  if (!is_open_) co_return make_error(ErrorCode::kUnavailable, "the group host has not started");
  QFS_CO_RETURN_IF_ERROR(storage_.check_result({}));
  if (std::ranges::count(voter_ids, environment_.node_id) != 1 ||
      std::set(voter_ids.begin(), voter_ids.end()).size() != voter_ids.size()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "voter_ids of group_id={} must be distinct and contain node_id={:016x}",
                         group_id, environment_.node_id);
  }
  // The cluster map may have arrived first and started an empty replica.
  std::shared_ptr<RaftReplica> replica = get_replica(group_id).value_or(nullptr);
  if (!replica || (replica->get_consensus().get_log().get_last_index() == 0 &&
                   replica->get_consensus().is_recovering())) {
    const proto::RaftState state = make_initial_state(raft::make_membership(voter_ids), 1);
    replica = start_new_replica(make_stored_replica(group_id, 0, state), raft::StartMode::kFounding,
                                initial_command);
  }
  co_return co_await replica->wait_until_initialized();
}

Result<raft::Membership> ReplicaSet::make_recovery_membership(GroupId group_id) const {
  const proto::GroupRecord* group = environment_.cluster_view.find_group(group_id);
  if (group == nullptr) {
    return make_error(ErrorCode::kNotFound, "group_id={} is not in the cluster map", group_id);
  }
  raft::Membership membership;
  *membership.mutable_learner_ids() = group->member_ids();
  return raft::assign_role(membership, environment_.node_id, raft::MemberRole::kVoter);
}

Task<void> ReplicaSet::wait_for_lineage(GroupId group_id, uint64_t lineage) {
  ClusterView& view = environment_.cluster_view;
  co_await view.get_change_queue().wait_until(
      [&] { return get_map_lineage(view, group_id) >= lineage; },
      environment_.runtime.get_time() + kMapWaitTimeout);
}

Result<void> ReplicaSet::check_new_lineage(const RaftReplica& replica, uint64_t lineage) const {
  const uint64_t map_lineage = get_map_lineage(environment_.cluster_view, replica.get_group_id());
  if (lineage == map_lineage && lineage > replica.get_descriptor().lineage()) return {};
  return make_error(
      ErrorCode::kConflict,
      "group_id={} cannot start lineage={}: the cluster map has {}, and the replica {}",
      replica.get_group_id(), lineage, map_lineage, replica.get_descriptor().lineage());
}

Task<Result<proto::ImportGroupResponse>> ReplicaSet::import_records(
    proto::ImportGroupRequest request) {
  const GroupId group_id = request.group_id();
  if (request.is_last()) co_await wait_for_lineage(group_id, request.lineage());
  auto lock = co_await storage_.lock_descriptors();
  QFS_CO_RETURN_IF_ERROR(get_replica(group_id));
  uint64_t& current_id = import_ids_[group_id];
  if (request.import_id() == 0) {
    if (current_id != 0) storage_.erase_data(current_id);
    current_id = environment_.runtime.get_random() | 1;
  } else if (request.import_id() != current_id) {
    co_return make_error(ErrorCode::kNotFound,
                         "import_id={:016x} of group_id={} is not in progress", request.import_id(),
                         group_id);
  }
  proto::ImportGroupResponse response;
  response.set_import_id(current_id);
  proto::KeyValueRecordList list;
  list.mutable_records()->Swap(request.mutable_records());
  QFS_CO_RETURN_IF_ERROR(
      co_await storage_.write_encoded_records(current_id, list.SerializeAsString()));
  if (!request.is_last()) co_return response;

  QFS_CO_ASSIGN_OR_RETURN(const auto old_replica, get_replica(group_id));
  QFS_CO_RETURN_IF_ERROR(check_new_lineage(*old_replica, request.lineage()));
  QFS_CO_ASSIGN_OR_RETURN(raft::Membership membership, make_recovery_membership(group_id));
  const uint64_t last_index =
      std::max(request.last_index(), old_replica->get_consensus().get_log().get_last_index());
  proto::RaftState state = make_initial_state(membership, last_index + 1);
  commit_first_command(request.first_command(), state);
  StoredReplica stored = make_stored_replica(group_id, request.lineage(), state);
  stored.descriptor.set_data_id(std::exchange(current_id, 0));
  QFS_LOG_WARNING("group_id={}: replacing the state with imported records", group_id);
  const auto replica = start_new_replica(std::move(stored), raft::StartMode::kFounding);
  lock.reset();
  QFS_CO_RETURN_IF_ERROR(co_await replica->wait_until_initialized());
  co_return response;
}

Task<Result<void>> ReplicaSet::recover_group(proto::RecoverGroupRequest request) {
  const GroupId group_id = request.group_id();
  co_await wait_for_lineage(group_id, request.lineage());
  auto lock = co_await storage_.lock_descriptors();
  QFS_CO_ASSIGN_OR_RETURN(const auto old_replica, get_replica(group_id));
  QFS_CO_RETURN_IF_ERROR(check_new_lineage(*old_replica, request.lineage()));
  if (old_replica->get_consensus().get_log().get_last_index() == 0 &&
      !old_replica->get_descriptor().has_superseded()) {
    co_return make_error(ErrorCode::kNotFound, "the replica of group_id={} is empty", group_id);
  }
  QFS_CO_ASSIGN_OR_RETURN(const raft::Membership membership, make_recovery_membership(group_id));
  QFS_CO_ASSIGN_OR_RETURN(const auto source, co_await stop_and_save_replica(old_replica));

  proto::RaftState state = source->state().raft_state();
  state.set_term(state.term() + 1);
  state.set_voted_for(0);
  raft::encode_entry({state.term(), raft::EntryKind::kMembership,
                      Buffer::copy_from(membership.SerializeAsString())},
                     *state.mutable_entries());
  commit_first_command(request.first_command(), state);
  StoredReplica stored = make_stored_replica(group_id, request.lineage(), state);
  stored.descriptor.set_data_id(source->state().data_id());
  QFS_LOG_WARNING("group_id={}: recovering as the only voter, with last_index={}", group_id,
                  source->status().last_index());
  const auto replica = start_new_replica(std::move(stored), raft::StartMode::kFounding);
  lock.reset();
  co_return co_await replica->wait_until_initialized();
}

}  // namespace quorumfs
