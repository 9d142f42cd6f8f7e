#include "maintenance/reclamation/fragment_sweeper.h"

#include "cluster/backup_retention.h"
#include "common/log.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/repair/fragment_prober.h"
#include "maintenance/repair/segment_adoption.h"
#include "maintenance/segment_references.h"
#include "metadata/segments/segment_layout.h"
#include "protocol/controller_methods.h"
#include "protocol/storage_methods.h"

namespace quorumfs {

namespace {
constexpr Duration kCallTimeout = 10s;
constexpr Duration kDeletionWaitTimeout = 1min;
constexpr Duration kRetryDelay = 1s;
// An unlink, and its discard, delay a disk's writes. A write quorum masks that on two nodes of a
// segment, but not on all 14, so one partition's requests to different nodes are this far apart.
constexpr Duration kDeletionSpacing = 50ms;
constexpr uint32_t kPageLength = 256;
constexpr size_t kConcurrentSweepCount = 16;
}  // namespace

FragmentSweeper::FragmentSweeper(const LeaderContext& context)
    : context_(context),
      deletion_limiter_(1 / to_seconds(kDeletionSpacing), /*max_token_count=*/0),
      tasks_(context.runtime) {
  // A node that is not up may have missed the deletions of earlier leaders.
  const bool has_stale_locations = context.table.get_header().has_stale_locations();
  for (const proto::NodeRecord& node : context.view.get_map()->nodes()) {
    if (node.has_storage_role() && (has_stale_locations || node.state() != proto::NODE_STATE_UP)) {
      request_sweep(node.node_id());
    }
  }
  for (const NodeId node_id : context.table.take_nodes_with_removed_locations())
    request_sweep(node_id);
  tasks_.spawn(sweep_requested_nodes());
  tasks_.spawn(sweep_periodically());
}

void FragmentSweeper::delete_orphan(SegmentId segment_id, const proto::FragmentLocation& location) {
  const NodeId node_id = location.node_id();
  proto::FragmentId fragment = make_fragment_id(segment_id, location.shard_index());
  if (!is_orphan(node_id, fragment)) return;
  const auto [queue, is_new] = deletion_queues_.try_emplace(node_id);
  if (is_new) tasks_.spawn(drain_queue(node_id));
  if (queue->second.size() < kPageLength) {
    queue->second.push_back(std::move(fragment));
  } else {
    request_sweep(node_id);
  }
}

Task<Result<void>> FragmentSweeper::wait_for_deletions_on_full_nodes() {
  co_await sweep_full_nodes();
  const Deadline deadline = context_.runtime.get_time() + kDeletionWaitTimeout;
  std::vector<NodeId> node_ids;
  node_ids.reserve(deletion_queues_.size());
  for (const auto& [node_id, queue] : deletion_queues_) node_ids.push_back(node_id);
  Result<void> result;
  co_await run_concurrently(node_ids.size(), [&](size_t index) -> Task<void> {
    const NodeId node_id = node_ids[index];
    const Result<proto::NodeStatus> status = co_await context_.fetch_node_status(node_id);
    if (!status || !status->node().is_full()) co_return;
    expedite_deletions();
    const auto has_finished = [&] { return !deletion_queues_.contains(node_id); };
    if (co_await deletions_finished_.wait_until(has_finished, deadline)) co_return;
    result = make_error(ErrorCode::kBusy,
                        "node_id={:#x} is full and has not finished deleting fragments in {} s",
                        node_id, kDeletionWaitTimeout / 1s);
  });
  co_return result;
}

void FragmentSweeper::request_sweep(NodeId node_id) { requested_nodes_.insert(node_id); }

void FragmentSweeper::expedite_deletions() {
  deletion_limiter_.add_tokens(std::numeric_limits<double>::infinity());
  space_needed_.notify_all();
}

Task<void> FragmentSweeper::finish_pending_work() {
  Runtime& runtime = context_.runtime;
  const Deadline deadline = runtime.get_time() + kCallTimeout;
  while (!deletion_queues_.empty() && runtime.get_time() < deadline) {
    expedite_deletions();
    co_await deletions_finished_.wait(runtime.get_time() + kDeletionSpacing);
  }
  co_await sweep_nodes({requested_nodes_.begin(), requested_nodes_.end()});
}

Task<void> FragmentSweeper::sweep_full_nodes() {
  std::vector<NodeId> node_ids;
  for (const proto::NodeRecord& node : context_.view.get_map()->nodes()) {
    if (node.is_full() && !has_swept_node(node.node_id()) &&
        !requested_nodes_.contains(node.node_id()))
      node_ids.push_back(node.node_id());
  }
  if (!node_ids.empty()) co_await sweep_nodes(std::move(node_ids));
}

Task<void> FragmentSweeper::sweep_nodes(std::vector<NodeId> node_ids) {
  const auto run_worker = [&]() -> Task<void> {
    while (!node_ids.empty()) {
      const NodeId node_id = node_ids.back();
      node_ids.pop_back();
      co_await sweep_node(node_id);
    }
  };
  TaskScope workers(context_.runtime);
  for (size_t i = 0; i < kConcurrentSweepCount; ++i) workers.spawn(run_worker());
  co_await workers.join();
}

Task<Result<void>> FragmentSweeper::delete_fragments(NodeId node_id,
                                                     std::vector<proto::FragmentId> fragments) {
  if (!context_.is_node_up(node_id)) {
    co_return make_error(ErrorCode::kNotSent, "node_id={:#x} is not up", node_id);
  }
  proto::DeleteFragmentsRequest request;
  request.set_lineage(context_.replica.get_status().lineage());
  request.mutable_fragments()->Add(fragments.begin(), fragments.end());
  QFS_CO_RETURN_IF_ERROR(
      co_await context_.rpc_client.call(*context_.view.find_peer(node_id), kDeleteFragments,
                                        request, context_.runtime.get_time() + kCallTimeout));
  co_return Result<void>();
}

bool FragmentSweeper::is_orphan(NodeId node_id, const proto::FragmentId& fragment) const {
  const auto record = context_.table.find_segment(fragment.segment_id());
  if (!record) return context_.table.is_reclaimed(fragment.segment_id());
  return contains_location(record->retired_locations(),
                           make_location(fragment.shard_index(), node_id));
}

Task<Result<std::vector<proto::FragmentId>>> FragmentSweeper::exclude_referenced_fragments(
    NodeId node_id, std::vector<proto::FragmentId> fragments) {
  std::vector<SegmentId> segment_ids;
  for (const proto::FragmentId& fragment : fragments) {
    if (!context_.table.find_segment(fragment.segment_id())) {
      segment_ids.push_back(fragment.segment_id());
    }
  }
  if (segment_ids.empty()) co_return fragments;
  QFS_CO_ASSIGN_OR_RETURN(const std::vector<SegmentReferences> references,
                          co_await context_.shared.references.collect_references(segment_ids));
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::DeletionConstraints constraints,
      co_await query_partition(context_.group_client, kControllerGroupId, kGetDeletionConstraints));
  const Epoch last_retained_epoch =
      get_last_epoch_retained_before_recovery(constraints.backup_retention());
  for (size_t i = 0; i < segment_ids.size(); ++i) {
    const SegmentId segment_id = segment_ids[i];
    const bool is_referenced = references[i].live_bytes > 0;
    bool may_be_retained = get_segment_epoch(segment_id) <= last_retained_epoch;
    // The sweeps of up to 14 nodes find the same segment.
    const auto permit = co_await adoption_mutex_.acquire();
    // A segment whose deletion is in progress must not be adopted.
    if ((is_referenced || (may_be_retained && deletion_queues_.empty())) &&
        !context_.table.find_segment(segment_id)) {
      const Result<void> result = co_await adopt_segment(context_, segment_id);
      may_be_retained &= !has_error(result, ErrorCode::kNotFound);
      if (!result && is_referenced) {
        QFS_LOG_WARNING("segment_id={:016x} has references but no record: {}", segment_id,
                        format_error(result.error()));
      }
    }
    // A swap also names the expected segments that were reclaimed, so it only delays the deletion.
    if (references[i].is_closed && !is_referenced && !references[i].has_unconfirmed_swap &&
        !may_be_retained)
      continue;
    std::erase_if(fragments,
                  [&](const auto& fragment) { return fragment.segment_id() == segment_id; });
    request_sweep(node_id);
  }
  co_return fragments;
}

