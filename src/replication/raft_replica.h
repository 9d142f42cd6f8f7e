#pragma once

#include <array>
#include <deque>

#include "io/runtime/compute_pool.h"
#include "raft/consensus.h"
#include "replication/buffered_group_store.h"
#include "replication/commit_time_estimator.h"
#include "replication/group_host.h"
#include "replication/message_batcher.h"
#include "replication/slow_journal_table.h"
#include "replication/store_prefetcher.h"

namespace quorumfs {

// What the replicas of one node share.
struct ReplicaEnvironment {
  Runtime& runtime;
  RpcClient& rpc_client;
  ClusterView& cluster_view;
  ReplicaStorage& storage;
  MessageBatcher& batcher;
  const SlowJournalTable& slow_journals;
  NodeId node_id;
  ReplicationOptions options;
  GroupHost::StateMachineFactory state_machine_factory;
  std::deque<GroupHost::LeaderTask> leader_tasks;
  // The size of the replicas' logs beyond `options.retained_log_bytes` each.
  uint64_t catch_up_log_bytes = 0;
  ComputePool apply_threads{runtime, options.max_apply_thread_count};
  StorePrefetcher prefetcher{runtime, storage};
};

// Connects one group's raft::Consensus to the journal, the network and the state machine.
class RaftReplica final : public Replica {
 public:
  RaftReplica(ReplicaEnvironment& environment, StoredReplica stored, raft::StartMode mode);
  ~RaftReplica() override;

  // Starts a replica that was read from the disk.
  void resume();
  // Starts a replica that is not on the disk yet. It acknowledges nothing until it is.
  void initialize(std::string_view initial_command);
  // Ends all activity, except for a work item that waits for the disk, and fails all waiting calls.
  void stop();
  // Destruction of a stopped replica blocks the event loop until this would return.
  Task<void> wait_until_unblocked();
  // Running handlers may read the records until then. No stored descriptor may refer to them.
  void erase_records_on_destruction(std::set<uint64_t> data_ids) {
    erased_data_ids_ = std::move(data_ids);
  }
  bool is_stopped() const { return is_stopped_ || environment_.storage.get_failure(); }

  GroupId get_group_id() const override { return descriptor_.group_id(); }
  Strand& get_runtime() override { return strand_; }
  GroupStore& get_store() override { return store_; }
  StateMachine& get_state_machine() override { return *state_machine_; }
  Task<Result<std::string>> propose(std::string command, Deadline deadline,
                                    Priority priority) override;
  TimePoint estimate_commit_time() const override;
  Task<Result<void>> wait_for_read_barrier(Deadline deadline) override;
  bool is_leader() const override { return leadership_term_ != 0; }
  NodeId get_leader_id() const override { return consensus_.get_leader_id(); }
  uint64_t get_term() const override { return consensus_.get_term(); }
  proto::ReplicaStatus get_status() const override;

  void handle_message(NodeId sender_id, const proto::RaftMessage& message);
  Leadership get_leadership() const { return {descriptor_.lineage(), get_term(), get_leader_id()}; }
  // At `deadline`, returns a leadership that is not later, or nullopt if no leader is known.
  Task<std::optional<Leadership>> wait_for_later_leader(Leadership known_leadership,
                                                        Deadline deadline);
  // Returns the leader's id, which is this node's only if is_leader() or the group is not writable.
  // Waits a short time for one.
  // Errors: kUnavailable.
  Task<Result<NodeId>> wait_for_leader(Deadline deadline);
  // Runs `call`, a request to the current leader. Cancels it soon after another has taken over.
  Task<void> run_until_leader_changes(Task<void> call);
  // Like wait_for_read_barrier(), but also in a suspended group.
  Task<Result<void>> wait_for_read_index(Deadline deadline);
  // See kPauseProposals.
  Task<Result<proto::PauseProposalsResponse>> pause_proposals(Duration duration, Deadline deadline);
  // Errors: kUnavailable if the cluster map suspends this group.
  Result<void> check_not_suspended() const;
  // Errors: kUnavailable if this group is suspended or awaits voters.
  Result<void> check_writable() const;
  // True if one read of the disk has taken so long that other replicas should serve the group.
  bool is_stalled() const {
    return strand_.get_blocked_duration() >= environment_.options.election_timeout;
  }
  bool has_frequent_cache_misses() const { return cache_miss_rate_.is_high(runtime_.get_time()); }
  // See StorePrefetcher::start_prefetch().
  std::shared_ptr<Event> start_prefetch(PrefetchFunction function);
  // True if this replica does not lead, and has answered the proposals that it appended.
  bool has_handed_over() const {
    return consensus_.get_leader() == nullptr && pending_proposals_.empty();
  }
  // Returns the consensus for an input, and schedules the processing of its effects.
  raft::Consensus& update_consensus();
  const raft::Consensus& get_consensus() const { return consensus_; }
  const proto::ReplicaDescriptor& get_descriptor() const { return descriptor_; }

