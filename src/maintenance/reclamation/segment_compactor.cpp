#include "maintenance/reclamation/segment_compactor.h"

#include "cluster/capacity.h"
#include "cluster/placement.h"
#include "common/stripe_geometry.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/reclamation/block_discard.h"
#include "maintenance/reclamation/rewrite_space.h"
#include "maintenance/reclamation/swap_confirmation.h"
#include "metadata/segments/segment_holders.h"
#include "metadata/segments/segment_service.h"
#include "protocol/fragment_layout.h"

namespace quorumfs {

namespace {
constexpr size_t kCandidatePageLength = 512;
// The data that compaction stores twice, because backups keep its old segments, is limited to this
// share of the writable space.
constexpr uint64_t kMaxDuplicationPercent = 25;
// A reader restarts only if a whole segment is gone, or after its first `operation_timeout`. Other
// reads that have the extents from before an overwrite or a swap have ended after its default.
constexpr Duration kDiscardDelay = 10s;
constexpr Duration kDiscardWaitTimeout = 1min;
constexpr Duration kDiscardPollInterval = 50ms;
// For heartbeats to report the freed space.
constexpr Duration kMapUpdateDelay = 2s;
// Other partitions copy into the same reserve.
constexpr uint64_t kPrefixDivisor = 4;
// Of each fragment. With the default journal, a disk's headroom holds the prefixes of 64
// partitions.
constexpr uint64_t kHeadroomPrefixBytes = 1 << 20;

bool has_repair_space(const proto::ClusterMap& map) {
  return get_rewrite_byte_limit(map, RewritePurpose::kRestoreRedundancy) > 0;
}
}  // namespace

Task<Result<void>> SegmentCompactor::compact_segments(Scope scope, Epoch end_epoch,
                                                      ExtentRewriter& rewriter) {
  expects_repair_ = std::exchange(has_found_repair_, false) ||
                    context_.table.get_rewrite_request_count() != rewrite_request_count_;
  rewrite_request_count_ = context_.table.get_rewrite_request_count();
  // Compaction creates segments, which must not prolong the pass.
  const SegmentId end_id = make_segment_id(context_.get_partition_id(), end_epoch, 0);
  PartitionErrors errors;
  Result<void> space_result;
  for (SegmentId start_id = 0;;) {
    auto segment_ids = context_.table.list_compaction_candidates(start_id, kCandidatePageLength);
    std::erase_if(segment_ids, [&](SegmentId segment_id) { return segment_id >= end_id; });
    if (segment_ids.empty()) co_return errors.empty() ? space_result : get_first_error(errors);
    start_id = segment_ids.back() + 1;
    bool is_pass_ended = false;
    Result<void> result;
    do {
      result = co_await compact_page(segment_ids, scope, rewriter, errors, is_pass_ended);
      if (!has_error(result, ErrorCode::kNoSpace)) break;
      co_await rewriter.reset_batches();
    } while (co_await discard_garbage(segment_ids, scope) ||
             (co_await rewrite_segment_prefix(segment_ids, scope, rewriter, errors) &&
              co_await discard_garbage(segment_ids, scope)));
    if (has_error(result, ErrorCode::kNoSpace)) {
      space_result = std::move(result);
    } else if (!result) {
      co_return result;
    }
    if (is_pass_ended) co_return get_first_error(errors);
    co_await context_.runtime.yield();
  }
}

Task<Result<void>> SegmentCompactor::compact_page(const std::vector<SegmentId>& segment_ids,
                                                  Scope scope, ExtentRewriter& rewriter,
                                                  PartitionErrors& errors, bool& is_pass_ended) {
  const bool is_busy = scope == Scope::kIdleSegments && co_await rewriter.is_cluster_busy();
  auto candidates = co_await load_candidates(segment_ids, scope);
  const CompactionPolicy policy = context_.get_compaction_policy();
  const int64_t wall_time_ns = context_.runtime.get_wall_time_ns();
  std::erase_if(candidates, [&](const auto& record) {
    return is_busy && policy.is_deferrable(record, wall_time_ns);
  });
  Result<void> space_result;
  for (const std::vector<SegmentId>& group :
       policy.select_groups(candidates, wall_time_ns, scope == Scope::kAllSegments)) {
    std::vector<ReferenceQuery> segments = co_await select_reachable_segments(group, errors);
    if (segments.empty()) continue;
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_space());
    QFS_CO_ASSIGN_OR_RETURN(segments,
                            co_await select_affordable_segments(std::move(segments), space_result));
    if (segments.empty()) continue;
    QFS_CO_RETURN_IF_ERROR(co_await rewrite_segments(std::move(segments), rewriter, errors));
    // The next pass selects again.
    is_pass_ended =
        scope == Scope::kIdleSegments && !is_busy && co_await rewriter.is_cluster_busy();
    if (is_pass_ended) break;
  }
  co_return space_result;
}

