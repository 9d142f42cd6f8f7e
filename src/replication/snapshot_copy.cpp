#include "replication/snapshot_copy.h"

#include <bit>

#include "io/runtime/run_all_to_completion.h"
#include "protocol/replication_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kPageTimeout = 10s;
constexpr Duration kRetryDelay = 200ms;
// From this page on, the store is flushed whenever the page count has doubled. A crash then loses
// at most half of the progress, and a long copy causes few flushes.
constexpr uint64_t kFirstFlushPageCount = 4;
// A slow node is often the reason for a move. So a replaced member gets only this much time in
// total, and this much more per page, which is 10 MiB/s.
constexpr Duration kReplacedMemberTimeout = 3s;
constexpr Duration kReplacedMemberPageTime = 25ms;

std::optional<Peer> find_replaced_member(const ReplicaEnvironment& environment, GroupId group_id) {
  const ClusterView& view = environment.cluster_view;
  const proto::GroupRecord* group = view.find_group(group_id);
  if (group == nullptr || group->joining_node_id() != environment.node_id) return std::nullopt;
  const proto::NodeRecord* node = view.find_node(group->leaving_node_id());
  if (node == nullptr || node->state() != proto::NODE_STATE_UP) return std::nullopt;
  return view.find_peer(node->node_id());
}

class SnapshotCopy {
 public:
  SnapshotCopy(ReplicaEnvironment& environment, const RaftReplica& replica, Peer source,
               bool is_leader, CopyPosition position)
      : environment_(environment),
        replica_(replica),
        source_(std::move(source)),
        is_leader_(is_leader),
        position_(std::move(position)) {
    page_.set_snapshot_id(position_.snapshot_id);
    page_.set_next_key(position_.next_key);
  }

  Task<Result<proto::SnapshotMetadata>> copy_pages() {
    QFS_CO_RETURN_IF_ERROR(co_await fetch_next_page());
    for (bool is_last_page = false; !is_last_page;) {
      is_last_page = page_.next_key().empty();
      position_.snapshot_id = page_.snapshot_id();
      position_.next_key = page_.next_key();
      std::vector<Task<Result<void>>> steps;
      steps.push_back(store_records(std::move(*page_.mutable_encoded_records())));
      if (!is_last_page) steps.push_back(fetch_next_page());
      QFS_CO_RETURN_IF_ERROR(co_await run_all_to_completion(std::move(steps)));
    }
    co_return page_.metadata();
  }

 private:
  Task<Result<void>> fetch_next_page() {
    proto::ReadSnapshotRequest request;
    request.set_group_id(replica_.get_group_id());
    request.set_snapshot_id(page_.snapshot_id());
    request.set_start_key(page_.next_key());
    const TimePoint first_attempt_time = runtime_.get_time();
    while (true) {
      const Deadline deadline =
          is_leader_ ? runtime_.get_time() + kPageTimeout : first_attempt_time + remaining_time_;
      auto page = co_await environment_.rpc_client.call(source_, kReadSnapshot, request, deadline,
                                                        Lane::kBulk);
      if (page) {
        remaining_time_ =
            std::min(deadline - runtime_.get_time() + kReplacedMemberPageTime, kPageTimeout);
        page_ = std::move(*page);
        co_return check_lineage();
      }
      if (!should_retry(page.error(), first_attempt_time)) co_return Failure(page.error());
      co_await runtime_.sleep_for(kRetryDelay);
    }
  }

  // If another source exists, this one gets as much time as the copied pages have taken.
  bool should_retry(const Error& error, TimePoint first_attempt_time) const {
    if (page_.snapshot_id() == 0 || error.code == ErrorCode::kNotFound) return false;
    if (!is_leader_) return runtime_.get_time() < first_attempt_time + remaining_time_;
    const NodeId leader_id = replica_.get_leader_id();
    return leader_id == 0 || leader_id == source_.node_id ||
           runtime_.get_time() - first_attempt_time < first_attempt_time - start_time_;
  }

  Result<void> check_lineage() const {
    const uint64_t lineage = replica_.get_descriptor().lineage();
    if (page_.lineage() == lineage) return {};
    return make_error(ErrorCode::kConflict, "expected lineage={}, actual {}", lineage,
                      page_.lineage());
  }

  Task<Result<void>> store_records(std::string encoded_records) {
    runtime_.get_metrics()
        .get_counter("raft_snapshot_received_bytes_total", "Records copied from other replicas")
        .Increment(encoded_records.size());
    ReplicaStorage& storage = environment_.storage;
    QFS_CO_RETURN_IF_ERROR(
        co_await storage.write_encoded_records(position_.data_id, std::move(encoded_records)));
    QFS_CO_RETURN_IF_ERROR(co_await storage.write_copy_position(position_));
    ++page_count_;
    if (page_count_ < kFirstFlushPageCount || !std::has_single_bit(page_count_))
      co_return Result<void>();
    co_return co_await storage.flush_store();
  }

  ReplicaEnvironment& environment_;
  Runtime& runtime_ = environment_.runtime;
  const RaftReplica& replica_;
  const Peer source_;
  // At the start of the copy.
  const bool is_leader_;
  // Of a source other than the leader.
  Duration remaining_time_ = kReplacedMemberTimeout;
  // Follows the page that is being stored.
  CopyPosition position_;
  uint64_t page_count_ = 0;
  const TimePoint start_time_ = runtime_.get_time();
  proto::ReadSnapshotResponse page_;
};

}  // namespace

Task<Result<proto::SnapshotMetadata>> copy_snapshot(ReplicaEnvironment& environment,
                                                    const RaftReplica& replica,
                                                    CopyPosition position, CopySource source) {
  std::optional<Peer> peer;
  if (source == CopySource::kReplacedMember)
    peer = find_replaced_member(environment, replica.get_group_id());
  if (!peer) peer = environment.cluster_view.find_peer(replica.get_leader_id());
  if (!peer) co_return make_error(ErrorCode::kUnavailable, "the leader's address is unknown");
  const bool is_leader = peer->node_id == replica.get_leader_id();
  SnapshotCopy copy(environment, replica, std::move(*peer), is_leader, std::move(position));
  co_return co_await copy.copy_pages();
}

}  // namespace quorumfs
