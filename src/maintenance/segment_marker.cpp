#include "maintenance/segment_marker.h"

#include "cluster/backup_retention.h"
#include "controller/methods.h"
#include "maintenance/partition_calls.h"
#include "metadata/methods.h"
#include "metadata/segment_methods.h"
#include "metadata/segment_service.h"

namespace quorumfs {

namespace {
constexpr size_t kMarkBatchLength = 128;
// Hints that are renewed while they are forwarded stay, so a pass needs a bound.
constexpr int kMaxHintPageCount = 64;

// `record` has no references.
bool is_needed_by_backup(const proto::SegmentRecord& record,
                         const proto::BackupRetention& retention) {
  if (retention.duration_seconds() == 0 ||
      get_segment_epoch(record.layout().segment_id()) > retention.epoch()) {
    return false;
  }
  const uint64_t end_ms = record.retained_since_clock_ms() + retention.duration_seconds() * 1000;
  return !record.is_retained() || !has_retention_clock_passed(retention, end_ms);
}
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
  for (int page_index = 0; page_index < kMaxHintPageCount; ++page_index) {
    proto::ListHintsRequest request;
    request.set_segment_epoch_limit(context_.partition.get_commit_watermark());
    request.set_segment_limit(kMaxSegmentBatchLength);
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::HintList hints,
        co_await query_partition(context_.group_client, partition_id, kListHints, request));
    if (hints.segments().empty()) break;

    std::map<PartitionId, proto::ReportLostReferencesRequest> reports;
    for (const proto::SegmentHint& hint : hints.segments()) {
      reports[get_segment_owner(hint.segment_id())].add_segment_ids(hint.segment_id());
    }
    const auto send_report = [&](PartitionId owner) -> Task<Result<void>> {
      if (!reports.contains(owner)) co_return Result<void>();
      QFS_CO_RETURN_IF_ERROR(co_await call_partition(context_.group_client, owner,
                                                     kReportLostReferences, reports.at(owner)));
      co_return Result<void>();
    };
    QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(context_.view, send_report));
    QFS_CO_RETURN_IF_ERROR(
        co_await call_partition(context_.group_client, partition_id, kClearHints, hints));
    if (hints.segments_size() < kMaxSegmentBatchLength) break;
  }
  co_return Result<void>();
}

Task<Result<void>> SegmentMarker::mark_segments() {
  const auto permit = co_await mark_mutex_.acquire();
  for (SegmentId start_id = 0;;) {
    auto requests = context_.table.list_mark_requests(start_id, kMarkBatchLength);
    std::erase_if(requests, [&](const auto& request) {
      return get_segment_epoch(request.segment_id) >= epochs_.get_closed_epoch();
    });
    if (requests.empty()) co_return Result<void>();
    start_id = requests.back().segment_id + 1;
    std::erase_if(requests, [&](const auto& request) {
      const auto record = context_.table.find_segment(request.segment_id);
      return record && record->is_retained() &&
             is_needed_by_backup(*record, context_.view.get_map()->backup_retention());
    });
    co_await context_.runtime.yield();
    QFS_CO_RETURN_IF_ERROR(co_await mark_batch(std::move(requests)));
  }
}

Task<Result<void>> SegmentMarker::mark_batch(std::vector<SegmentTable::MarkRequest> requests) {
  std::vector<SegmentId> segment_ids;
  segment_ids.reserve(requests.size());
  for (const auto& request : requests) segment_ids.push_back(request.segment_id);
  QFS_CO_ASSIGN_OR_RETURN(
      const std::vector<SegmentReferences> references,
      co_await collect_references(context_.group_client, context_.view, std::move(segment_ids)));
  // This node's map may predate a backup. The retention is read after the references, so a backup
  // that starts later cannot refer to a segment that has none.
  proto::BackupRetention retention;
  if (std::ranges::count(references, 0, &SegmentReferences::live_bytes) > 0) {
    QFS_CO_ASSIGN_OR_RETURN(retention, co_await query_partition(context_.group_client,
                                                                kControllerGroupId, kGetRetention));
  }

  const CompactionPolicy policy = context_.get_compaction_policy();
  std::vector<proto::SegmentUpdate> updates;
  std::vector<proto::SegmentRecord> dead_segments;
  for (size_t i = 0; i < requests.size(); ++i) {
    std::optional<proto::SegmentRecord> record =
        context_.table.find_segment(requests[i].segment_id);
    if (!record || !references[i].is_closed) continue;
    const uint64_t live_bytes = references[i].live_bytes;
    proto::SegmentUpdate& update =
        updates.emplace_back(make_segment_update(requests[i].segment_id));
    if (live_bytes == 0 && !is_needed_by_backup(*record, retention)) {
      update.mutable_delete_segment();
      dead_segments.push_back(std::move(*record));
      continue;
    }
    proto::SegmentUpdate::Usage& usage = *update.mutable_record_usage();
    usage.set_live_bytes(live_bytes);
    usage.set_time_ns(context_.runtime.get_wall_time_ns());
    usage.set_retention_clock_ms(retention.clock_ms());
    usage.set_mark_stamp(requests[i].stamp);
    usage.set_is_compaction_candidate(live_bytes > 0 && policy.is_candidate(*record, live_bytes));
  }

  const Result<void> result = co_await context_.propose_updates(std::move(updates));
  for (const proto::SegmentRecord& record : dead_segments) {
    const SegmentId segment_id = record.layout().segment_id();
    if (!context_.table.is_reclaimed(segment_id)) continue;
    ++deleted_count_;
    deleted_segment_counter_.Increment();
    reclaimed_bytes_counter_.Increment(static_cast<double>(get_stored_bytes(record)) /
                                       kDataShardCount * kShardCount);
    for (const auto& location : record.layout().locations()) {
      sweeper_.delete_orphan(segment_id, location);
    }
    monitor_.request_check(segment_id);
  }
  co_return result;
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