  // Writes the descriptor and the buffered records to the store, if they have changed. They are
  // durable after the store's next flush.
  Task<Result<void>> save_state();
  // Does so unconditionally. Requires ReplicaStorage::lock_descriptors().
  Task<Result<void>> write_descriptor() { return strand_.run_task(write_descriptor_in_strand()); }
  // Returns once the state from initialize() is durable.
  Task<Result<void>> wait_until_initialized();

 private:
  struct PendingProposal : ListHook {
    raft::LogPosition position;
    std::optional<Result<std::string>> result;
    WaitQueue completed;
  };

  // raft_replica.cpp
  void handle_strand_unblocked();
  void cancel_tasks();
  void advance();
  void send_messages();
  void discard_applied_entries();
  void update_leadership();

  // raft_replica_apply.cpp
  void run_disk_read(absl::FunctionRef<void()> read);
  void record_cache_misses(uint64_t miss_count);
  void prefetch_entries();
  bool is_write_buffer_full() const;
  bool is_apply_backlog_full() const;
  bool can_apply_on_thread() const;
  void schedule_apply();
  uint64_t get_apply_limit() const;
  void apply_entries();
  void apply_entries_on_thread(uint64_t last_index);
  void apply_entry(uint64_t index);

  // raft_replica_requests.cpp
  Failure make_unavailable_error() const;
  Deadline get_leader_wait_deadline(Deadline deadline) const;
  Task<Result<void>> wait_until_applied(uint64_t index, Deadline deadline);
  bool is_suspended() const;
  bool is_writable() const;
  bool is_overloaded() const;
  void complete_proposal(Result<std::string> result);
  void abandon_proposals(std::string_view reason);

  // raft_replica_persistence.cpp
  void write_journal();
  Task<void> complete_journal_writes();
  Task<Result<void>> write_descriptor_in_strand();
  Task<void> flush_write_buffer();
  Task<void> create_initial_state(std::string initial_command);
  Task<void> replace_state_from_leader();
  Task<Result<void>> fetch_and_install_snapshot();

  ReplicaEnvironment& environment_;
  Runtime& runtime_;
  // Without raft_state. `applied` and `write_number` are those of the last save.
  proto::ReplicaDescriptor descriptor_;
  raft::Consensus consensus_;
  Strand strand_{runtime_, [this] { handle_strand_unblocked(); }};
  // The versions that a blocked work item may still refer to.
  std::vector<std::shared_ptr<const proto::ClusterMap>> pinned_maps_;
  BufferedGroupStore store_;
  uint64_t applied_index_;
  uint64_t write_number_;
  // This replica's part of ReplicaEnvironment::catch_up_log_bytes.
  uint64_t catch_up_log_bytes_ = 0;
  std::set<uint64_t> erased_data_ids_;
  bool is_stopped_ = false;
  // Journal records are held back until the descriptor that they continue is durable.
  bool is_descriptor_durable_ = true;
  bool is_flushing_write_buffer_ = false;
  bool is_fetching_snapshot_ = false;
  bool has_started_copy_ = false;
  // The journal sequence of each outstanding write.
  std::deque<uint64_t> journal_sequences_;
  std::vector<raft::OutgoingMessage> outgoing_messages_;
  TimePoint last_apply_time_;
  CacheMissRate cache_miss_rate_;
  uint64_t prefetched_index_ = 0;

  // The term in which the state machine was told that it leads, or 0.
  uint64_t leadership_term_ = 0;
  // The term, the leader and whether it is transferring, as last announced to `leader_changed_`.
  std::tuple<uint64_t, NodeId, bool> announced_leader_;
  uint64_t announced_read_id_ = 0;
  // Ordered by position.
  IntrusiveList<PendingProposal> pending_proposals_;
  CommitTimeEstimator commit_time_estimator_;
  TimePoint pause_end_time_;
  Semaphore proposal_slots_{environment_.options.max_pending_proposals};
  Semaphore background_slots_;
  uint32_t background_proposal_count_ = 0;
  prometheus::Counter& proposal_counter_;
  prometheus::Counter& leadership_counter_;
  // Indexed by raft::ElectionCause.
  std::array<prometheus::Counter*, raft::kElectionCauseCount> election_counters_{};

  WaitQueue leader_changed_;
  WaitQueue read_progressed_;
  WaitQueue journal_written_;
  WaitQueue descriptor_persisted_;
  Callback advance_callback_{[this] { advance(); }, WorkSource::kRaft};
  Callback timer_{[this] { update_consensus(); }};
  Callback apply_callback_{[this] { apply_entries(); }, WorkSource::kApply};
  std::unique_ptr<StateMachine> state_machine_;
  TaskScope leader_tasks_{strand_};
  TaskScope state_tasks_{strand_};
  TaskScope journal_task_{runtime_};
};

}  // namespace quorumfs
