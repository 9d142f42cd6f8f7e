#include "maintenance/repair/fragment_prober.h"

#include "common/stripe_geometry.h"
#include "metadata/segments/segment_layout.h"
#include "protocol/storage_methods.h"

namespace quorumfs {

namespace {
constexpr Duration kSlowLatency = 250ms;
}  // namespace

proto::FragmentId make_fragment_id(SegmentId segment_id, uint32_t shard_index) {
  proto::FragmentId fragment;
  fragment.set_segment_id(segment_id);
  fragment.set_shard_index(shard_index);
  return fragment;
}

FragmentProber::FragmentProber(RpcClient& rpc_client, ClusterView& cluster_view,
                               ProbePacer* unsealed_pacer, ProbePacer* sealed_pacer)
    : rpc_client_(rpc_client),
      cluster_view_(cluster_view),
      unsealed_pacer_(unsealed_pacer),
      sealed_pacer_(sealed_pacer),
      batcher_(rpc_client.get_runtime(), ProbePacer::kMaxStepProbeCount, ProbePacer::kStepDuration,
               std::bind_front(&FragmentProber::fetch_ranges, this)) {}

Task<SegmentSnapshot> FragmentProber::probe_segment(proto::SegmentLayout layout,
                                                    bool is_index_only) {
  // All nodes are asked at the same time, or those asked first would seem to lack the later writes.
  const Deadline short_deadline = rpc_client_.get_runtime().get_time() + kSlowLatency;
  std::vector<FragmentState> fragments;
  std::vector<decltype(batcher_)::Future> futures;
  for (const proto::FragmentLocation& location : layout.locations()) {
    if (location.shard_index() >= kShardCount || fragments.size() == kMaxLocationCount) continue;
    fragments.push_back({.location = location});
    futures.push_back(
        batcher_.submit_item({location.node_id(), is_index_only},
                             make_fragment_id(layout.segment_id(), location.shard_index())));
  }
  for (size_t i = 0; i < fragments.size(); ++i) {
    const NodeId node_id = fragments[i].location.node_id();
    auto answer = co_await futures[i].take_answer(
        histories_[node_id].has_last_probe_failed ? short_deadline : kNoDeadline);
    if (answer) fragments[i].ranges = std::move(answer->ranges);
    fragments[i].may_hold_unlisted_ranges =
        fragments[i].ranges ? answer->is_partial : cluster_view_.find_node(node_id) != nullptr;
    fragments[i].is_slow = is_node_slow(node_id);
  }
  co_return SegmentSnapshot(std::move(fragments));
}

Task<SegmentSnapshot> FragmentProber::probe_record(const proto::SegmentRecord& record,
                                                   bool checks_file_lengths) {
  if (ProbePacer* pacer = record.is_sealed() ? sealed_pacer_ : unsealed_pacer_)
    co_await pacer->wait_for_step(record.layout());
  const bool is_index_only =
      !checks_file_lengths && record.is_sealed() && record.layout().locations_size() == kShardCount;
  co_return co_await probe_segment(record.layout(), is_index_only);
}

void FragmentProber::report_slow_node(NodeId node_id) {
  histories_[node_id].slowness_breaker.record_failure(rpc_client_.get_runtime().get_time());
}

bool FragmentProber::is_node_slow(NodeId node_id) const {
  const auto history = histories_.find(node_id);
  return history != histories_.end() &&
         history->second.slowness_breaker.is_open(rpc_client_.get_runtime().get_time());
}

Task<Result<FragmentProber::Answers>> FragmentProber::fetch_ranges(
    Destination destination, std::vector<proto::FragmentId> fragments) {
  const NodeId node_id = destination.node_id;
  const proto::NodeRecord* node = cluster_view_.find_node(node_id);
  if (node == nullptr || node->state() != proto::NODE_STATE_UP) {
    co_return make_error(ErrorCode::kNotSent, "node_id={:#x} is not up", node_id);
  }
  proto::GetDurableRangesRequest request;
  request.set_is_index_only(destination.is_index_only);
  request.mutable_fragments()->Add(fragments.begin(), fragments.end());
  const TimePoint start_time = rpc_client_.get_runtime().get_time();
  const auto response = co_await rpc_client_.call(
      *cluster_view_.find_peer(node_id), kGetDurableRanges, request, start_time + kProbeTimeout);
  if (has_error(response, ErrorCode::kTooLarge)) {
    co_return co_await fetch_ranges_in_halves(destination, std::move(fragments));
  }
  histories_[node_id].has_last_probe_failed = !response;
  if (!response || rpc_client_.get_runtime().get_time() > start_time + kSlowLatency) {
    report_slow_node(node_id);
  }
  if (!response) co_return Failure(response.error());
  Answers answers;
  for (const proto::RangeList& list : response->ranges()) {
    QFS_CO_ASSIGN_OR_RETURN(answers.emplace_back().ranges, RangeSet::from_proto(list));
  }
  for (const uint32_t index : response->unanswered_indexes()) {
    if (index < answers.size()) answers[index].ranges.reset();
  }
  for (const uint32_t index : response->partial_indexes()) {
    if (index < answers.size()) answers[index].is_partial = true;
  }
  co_return answers;
}

Task<Result<FragmentProber::Answers>> FragmentProber::fetch_ranges_in_halves(
    Destination destination, std::vector<proto::FragmentId> fragments) {
  if (fragments.size() == 1) co_return Answers(1);
  const auto middle = fragments.begin() + static_cast<ptrdiff_t>(fragments.size() / 2);
  QFS_CO_ASSIGN_OR_RETURN(Answers answers,
                          co_await fetch_ranges(destination, {fragments.begin(), middle}));
  QFS_CO_ASSIGN_OR_RETURN(const Answers rest,
                          co_await fetch_ranges(destination, {middle, fragments.end()}));
  answers.insert(answers.end(), rest.begin(), rest.end());
  co_return answers;
}

}  // namespace quorumfs
