#include "metadata/segments/segment_service.h"

#include <set>

#include "common/stripe_geometry.h"
#include "metadata/segments/segment_holders.h"
#include "metadata/segments/segment_table.h"
#include "metadata/state/partition.h"
#include "protocol/segment_methods.h"

namespace quorumfs {

namespace {

using SegmentIdList = google::protobuf::RepeatedField<uint64_t>;

constexpr size_t kMaxUpdatesPerCommand = 64;
// The requester's cluster map is newer than the leader's for a short time after each change.
constexpr Duration kMapRefreshTimeout = 300ms;

Result<void> validate_segment_ids(const Replica& replica, const SegmentIdList& segment_ids) {
  if (segment_ids.size() > kMaxSegmentBatchLength) {
    return make_error(ErrorCode::kInvalidArgument, "{} segment ids exceed the limit of {}",
                      segment_ids.size(), kMaxSegmentBatchLength);
  }
  for (const SegmentId segment_id : segment_ids) {
    if (get_segment_owner(segment_id) != replica.get_group_id()) {
      return make_error(ErrorCode::kInvalidArgument, "partition {} does not own segment_id={:#x}",
                        replica.get_group_id(), segment_id);
    }
  }
  return {};
}

Result<void> validate_against_map(const proto::OpenSegmentRequest& request, const ClusterView& view,
                                  Epoch commit_watermark) {
  // An epoch that the controller has not announced would keep every later segment open.
  const Epoch known_epoch = std::max(view.get_map()->epoch(), commit_watermark);
  if (request.min_epoch() > known_epoch + 1) {
    return make_error(ErrorCode::kInvalidArgument, "min_epoch={} is beyond the current epoch {}",
                      request.min_epoch(), known_epoch);
  }
  for (const NodeId node_id : request.node_ids()) {
    const proto::NodeRecord* node = view.find_node(node_id);
    if (node == nullptr || !node->has_storage_role()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "node_id={:#x} is not a storage node in cluster map version {}", node_id,
                        view.get_map()->version());
    }
  }
  return {};
}

Task<Result<proto::OpenSegmentResponse>> handle_open_segment(ClusterView& view, Replica& replica,
                                                             Partition& partition,
                                                             proto::OpenSegmentRequest request,
                                                             Deadline deadline) {
  const size_t distinct_count =
      std::set(request.node_ids().begin(), request.node_ids().end()).size();
  if (request.node_ids_size() != kShardCount || distinct_count != kShardCount) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a segment needs {} distinct nodes; node_ids has {}, {} of them distinct",
                         kShardCount, request.node_ids_size(), distinct_count);
  }
  const auto validate_request = [&] {
    return validate_against_map(request, view, partition.get_commit_watermark());
  };
  if (!validate_request()) {
    view.request_refresh();
    co_await view.get_change_queue().wait_until(
        [&] { return validate_request().has_value(); },
        std::min(deadline, replica.get_runtime().get_time() + kMapRefreshTimeout));
    QFS_CO_RETURN_IF_ERROR(validate_request());
  }
  request.set_min_epoch(
      std::max({request.min_epoch(), view.get_map()->epoch(), partition.get_commit_watermark()}));

  proto::SegmentCommand command;
  *command.mutable_open_segment() = std::move(request);
  QFS_CO_ASSIGN_OR_RETURN(
      const std::string result,
      co_await replica.propose(encode_segment_command(command.SerializeAsString()), deadline));
  proto::OpenSegmentResponse response;
  if (!response.ParseFromString(result) || response.segment_id() == 0) {
    co_return make_error(ErrorCode::kOverloaded, "partition {} has no segment id left in its epoch",
                         replica.get_group_id());
  }
  co_return response;
}

Task<Result<proto::GetLayoutsResponse>> handle_get_layouts(Replica& replica, Partition& partition,
                                                           proto::GetLayoutsRequest request,
                                                           RequestContext context) {
  QFS_CO_RETURN_IF_ERROR(validate_segment_ids(replica, request.segment_ids()));
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(context.deadline));
  proto::GetLayoutsResponse response;
  for (const SegmentId segment_id : request.segment_ids()) {
    proto::SegmentLayout& layout = *response.add_layouts();
    if (auto record = partition.get_segment_table().find_segment(segment_id)) {
      layout.Swap(record->mutable_layout());
    }
    layout.set_segment_id(segment_id);
  }
  co_return response;
}

// Applies `change` to each of `segment_ids`.
Task<Result<proto::Empty>> update_segments(Replica& replica, const SegmentIdList& segment_ids,
                                           proto::SegmentUpdate change, Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(validate_segment_ids(replica, segment_ids));
  std::vector<proto::SegmentUpdate> updates;
  for (const SegmentId segment_id : segment_ids) {
    updates.emplace_back(change).set_segment_id(segment_id);
  }
  QFS_CO_RETURN_IF_ERROR(co_await propose_segment_updates(replica, std::move(updates), deadline));
  co_return proto::Empty();
}

Task<Result<proto::Empty>> handle_report_damage(Replica& replica, Partition& partition,
                                                proto::ReportDamageRequest request,
                                                RequestContext context) {
  proto::SegmentUpdate change;
  if (request.needs_rewrite()) {
    change.mutable_request_rewrite();
    QFS_CO_RETURN_IF_ERROR(
        co_await update_segments(replica, request.segment_ids(), change, context.deadline));
  }
  // Second, so that the check which it starts sees `needs_rewrite`.
  change.mutable_report_damage();
  co_return co_await update_segments(replica, request.segment_ids(), change, context.deadline);
}