Task<std::vector<proto::SegmentRecord>> SegmentCompactor::load_discard_candidates(
    std::vector<SegmentId> segment_ids, Scope scope) {
  auto records = co_await load_candidates(std::move(segment_ids), scope);
  const CompactionPolicy policy = context_.get_compaction_policy();
  std::erase_if(records, [&](const proto::SegmentRecord& record) {
    return !policy.is_sparse(record, record.live_bytes()) ||
           !can_discard_blocks(context_, record) ||
           !marker_.get_retention()
                .list_holders(record, context_.view.get_map()->backup_retention())
                .empty();
  });
  co_return records;
}

Task<bool> SegmentCompactor::discard_garbage(const std::vector<SegmentId>& segment_ids,
                                             Scope scope) {
  const auto records = co_await load_discard_candidates(segment_ids, scope);
  std::map<SegmentId, RangeSet> garbage;
  co_await run_concurrently(records.size(), [&](size_t index) -> Task<void> {
    const SegmentId segment_id = records[index].layout().segment_id();
    const Result<RangeSet> blocks = co_await list_unreferenced_blocks(context_, segment_id);
    if (blocks && !blocks->get_intersection(get_stored_ranges(segment_id)).empty())
      garbage[segment_id] = *blocks;
  });
  if (garbage.empty()) co_return false;
  co_await context_.runtime.sleep_for(kDiscardDelay);

  const auto count_stored_bytes = [&] {
    uint64_t byte_count = 0;
    for (const auto& entry : garbage)
      byte_count += get_stored_ranges(entry.first).get_total_length();
    return byte_count;
  };
  const uint64_t earlier_bytes = count_stored_bytes();
  for (const auto& [segment_id, blocks] : garbage) monitor_.request_discard(segment_id, blocks);
  const Deadline deadline = context_.runtime.get_time() + kDiscardWaitTimeout;
  for (const auto& entry : garbage) {
    while (monitor_.has_pending_discard(entry.first)) {
      if (context_.runtime.get_time() >= deadline) co_return false;
      co_await context_.runtime.sleep_for(kDiscardPollInterval);
    }
  }
  co_await context_.runtime.sleep_for(kMapUpdateDelay);
  co_return count_stored_bytes() < earlier_bytes;
}

RangeSet SegmentCompactor::get_stored_ranges(SegmentId segment_id) const {
  const auto record = context_.table.find_segment(segment_id);
  if (record && record->is_sealed())
    return RangeSet::from_proto(record->sealed_ranges()).value_or(RangeSet());
  const auto tracked = monitor_.get_tracked_segments().find(segment_id);
  return tracked != monitor_.get_tracked_segments().end() ? tracked->second.health.found_ranges
                                                          : RangeSet();
}

Task<bool> SegmentCompactor::rewrite_segment_prefix(const std::vector<SegmentId>& segment_ids,
                                                    Scope scope, ExtentRewriter& rewriter,
                                                    PartitionErrors& errors) {
  const auto records = co_await load_discard_candidates(segment_ids, scope);
  if (records.empty()) co_return false;
  const Result<void> space_result = co_await wait_for_space();
  if (!space_result && !has_error(space_result, ErrorCode::kNoSpace)) co_return false;
  const bool has_headroom = co_await probe_headroom(context_);
  if (!space_result && !has_headroom) co_return false;
  const auto get_live_share = [](const proto::SegmentRecord& record) {
    return static_cast<double>(record.live_bytes()) / get_stored_bytes(record);
  };
  const SegmentId segment_id =
      std::ranges::min_element(records, {}, get_live_share)->layout().segment_id();
  std::vector<ReferenceQuery> segments =
      co_await select_reachable_segments(std::vector(1, segment_id), errors);
  const Result<SegmentReferences> references =
      co_await context_.shared.references.collect_segment_references(segment_id);
  if (segments.empty() || !references || references->ranges.empty()) co_return false;
  const uint64_t fragment_bytes =
      space_result ? get_rewrite_byte_limit(*context_.view.get_map(), RewritePurpose::kFreeSpace) /
                         kDataShardCount / kPrefixDivisor
                   : kHeadroomPrefixBytes;
  const RangeSet prefix =
      split_ranges(references->ranges, std::max(fragment_bytes, kBlockLength), SIZE_MAX).front();
  const uint64_t earlier_bytes = rewriter.get_rewritten_bytes();
  if (has_headroom) rewriter.enable_headroom();
  std::ignore = co_await rewrite_segments(std::move(segments), rewriter, errors,
                                          prefix.get_ranges().back().end);
  co_await rewriter.reset_batches();
  co_return rewriter.get_rewritten_bytes() > earlier_bytes;
}

