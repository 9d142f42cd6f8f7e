#include "replication/witnessed_reader.h"

#include <algorithm>

#include "io/task_scope.h"
#include "raft/membership.h"
#include "replication/methods.h"
#include "replication/routing_header.h"
#include "rpc/error_record.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxSerialReadGap = 20ms;
// One read and the extent query of its read-ahead.
constexpr int kMaxSerialConcurrency = 2;
// An attempt is abandoned after this multiple of the mean latency, plus the margin.
constexpr int kTimeoutLatencyFactor = 3;
constexpr Duration kTimeoutMargin = 1ms;
constexpr Duration kMaxTimeout = 50ms;
// Failures are transient. A refusal implies many readers, whose admission requests must be rare.
constexpr std::pair<Duration, Duration> kFailureBackoffRange{2ms, 500ms};
constexpr std::pair<Duration, Duration> kRefusalBackoffRange{200ms, 8s};

std::optional<proto::ReadCertificate> parse_certificate(
    const std::optional<Result<Buffer>>& payload) {
  proto::ReadCertificate certificate;
  if (!payload || !*payload ||
      !certificate.ParseFromArray((*payload)->data(), static_cast<int>((*payload)->size()))) {
    return std::nullopt;
  }
  return certificate;
}

}  // namespace

WitnessedReader::RunningRead::RunningRead(WitnessedReader& reader) : reader_(reader) {
  const bool is_serial = ++reader.running_read_count_ <= kMaxSerialConcurrency &&
                         reader.runtime_.get_time() < reader.last_end_time_ + kMaxSerialReadGap;
  reader.serial_read_count_ = is_serial ? reader.serial_read_count_ + 1 : 0;
}

WitnessedReader::RunningRead::~RunningRead() {
  --reader_.running_read_count_;
  reader_.last_end_time_ = reader_.runtime_.get_time();
}

WitnessedReader::WitnessedReader(RpcClient& rpc_client, ClusterView& cluster_view,
                                 GroupClient& group_client, uint32_t min_serial_read_count)
    : rpc_client_(rpc_client),
      runtime_(rpc_client.get_runtime()),
      cluster_view_(cluster_view),
      group_client_(group_client),
      min_serial_read_count_(min_serial_read_count),
      member_offset_(runtime_.get_random() >> 1),
      confirmed_counter_(runtime_.get_metrics().get_counter(
          "client_witnessed_reads_total", "Metadata reads that witnesses confirmed")),
      unconfirmed_counter_(runtime_.get_metrics().get_counter(
          "client_unconfirmed_reads_total",
          "Metadata reads that were repeated because the leader or a witness was late or failed")) {
}

std::optional<Peer> WitnessedReader::select_leader(GroupId group_id) {
  if (min_serial_read_count_ == 0 || serial_read_count_ < min_serial_read_count_ ||
      runtime_.get_time() < groups_[group_id].resume_time) {
    return std::nullopt;
  }
  return cluster_view_.find_peer(group_client_.get_presumed_leader(group_id));
}

WitnessedReader::WitnessList WitnessedReader::select_witnesses(GroupId group_id,
                                                               NodeId leader_id) const {
  const proto::GroupRecord* group = cluster_view_.find_group(group_id);
  const size_t member_count = group != nullptr ? group->member_ids_size() : 0;
  // The time of the last failure, and the rotated member index.
  absl::InlinedVector<std::tuple<TimePoint, size_t, NodeId>, kVoterCount> candidates;
  for (size_t i = 0; i < member_count; ++i) {
    const NodeId node_id = group->member_ids(static_cast<int>((member_offset_ + i) % member_count));
    if (node_id == leader_id || cluster_view_.find_node(node_id) == nullptr) continue;
    const auto failure = witness_failure_times_.find(node_id);
    candidates.emplace_back(failure != witness_failure_times_.end() ? failure->second : TimePoint(),
                            i, node_id);
  }
  std::ranges::sort(candidates);
  WitnessList witnesses(std::min(member_count / 2, candidates.size()));
  for (size_t i = 0; i < witnesses.size(); ++i) witnesses[i].node_id = std::get<2>(candidates[i]);
  return witnesses;
}

Task<std::optional<Result<void>>> WitnessedReader::try_read(GroupId group_id, NodeId leader_id,
                                                            const SendRequest& send_request,
                                                            Deadline deadline) {
  GroupState& group = groups_[group_id];
  const ReadProof proof = group.is_admitted ? ReadProof::kWitnessed : ReadProof::kAdmissionRequest;
  WitnessList witnesses = group.is_admitted ? select_witnesses(group_id, leader_id) : WitnessList();
  std::optional<Result<Buffer>> payload;
  const TimePoint start_time = runtime_.get_time();
  {
    TaskScope requests(runtime_);
    requests.spawn(detail::store_result(
        send_request(encode_routing_header({.group_id = group_id, .read_proof = proof})), payload));
    proto::GetTermRequest request;
    request.set_group_id(group_id);
    for (Witness& witness : witnesses) {
      requests.spawn(detail::store_result(
          rpc_client_.call(*cluster_view_.find_peer(witness.node_id), kGetTerm, request, deadline),
          witness.term));
    }
    const Duration timeout =
        std::min(kTimeoutLatencyFactor * mean_latency_ + kTimeoutMargin, kMaxTimeout);
    co_await requests.join(std::min(deadline, start_time + timeout));
  }
  mean_latency_ += (std::min(runtime_.get_time() - start_time, kMaxTimeout) - mean_latency_) / 16;

  const std::optional<proto::ReadCertificate> certificate = parse_certificate(payload);
  if (certificate) group.is_admitted = certificate->is_admitted();
  if (!certificate ||
      (!certificate->has_passed_barrier() && !check_witnesses(*certificate, witnesses))) {
    unconfirmed_counter_.Increment();
    extend_backoff(group, kFailureBackoffRange);
    co_return std::nullopt;
  }
  if (!certificate->has_passed_barrier()) confirmed_counter_.Increment();
  if (!group.is_admitted) {
    extend_backoff(group, certificate->has_term() ? kRefusalBackoffRange : kFailureBackoffRange);
  } else if (proof == ReadProof::kWitnessed) {
    group.backoff = 0s;
  }
  if (certificate->has_error()) co_return Failure(parse_error_record(certificate->error()));
  co_return Result<void>();
}

bool WitnessedReader::check_witnesses(const proto::ReadCertificate& certificate,
                                      const WitnessList& witnesses) {
  // The leader is always a voter.
  int confirmation_count = 1;
  for (const auto& [node_id, term] : witnesses) {
    if (term && *term && (*term)->lineage() == certificate.term().lineage() &&
        (*term)->term() == certificate.term().term() &&
        raft::is_voter(certificate.membership(), node_id)) {
      ++confirmation_count;
    } else {
      witness_failure_times_[node_id] = runtime_.get_time();
    }
  }
  return certificate.has_membership() &&
         confirmation_count >= raft::get_quorum_size(certificate.membership());
}

void WitnessedReader::extend_backoff(GroupState& group, std::pair<Duration, Duration> range) {
  group.backoff = std::clamp(2 * group.backoff, range.first, range.second);
  group.resume_time = runtime_.get_time() + runtime_.add_jitter(group.backoff);
}

}  // namespace quorumfs