Task<Result<proto::Empty>> handle_report_lost_references(Replica& replica, Partition& partition,
                                                         proto::ReportLostReferencesRequest request,
                                                         RequestContext context) {
  proto::SegmentUpdate change;
  change.mutable_request_mark();
  co_return co_await update_segments(replica, request.segment_ids(), change, context.deadline);
}

Task<Result<proto::GetSegmentCountsResponse>> handle_get_segment_counts(
    const std::function<bool(PartitionId, NodeId)>& is_node_swept, Replica& replica,
    Partition& partition, proto::GetSegmentCountsRequest request, RequestContext context) {
  if (request.node_ids_size() > kMaxSegmentBatchLength) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} node ids exceed the limit of {}",
                         request.node_ids_size(), kMaxSegmentBatchLength);
  }
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(context.deadline));
  proto::GetSegmentCountsResponse response;
  for (const NodeId node_id : request.node_ids()) {
    const SegmentTable& table = partition.get_segment_table();
    const uint64_t fragment_count = table.get_node(node_id).fragment_count();
    if (fragment_count == 0 && table.get_header().has_stale_locations() &&
        !is_node_swept(replica.get_group_id(), node_id)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "partition {} has not listed the fragments of node {:016x} since its "
                           "restore or recovery; "
                           "the node must run, and its disks must work or be replaced",
                           replica.get_group_id(), node_id);
    }
    response.add_fragment_counts(fragment_count);
  }
  co_return response;
}

Task<Result<proto::Empty>> handle_set_retention_scope(Replica& replica, Partition& partition,
                                                      proto::RetentionScope scope,
                                                      RequestContext context) {
  QFS_CO_RETURN_IF_ERROR(RetentionScopeTable::validate_scope(scope));
  std::vector<proto::SegmentUpdate> updates(1);
  *updates.front().mutable_set_retention_scope() = std::move(scope);
  QFS_CO_RETURN_IF_ERROR(
      co_await propose_segment_updates(replica, std::move(updates), context.deadline));
  co_return proto::Empty();
}

Task<Result<proto::ScanSegmentsResponse>> handle_scan_segments(const ClusterView& cluster_view,
                                                               Replica& replica,
                                                               Partition& partition,
                                                               proto::ScanSegmentsRequest request,
                                                               RequestContext context) {
  constexpr size_t kPageLength = 256;
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(context.deadline));
  const SegmentTable& table = partition.get_segment_table();
  proto::ScanSegmentsResponse response;
  for (const SegmentId segment_id : table.list_segments(request.start_segment_id(), kPageLength)) {
    std::optional<proto::SegmentRecord> record = table.find_segment(segment_id);
    if (!record) continue;
    const auto has_holders = [&](bool are_fragments_deleted) {
      return !list_segment_holders(*record, cluster_view.get_map()->backup_retention(),
                                   table.get_retention_scopes(), are_fragments_deleted)
                  .empty();
    };
    if (!has_holders(/*are_fragments_deleted=*/false)) {
      response.add_unretained_segment_ids(segment_id);
    } else if (!has_holders(/*are_fragments_deleted=*/true) &&
               !table.get_header().has_stale_locations()) {
      response.add_possibly_reclaimed_segment_ids(segment_id);
    }
    response.add_segments()->Swap(&*record);
  }
  response.set_has_more(response.segments_size() == kPageLength);
  co_return response;
}

}  // namespace

void register_segment_handlers(GroupHost& group_host, ClusterView& cluster_view,
                               const std::function<bool(PartitionId, NodeId)>& is_node_swept) {
  group_host.register_handler<Partition>(
      kOpenSegment, [&cluster_view](Replica& replica, Partition& partition,
                                    proto::OpenSegmentRequest request, RequestContext context) {
        return handle_open_segment(cluster_view, replica, partition, std::move(request),
                                   context.deadline);
      });
  group_host.register_handler<Partition>(kGetLayouts, &handle_get_layouts);
  group_host.register_handler<Partition>(kReportDamage, &handle_report_damage);
  group_host.register_handler<Partition>(kReportLostReferences, &handle_report_lost_references);
  group_host.register_handler<Partition>(
      kGetSegmentCounts, std::bind_front(&handle_get_segment_counts, is_node_swept));
  group_host.register_handler<Partition>(
      kScanSegments, std::bind_front(&handle_scan_segments, std::cref(cluster_view)));
  group_host.register_handler<Partition>(kSetRetentionScope, &handle_set_retention_scope);
}

Task<Result<void>> propose_segment_updates(Replica& replica,
                                           std::vector<proto::SegmentUpdate> updates,
                                           Deadline deadline) {
  for (auto update = updates.begin(); update != updates.end();) {
    proto::SegmentCommand command;
    while (update != updates.end() && command.updates().size() < int{kMaxUpdatesPerCommand}) {
      *command.add_updates() = std::move(*update++);
    }
    QFS_CO_RETURN_IF_ERROR(
        co_await replica.propose(encode_segment_command(command.SerializeAsString()), deadline));
  }
  co_return Result<void>();
}

}  // namespace quorumfs