Task<std::vector<proto::SegmentRecord>> SegmentCompactor::load_candidates(
    std::vector<SegmentId> segment_ids, Scope scope) {
  const CompactionPolicy policy = context_.get_compaction_policy();
  std::vector<proto::SegmentRecord> candidates;
  std::vector<proto::SegmentUpdate> updates;
  for (const SegmentId segment_id : segment_ids) {
    std::optional<proto::SegmentRecord> record = context_.table.find_segment(segment_id);
    if (!record || !marker_.has_closed_epoch(*record)) continue;
    const auto tracked = monitor_.get_tracked_segments().find(segment_id);
    const SegmentHealth* health =
        tracked != monitor_.get_tracked_segments().end() ? &tracked->second.health : nullptr;
    if (!policy.is_candidate(*record, record->live_bytes())) {
      updates.emplace_back(make_segment_update(segment_id))
          .set_remove_candidate(record->live_bytes());
      continue;
    }
    if (health != nullptr && health->unavailable_bytes > health->unavailable_backup_bytes) continue;
    if (scope == Scope::kRequiredOnly && !record->needs_rewrite()) continue;
    // A segment that lacks shards cannot be sealed, but its last check has found its size.
    if (!record->is_sealed() && health != nullptr && health->has_been_checked) {
      record->set_is_sealed(true);
      *record->mutable_sealed_ranges() = RangeSet({0, health->recoverable_bytes}).to_proto();
    }
    has_found_repair_ |= record->needs_rewrite();
    candidates.push_back(std::move(*record));
  }
  (void)co_await context_.propose_updates(std::move(updates));
  co_return candidates;
}

Task<Result<void>> SegmentCompactor::wait_for_space() {
  QFS_CO_RETURN_IF_ERROR(co_await sweeper_.wait_for_deletions_on_full_nodes());
  const auto node_count =
      std::ranges::count_if(context_.view.get_map()->nodes(), [](const proto::NodeRecord& node) {
        return node.has_storage_role() && node.state() != proto::NODE_STATE_DEAD &&
               !node.is_reserve_exhausted();
      });
  if (node_count < kShardCount && std::ranges::any_of(context_.view.get_map()->nodes(),
                                                      &proto::NodeRecord::is_reserve_exhausted)) {
    co_return make_error(ErrorCode::kNoSpace,
                         "{} storage nodes have space left in their reserve; compaction needs {}",
                         node_count, kShardCount);
  }
  // A write that waited for a node could time out after sending its shards, and leave them as
  // garbage.
  const auto writable_count =
      std::ranges::count_if(context_.view.get_map()->nodes(), [](const proto::NodeRecord& node) {
        return is_node_writable(node, /*may_use_reserve=*/true);
      });
  if (writable_count >= kShardCount) co_return Result<void>();
  co_return make_error(ErrorCode::kUnavailable,
                       "{} storage nodes accept writes; compaction needs {}", writable_count,
                       kShardCount);
}

Task<Result<std::vector<ReferenceQuery>>> SegmentCompactor::select_affordable_segments(
    std::vector<ReferenceQuery> segments, Result<void>& space_result) {
  const std::shared_ptr<const proto::ClusterMap> map = context_.view.get_map();
  const uint64_t max_duplicated_bytes = estimate_cluster_space(*map).writable_bytes / 100 *
                                        kMaxDuplicationPercent / map->partition_count();
  uint64_t duplicated_bytes = context_.table.get_header().duplicated_bytes();
  uint64_t selected_bytes = 0;
  const CompactionPolicy policy = context_.get_compaction_policy();
  std::vector<proto::SegmentUpdate> updates;
  std::erase_if(segments, [&](const ReferenceQuery& segment) {
    const auto record = context_.table.find_segment(segment.segment_id);
    if (!record) return true;
    const bool is_kept = !list_segment_holders(*record, map->backup_retention(),
                                               context_.table.get_retention_scopes())
                              .empty();
    const bool frees_space = !is_kept && policy.is_sparse(*record, record->live_bytes());
    const RewritePurpose purpose = record->needs_rewrite() && !frees_space
                                       ? RewritePurpose::kRestoreRedundancy
                                       : RewritePurpose::kFreeSpace;
    // A copy that stops halfway frees nothing, and leaves no reserve for smaller segments.
    const uint64_t byte_limit = get_rewrite_byte_limit(*map, purpose);
    if (byte_limit == 0 || selected_bytes + record->live_bytes() > byte_limit) {
      if (frees_space && record->live_bytes() > byte_limit) {
        space_result =
            make_error(ErrorCode::kNoSpace,
                       "segment {:016x} has {} live bytes, and the nodes have space for {}",
                       segment.segment_id, record->live_bytes(), byte_limit);
      }
      return true;
    }
    // Other damage is repaired in place, so its rewrite is only a precaution.
    const auto tracked = monitor_.get_tracked_segments().find(segment.segment_id);
    const bool is_only_repair = tracked != monitor_.get_tracked_segments().end() &&
                                tracked->second.health.blocked_shard_index;
    if (is_kept && !(record->needs_rewrite() && is_only_repair) &&
        record->duplicated_bytes() == 0 &&
        duplicated_bytes + record->live_bytes() > max_duplicated_bytes) {
      return true;
    }
    selected_bytes += record->live_bytes();
    if (is_kept) {
      duplicated_bytes += record->live_bytes();
      updates.emplace_back(make_segment_update(segment.segment_id)).mutable_record_duplication();
    }
    return false;
  });
  QFS_CO_RETURN_IF_ERROR(co_await context_.propose_updates(std::move(updates)));
  co_return segments;
}

