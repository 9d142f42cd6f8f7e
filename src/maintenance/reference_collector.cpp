#include "maintenance/reference_collector.h"

#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

// A round costs one request per partition, so it waits for further segments in proportion.
constexpr Duration kBatchDelayPerPartition = 5ms;
constexpr Duration kMinBatchDelay = 20ms;
constexpr Duration kMaxBatchDelay = 1s;
constexpr size_t kMaxRoundLength = 4096;

}  // namespace

ReferenceCollector::ReferenceCollector(Runtime& runtime, GroupClient& group_client,
                                       const ClusterView& view)
    : group_client_(group_client),
      view_(view),
      batcher_(
          runtime, kMaxRoundLength, kMinBatchDelay,
          [this](int, std::vector<SegmentId> ids) { return run_round(std::move(ids)); },
          /*max_running_count=*/1) {}

Task<Result<std::vector<SegmentReferences>>> ReferenceCollector::collect_references(
    std::vector<SegmentId> segment_ids) {
  QFS_CO_RETURN_IF_ERROR(check_map_covers_segments(*view_.get_map(), segment_ids));
  std::vector<Batcher::Future> futures;
  futures.reserve(segment_ids.size());
  for (const SegmentId segment_id : segment_ids) futures.push_back(submit_segment(segment_id));
  std::vector<SegmentReferences> references;
  for (Batcher::Future& future : futures) {
    QFS_CO_ASSIGN_OR_RETURN(references.emplace_back(), co_await future.take_answer());
  }
  co_return references;
}

Task<Result<SegmentReferences>> ReferenceCollector::collect_segment_references(
    SegmentId segment_id) {
  QFS_CO_RETURN_IF_ERROR(check_map_covers_segments(*view_.get_map(), {&segment_id, 1}));
  co_return co_await submit_segment(segment_id).take_answer();
}

Task<std::vector<std::optional<SegmentReferences>>> ReferenceCollector::query_references(
    std::vector<ReferenceQuery> queries, PartitionErrors& errors) {
  std::map<size_t, Batcher::Future> futures;
  for (size_t i = 0; i < queries.size() && errors.empty(); ++i) {
    if (queries[i].partition_ids.size() < view_.get_map()->partition_count()) continue;
    futures.emplace(i, submit_segment(queries[i].segment_id));
    queries[i].partition_ids.clear();
  }
  auto answers = co_await quorumfs::query_references(group_client_, std::move(queries), errors,
                                                     &query_budget_);
  for (auto& [index, future] : futures) {
    Result<SegmentReferences> references = co_await future.take_answer();
    answers[index] = references ? std::optional(std::move(*references)) : std::nullopt;
    if (!references) errors.try_emplace(last_failed_partition_id_, references.error());
  }
  co_return answers;
}

ReferenceCollector::Batcher::Future ReferenceCollector::submit_segment(SegmentId segment_id) {
  batcher_.set_delay(
      std::clamp<Duration>(view_.get_map()->partition_count() * kBatchDelayPerPartition,
                           kMinBatchDelay, kMaxBatchDelay));
  return batcher_.submit_item(0, segment_id);
}

Task<Result<std::vector<SegmentReferences>>> ReferenceCollector::run_round(
    std::vector<SegmentId> segment_ids) {
  const uint32_t partition_count = view_.get_map()->partition_count();
  if (partition_count == 0) co_return make_error(ErrorCode::kUnavailable, "no cluster map yet");
  // The seal and the first mark of a segment ask at the same time.
  std::map<SegmentId, SegmentReferences> totals;
  std::vector<ReferenceTarget> targets;
  for (const SegmentId segment_id : std::set(segment_ids.begin(), segment_ids.end())) {
    targets.push_back({segment_id, &totals[segment_id]});
  }
  PartitionId next_partition_id = has_last_round_failed_
                                      ? last_failed_partition_id_
                                      : Runtime::get_current().get_random_below(partition_count);
  const auto add_next_partition = [&](size_t) -> Task<Result<void>> {
    const PartitionId partition_id = next_partition_id++ % partition_count;
    const Result<void> result =
        co_await add_partition_references(group_client_, partition_id, targets, &round_budget_);
    if (result) co_return result;
    has_last_round_failed_ = true;
    last_failed_partition_id_ = partition_id;
    co_return Failure(make_partition_error(partition_id, result.error()));
  };
  // While a partition is down or overloaded, the answers of the others would be discarded.
  size_t remaining_count = partition_count;
  if (std::exchange(has_last_round_failed_, false)) {
    QFS_CO_RETURN_IF_ERROR(co_await add_next_partition(--remaining_count));
  }
  QFS_CO_RETURN_IF_ERROR(
      co_await run_until_error(remaining_count, kMaxConcurrentPartitionCalls, add_next_partition));
  std::vector<SegmentReferences> references;
  references.reserve(segment_ids.size());
  for (const SegmentId segment_id : segment_ids) references.push_back(totals[segment_id]);
  co_return references;
}

}  // namespace quorumfs