Task<void> FragmentSweeper::drain_queue(NodeId node_id) {
  std::vector<proto::FragmentId>& queue = deletion_queues_[node_id];
  while (!queue.empty() && context_.is_node_up(node_id)) {
    co_await space_needed_.wait(deletion_limiter_.reserve_tokens(context_.runtime.get_time()));
    const auto sent_count = std::ssize(queue);
    if (co_await delete_fragments(node_id, queue)) {
      queue.erase(queue.begin(), queue.begin() + sent_count);
    } else {
      co_await context_.runtime.sleep_for(context_.runtime.add_jitter(kRetryDelay));
    }
  }
  if (!queue.empty()) request_sweep(node_id);
  deletion_queues_.erase(node_id);
  deletions_finished_.notify_all();
}

Task<Result<SegmentId>> FragmentSweeper::sweep_page(NodeId node_id, SegmentId start_id,
                                                    bool& is_partial) {
  co_await context_.shared.storage_budget.acquire_request();
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::ListFragmentsResponse page,
      co_await list_and_adopt_fragments(context_, node_id, start_id, kPageLength));
  is_partial |= page.is_partial();
  std::vector<proto::FragmentId> orphans;
  for (const proto::FragmentId& fragment : page.fragments()) {
    if (is_orphan(node_id, fragment)) orphans.push_back(fragment);
  }
  QFS_CO_ASSIGN_OR_RETURN(orphans,
                          co_await exclude_referenced_fragments(node_id, std::move(orphans)));
  if (!orphans.empty()) {
    QFS_CO_RETURN_IF_ERROR(co_await delete_fragments(node_id, std::move(orphans)));
  }
  if (!page.has_more() || page.fragments().empty()) co_return SegmentId{0};
  // The page may have ended between two fragments of its last segment.
  co_return std::max(page.fragments().rbegin()->segment_id(), start_id + 1);
}

