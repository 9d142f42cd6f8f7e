#include "maintenance/reclamation/segment_marker.h"

#include "maintenance/partition_calls.h"
#include "metadata/segments/segment_service.h"
#include "protocol/controller_methods.h"
#include "protocol/metadata_methods.h"
#include "protocol/segment_methods.h"

namespace quorumfs {

namespace {
constexpr size_t kMarkBatchLength = 128;

struct Mark {
  SegmentTable::MarkRequest request;
  // Present if the mark asks only the segment's ReferringPartitions.
  std::optional<Epoch> recorded_watermark;
};
}  // namespace

SegmentMarker::SegmentMarker(const LeaderContext& context, const EpochTracker& epochs,
                             SegmentMonitor& monitor, FragmentSweeper& sweeper)
    : context_(context),
      epochs_(epochs),
      monitor_(monitor),
      sweeper_(sweeper),
      deleted_segment_counter_(context.runtime.get_metrics().get_counter(
          "reclaimed_segments_total", "Segments that were deleted")),
      reclaimed_bytes_counter_(context.runtime.get_metrics().get_counter(
          "reclaimed_bytes_total", "Fragment bytes of the sealed segments that were deleted")) {}

Task<Result<void>> SegmentMarker::forward_hints() {
  const PartitionId partition_id = context_.get_partition_id();
  PartitionErrors errors;
  proto::ListHintsRequest request;
  request.set_segment_epoch_limit(context_.partition.get_commit_watermark());
  request.set_segment_limit(kMaxSegmentBatchLength);
  for (bool has_more = true; has_more;) {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::HintList hints,
        co_await query_partition(context_.group_client, partition_id, kListHints, request));
    if (hints.segments().empty()) break;
    has_more = hints.segments_size() == kMaxSegmentBatchLength;
    request.set_start_segment_id(hints.segments().rbegin()->segment_id() + 1);

    std::set<PartitionId> owners;
    std::map<PartitionId, proto::ReportLostReferencesRequest> reports;
    for (const proto::SegmentHint& hint : hints.segments()) {
      owners.insert(get_segment_owner(hint.segment_id()));
      reports[get_segment_owner(hint.segment_id())].add_segment_ids(hint.segment_id());
    }
    const auto send_report = [&](PartitionId owner) -> Task<Result<void>> {
      QFS_CO_RETURN_IF_ERROR(co_await call_partition(context_.group_client, owner,
                                                     kReportLostReferences, reports.at(owner)));
      co_return Result<void>();
    };
    co_await run_for_partitions(std::move(owners), errors, send_report);
    proto::HintList delivered_hints;
    for (const proto::SegmentHint& hint : hints.segments()) {
      if (!errors.contains(get_segment_owner(hint.segment_id())))
        *delivered_hints.add_segments() = hint;
    }
    if (delivered_hints.segments().empty()) continue;
    QFS_CO_RETURN_IF_ERROR(co_await call_partition(context_.group_client, partition_id, kClearHints,
                                                   std::move(delivered_hints)));
  }
  co_return get_first_error(errors);
}

Task<Result<void>> SegmentMarker::mark_segments() {
  PartitionErrors errors;
  RetentionTracker::Usage usage;
  for (SegmentId start_id = 0;;) {
    const auto permit = co_await mark_mutex_.acquire();
    auto requests = context_.table.list_mark_requests(start_id, kMarkBatchLength);
    std::erase_if(requests, [&](const auto& request) {
      return get_segment_epoch(request.segment_id) >= context_.partition.get_commit_watermark();
    });
    if (requests.empty()) {
      retention_.publish_usage(usage);
      co_return get_first_error(errors);
    }
    start_id = requests.back().segment_id + 1;
    QFS_CO_RETURN_IF_ERROR(co_await mark_batch(requests, errors));
    for (const auto& request : requests) retention_.add_segment_usage(request.segment_id, usage);
    co_await context_.runtime.yield();
  }
}

Task<Result<void>> SegmentMarker::mark_selected_segments(std::vector<SegmentId> segment_ids) {
  const auto permit = co_await mark_mutex_.acquire();
  std::vector<SegmentTable::MarkRequest> requests;
  for (const SegmentId segment_id : segment_ids) {
    for (const auto& request : context_.table.list_mark_requests(segment_id, 1)) {
      if (request.segment_id == segment_id) requests.push_back(request);
    }
  }
  PartitionErrors errors;
  QFS_CO_RETURN_IF_ERROR(co_await mark_batch(std::move(requests), errors));
  co_return get_first_error(errors);
}

bool SegmentMarker::has_closed_epoch(const proto::SegmentRecord& record) const {
  return get_segment_epoch(record.layout().segment_id()) < epochs_.get_closed_epoch() ||
         has_valid_referring_partitions(record, context_.view.get_map()->rollback_epoch());
}

