#include "replication/snapshot_copy.h"

#include "io/runtime/run_all_to_completion.h"
#include "protocol/replication_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kPageTimeout = 10s;
constexpr Duration kRetryDelay = 200ms;

class SnapshotCopy {
 public:
  SnapshotCopy(ReplicaEnvironment& environment, const RaftReplica& replica, Peer source,
               uint64_t data_id)
      : environment_(environment),
        replica_(replica),
        source_(std::move(source)),
        data_id_(data_id) {}

  Task<Result<proto::SnapshotMetadata>> copy_pages() {
    QFS_CO_RETURN_IF_ERROR(co_await fetch_next_page());
    for (bool is_last_page = false; !is_last_page;) {
      is_last_page = page_.next_key().empty();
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
      auto page = co_await environment_.rpc_client.call(
          source_, kReadSnapshot, request, runtime_.get_time() + kPageTimeout, Lane::kBulk);
      if (page) {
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
    return environment_.storage.write_encoded_records(data_id_, std::move(encoded_records));
  }

  ReplicaEnvironment& environment_;
  Runtime& runtime_ = environment_.runtime;
  const RaftReplica& replica_;
  const Peer source_;
  const uint64_t data_id_;
  const TimePoint start_time_ = runtime_.get_time();
  proto::ReadSnapshotResponse page_;
};

}  // namespace

Task<Result<proto::SnapshotMetadata>> copy_snapshot(ReplicaEnvironment& environment,
                                                    const RaftReplica& replica, uint64_t data_id) {
  std::optional<Peer> leader = environment.cluster_view.find_peer(replica.get_leader_id());
  if (!leader) co_return make_error(ErrorCode::kUnavailable, "the leader's address is unknown");
  SnapshotCopy copy(environment, replica, std::move(*leader), data_id);
  co_return co_await copy.copy_pages();
}

}  // namespace quorumfs