Task<void> FragmentSweeper::sweep_node(NodeId node_id) {
  requested_nodes_.erase(node_id);
  Result<SegmentId> start_id = 0;
  bool is_partial = false;
  do {
    start_id = co_await sweep_page(node_id, *start_id, is_partial);
  } while (start_id && *start_id != 0);
  // An unavailable disk may have locations that the table lacks.
  const bool is_complete =
      start_id && !(is_partial && context_.table.get_header().has_stale_locations());
  if (is_complete) swept_nodes_.insert(node_id);
  if (!is_complete && context_.view.find_node(node_id) != nullptr) request_sweep(node_id);
}

Task<void> FragmentSweeper::sweep_requested_nodes() {
  while (true) {
    co_await context_.runtime.sleep_for(
        context_.runtime.add_jitter(context_.options.reclamation_interval));
    co_await sweep_full_nodes();
    for (const NodeId node_id : std::set(requested_nodes_)) co_await sweep_node(node_id);
  }
}

// One page per interval, so the cost does not depend on the cluster's size. It finds late shards.
Task<void> FragmentSweeper::sweep_periodically() {
  uint64_t node_index = context_.runtime.get_random_below(1 << 20);
  SegmentId start_id = 0;
  while (true) {
    co_await context_.runtime.sleep_for(
        context_.runtime.add_jitter(context_.options.reclamation_interval));
    const auto map = context_.view.get_map();
    const proto::NodeRecord& node = map->nodes(static_cast<int>(node_index % map->nodes_size()));
    bool is_partial = false;
    start_id = node.has_storage_role()
                   ? (co_await sweep_page(node.node_id(), start_id, is_partial)).value_or(0)
                   : 0;
    if (start_id == 0) ++node_index;
  }
}

}  // namespace quorumfs