Task<std::vector<ReferenceQuery>> SegmentCompactor::select_reachable_segments(
    std::vector<SegmentId> segment_ids, PartitionErrors& errors) {
  std::vector<ReferenceQuery> segments;
  for (const SegmentId segment_id : segment_ids) {
    if (const auto record = context_.table.find_segment(segment_id)) {
      segments.push_back(make_reference_query(*record, *context_.view.get_map()));
    }
  }
  co_await confirm_partitions(segments, errors);
  std::erase_if(segments, [&](const ReferenceQuery& segment) {
    // Redundancy does not wait for a voter, although the old segment then stays.
    const auto record = context_.table.find_segment(segment.segment_id);
    const bool is_repair =
        record && record->needs_rewrite() && has_repair_space(*context_.view.get_map());
    return std::ranges::any_of(errors, [&](const auto& entry) {
      return segment.partition_ids.contains(entry.first) &&
             !(is_repair && entry.second.code == ErrorCode::kBusy);
    });
  });
  co_return segments;
}

Task<void> SegmentCompactor::confirm_partitions(const std::vector<ReferenceQuery>& segments,
                                                PartitionErrors& errors) {
  return run_for_partitions(list_queried_partitions(segments), errors,
                            std::bind_front(confirm_swaps, std::ref(context_.group_client)));
}

Task<Result<void>> SegmentCompactor::rewrite_segments(std::vector<ReferenceQuery> segments,
                                                      ExtentRewriter& rewriter,
                                                      PartitionErrors& errors,
                                                      uint64_t end_offset) {
  std::vector<SegmentId> segment_ids;
  std::map<PartitionId, std::vector<SegmentId>> segment_ids_by_partition;
  for (const ReferenceQuery& segment : segments) {
    segment_ids.push_back(segment.segment_id);
    for (const PartitionId partition_id : segment.partition_ids) {
      segment_ids_by_partition[partition_id].push_back(segment.segment_id);
    }
  }
  for (const auto& [partition_id, referenced_ids] : segment_ids_by_partition) {
    ReferenceCursor cursor(context_.group_client, partition_id, referenced_ids,
                           /*includes_extents=*/true);
    while (!cursor.is_at_end()) {
      QFS_CO_ASSIGN_OR_RETURN(const proto::GetLiveRangesResponse page, co_await cursor.read_page());
      for (const proto::SegmentUsage& usage : page.segments()) {
        for (const proto::FileExtent& reference : usage.extents()) {
          if (reference.extent().fragment_offset() >= end_offset) continue;
          QFS_CO_RETURN_IF_ERROR(co_await rewriter.add_extent(
              reference.inode_id(), FileExtent::from_proto(reference.extent())));
        }
      }
    }
  }
  QFS_CO_RETURN_IF_ERROR(co_await rewriter.finish_batches());
  co_await confirm_partitions(segments, errors);
  std::vector<proto::SegmentUpdate> updates;
  for (const SegmentId segment_id : segment_ids) {
    updates.emplace_back(make_segment_update(segment_id)).mutable_request_mark();
  }
  QFS_CO_RETURN_IF_ERROR(co_await context_.propose_updates(std::move(updates)));
  co_return co_await marker_.mark_selected_segments(std::move(segment_ids));
}

}  // namespace quorumfs