Task<Result<void>> SegmentMarker::mark_batch(std::vector<SegmentTable::MarkRequest> requests,
                                             PartitionErrors& errors) {
  const std::shared_ptr<const proto::ClusterMap> map = context_.view.get_map();
  std::vector<Mark> marks;
  std::vector<ReferenceQuery> queries;
  for (const auto& request : requests) {
    const auto record = context_.table.find_segment(request.segment_id);
    if (!record || !has_closed_epoch(*record)) continue;
    // A recovery of another partition can return references to a retained segment.
    if (record->is_retained() && has_valid_referring_partitions(*record, map->rollback_epoch()) &&
        !retention_.list_holders(*record, map->backup_retention()).empty()) {
      continue;
    }
    queries.push_back(make_reference_query(*record, *map));
    marks.push_back({request});
    if (has_valid_referring_partitions(*record, map->rollback_epoch())) {
      marks.back().recorded_watermark = record->referring_partitions().watermark();
    }
  }
  const auto answers =
      co_await context_.shared.references.query_references(std::move(queries), errors);
  // `map` may predate a backup or a rollback. The constraints are read after the references, so a
  // backup that starts later cannot refer to a segment that has none.
  proto::DeletionConstraints constraints;
  if (std::ranges::any_of(answers,
                          [](const auto& answer) { return answer && answer->live_bytes == 0; })) {
    QFS_CO_ASSIGN_OR_RETURN(constraints,
                            co_await query_partition(context_.group_client, kControllerGroupId,
                                                     kGetDeletionConstraints));
  }

  const CompactionPolicy policy = context_.get_compaction_policy();
  std::vector<proto::SegmentUpdate> updates;
  std::vector<proto::SegmentRecord> dead_segments;
  for (size_t i = 0; i < marks.size(); ++i) {
    const SegmentTable::MarkRequest& request = marks[i].request;
    const std::optional<SegmentReferences>& references = answers[i];
    std::optional<proto::SegmentRecord> record = context_.table.find_segment(request.segment_id);
    if (!record || !references || !references->is_closed) continue;
    const std::optional<Epoch> recorded_watermark = marks[i].recorded_watermark;
    if (recorded_watermark && *recorded_watermark <= constraints.rollback_epoch()) continue;
    const uint64_t live_bytes = references->live_bytes;
    // The mark request stays.
    if (live_bytes == 0 && references->has_unconfirmed_swap) continue;
    proto::SegmentUpdate& update = updates.emplace_back(make_segment_update(request.segment_id));
    if (live_bytes == 0 &&
        retention_.list_holders(*record, constraints.backup_retention()).empty()) {
      update.mutable_delete_segment();
      dead_segments.push_back(std::move(*record));
      continue;
    }
    proto::SegmentUpdate::Usage& usage = *update.mutable_record_usage();
    usage.set_live_bytes(live_bytes);
    usage.set_time_ns(context_.runtime.get_wall_time_ns());
    usage.set_retention_clock_ms(constraints.backup_retention().clock_ms());
    usage.set_mark_stamp(request.stamp);
    usage.set_is_compaction_candidate(live_bytes > 0 && policy.is_candidate(*record, live_bytes));
    proto::ReferringPartitions& partitions = *usage.mutable_referring_partitions();
    partitions.mutable_partition_ids()->Add(references->referring_partition_ids.begin(),
                                            references->referring_partition_ids.end());
    partitions.set_watermark(recorded_watermark.value_or(references->lowest_watermark));
  }

  const Result<void> result = co_await context_.propose_updates(std::move(updates));
  for (const proto::SegmentRecord& record : dead_segments) finish_deletion(record);
  co_return result;
}

void SegmentMarker::finish_deletion(const proto::SegmentRecord& record) {
  const SegmentId segment_id = record.layout().segment_id();
  if (!context_.table.is_reclaimed(segment_id)) return;
  ++deleted_count_;
  deleted_segment_counter_.Increment();
  reclaimed_bytes_counter_.Increment(static_cast<double>(get_stored_bytes(record)) /
                                     kDataShardCount * kShardCount);
  for (const auto& location : record.layout().locations()) {
    sweeper_.delete_orphan(segment_id, location);
  }
  monitor_.request_check(segment_id);
}

Task<Result<void>> SegmentMarker::advance_sweep() {
  const proto::SegmentTableHeader header = context_.table.get_header();
  const double share =
      to_seconds(context_.options.reclamation_interval) / to_seconds(context_.options.sweep_period);
  // Rounding at random keeps the period right for a table of few segments.
  const double rounding = static_cast<double>(context_.runtime.get_random_below(1024)) / 1024;
  const auto count = static_cast<size_t>(std::min<double>(
      share * static_cast<double>(header.segment_count()) + rounding, kMaxSegmentBatchLength));
  if (count == 0) co_return Result<void>();

  const std::vector<SegmentId> segment_ids =
      context_.table.list_segments(header.sweep_start_id(), count);
  std::vector<proto::SegmentUpdate> updates;
  for (const SegmentId segment_id : segment_ids) {
    updates.emplace_back(make_segment_update(segment_id)).mutable_request_mark();
    monitor_.request_check(segment_id);
  }
  updates.emplace_back().set_set_sweep_start_id(
      segment_ids.size() < count ? 0 : segment_ids.back() + 1);
  co_return co_await context_.propose_updates(std::move(updates));
}

}  // namespace quorumfs
