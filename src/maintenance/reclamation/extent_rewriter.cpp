#include "maintenance/reclamation/extent_rewriter.h"

#include <algorithm>

#include "cluster/placement.h"
#include "common/stripe_geometry.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/partition_calls.h"
#include "protocol/maintenance_methods.h"
#include "protocol/metadata_methods.h"
#include "rpc/error_record.h"

namespace quorumfs {

namespace {

// A batch grows beyond this only with consecutive bytes of one file, which read faster from a
// larger stripe.
constexpr uint64_t kMixedBatchBytes = 1 << 20;
constexpr size_t kConcurrentSwapCount = 8;
// An extent's metadata costs the cluster about as much as this much data.
constexpr uint64_t kExtentCostBytes = 1024;
constexpr Duration kCopyTimeout = 45s;
constexpr Duration kNodeCheckInterval = 1s;
// Each copier writes a segment of its own, and smaller segments would be rewritten again.
constexpr uint64_t kBytesPerAddedCopier = 8 << 20;
constexpr size_t kMaxCopierCount = 8;

std::vector<NodeId> list_copier_nodes(const proto::ClusterMap& map) {
  std::vector<NodeId> node_ids;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (is_node_in_service(node)) node_ids.push_back(node.node_id());
  }
  return node_ids;
}

// `extent` follows the last of `extents` in their common stripe.
void append_merged(const FileExtent& extent,
                   google::protobuf::RepeatedPtrField<proto::Extent>& extents) {
  if (!extents.empty() &&
      FileExtent::from_proto(*extents.rbegin()).get_end() == extent.file_offset) {
    extents.rbegin()->set_length(extents.rbegin()->length() + extent.length);
  } else {
    extent.copy_to_proto(*extents.Add());
  }
}

}  // namespace

ExtentRewriter::ExtentRewriter(const LeaderContext& context, RewriteState& state, Throttle throttle,
                               std::function<bool()> is_paced)
    : context_(context),
      state_(state),
      throttle_(std::move(throttle)),
      is_paced_(std::move(is_paced)),
      swapped_extents_(context.runtime.get_metrics().get_counter(
          "swapped_extents_total", "Extents in the swaps of merging and compaction")),
      batch_tasks_(context.runtime) {}

Task<Result<void>> ExtentRewriter::add_extent(InodeId inode_id, FileExtent extent) {
  const auto is_batch_full = [&] {
    const bool is_consecutive =
        batch_.back().inode_id == inode_id && batch_.back().extent.get_end() == extent.file_offset;
    return batch_bytes_ + extent.length > (is_consecutive ? kMaxStripeLength : kMixedBatchBytes) ||
           batch_.size() == kMaxCopiedExtentCount;
  };
  while (!batch_.empty() && is_batch_full()) {
    QFS_CO_RETURN_IF_ERROR(co_await start_batch());
  }
  if (unreadable_segments_.contains(extent.segment_id)) {
    skipped_inode_ids_.insert(inode_id);
  } else {
    batch_bytes_ += extent.length;
    batch_.push_back({inode_id, extent});
  }
  co_return Result<void>();
}

Task<Result<void>> ExtentRewriter::finish_batches() {
  while (!batch_.empty()) QFS_CO_RETURN_IF_ERROR(co_await start_batch());
  co_await batch_tasks_.join();
  co_return batch_result_;
}

Task<void> ExtentRewriter::reset_batches() {
  co_await batch_tasks_.join();
  batch_.clear();
  batch_bytes_ = 0;
  batch_result_ = {};
  may_use_headroom_ = false;
}

Task<bool> ExtentRewriter::is_cluster_busy() {
  const Result<proto::CopyExtentsResponse> response = co_await call_copier(/*copier_index=*/0, {});
  co_return !response || response->is_node_busy();
}

Task<Result<void>> ExtentRewriter::start_batch() {
  if (batch_.empty()) co_return batch_result_;
  const double urgency =
      co_await throttle_(std::exchange(batch_bytes_, 0) + batch_.size() * kExtentCostBytes);
  std::ranges::sort(batch_, {}, [](const Item& item) {
    return std::tuple(item.inode_id, item.extent.file_offset, item.extent.segment_id);
  });
  // The extents of retained generations, and dead extents that await removal, can overlap a file's
  // live extents. A swap has no overlaps, so they move to the next batch.
  std::vector<Item> items;
  for (const Item& item : std::exchange(batch_, {})) {
    const bool has_overlap = !items.empty() && items.back().inode_id == item.inode_id &&
                             items.back().extent.get_end() > item.extent.file_offset;
    if (has_overlap) batch_bytes_ += item.extent.length;
    (has_overlap ? batch_ : items).push_back(item);
  }

  const std::shared_ptr<const proto::ClusterMap> map = context_.view.get_map();
  const size_t copier_count =
      std::min({kMaxCopierCount, 1 + rewritten_bytes_ / kBytesPerAddedCopier,
                std::max<size_t>(list_copier_nodes(*map).size() / map->partition_count(), 1)});
  co_await batch_finished_.wait_until([&] { return busy_copier_indexes_.size() < copier_count; });
  if (!batch_result_) co_return batch_result_;
  size_t copier_index = 0;
  while (!busy_copier_indexes_.insert(copier_index).second) ++copier_index;
  batch_tasks_.spawn(run_batch(copier_index, std::move(items), urgency));
  co_return Result<void>();
}

Task<void> ExtentRewriter::run_batch(size_t copier_index, std::vector<Item> items, double urgency) {
  proto::CopyExtentsRequest request;
  request.set_urgency(urgency);
  request.set_may_use_headroom(may_use_headroom_);
  const auto copy_and_swap = [&]() -> Task<Result<void>> {
    QFS_CO_ASSIGN_OR_RETURN(const FileExtent stripe,
                            co_await copy_items(copier_index, items, request));
    request.set_closed_segment_id(stripe.segment_id);
    QFS_CO_RETURN_IF_ERROR(co_await swap_items(items, stripe));
    rewritten_bytes_ += stripe.length;
    co_return Result<void>();
  };
  Result<void> result = co_await copy_and_swap();
  // The epoch ended between the copy and the swap. Bytes that were swapped are not swapped again.
  if (has_error(result, ErrorCode::kSegmentClosed)) result = co_await copy_and_swap();
  if (batch_result_) batch_result_ = std::move(result);
  busy_copier_indexes_.erase(copier_index);
  batch_finished_.notify_all();
}

Task<Result<FileExtent>> ExtentRewriter::copy_items(size_t copier_index, std::vector<Item>& items,
                                                    proto::CopyExtentsRequest request) {
  for (const Item& item : items) item.extent.copy_to_proto(*request.add_extents());
  QFS_CO_ASSIGN_OR_RETURN(const proto::CopyExtentsResponse response,
                          co_await call_copier(copier_index, std::move(request)));
  for (const proto::CopyExtentsResponse::ReadError& read_error : response.read_errors()) {
    unreadable_segments_.insert(read_error.segment_id());
    const auto is_unread = [&](const Item& item) {
      return item.extent.segment_id == read_error.segment_id();
    };
    for (const Item& item : items) {
      if (is_unread(item)) skipped_inode_ids_.insert(item.inode_id);
    }
    std::erase_if(items, is_unread);
    const Error error = parse_error_record(read_error.error());
    // No file refers to a reclaimed segment any more, so nothing is left to move.
    if (read_result_ && error.code != ErrorCode::kSegmentReclaimed) read_result_ = Failure(error);
  }
  uint64_t expected_length = 0;
  for (const Item& item : items) expected_length += item.extent.length;
  if (response.stripe().length() != expected_length) {
    co_return make_error(ErrorCode::kProtocolError, "the copy has {} bytes, expected {}",
                         response.stripe().length(), expected_length);
  }
  co_return FileExtent::from_proto(response.stripe());
}

Task<Result<proto::CopyExtentsResponse>> ExtentRewriter::call_copier(
    size_t copier_index, proto::CopyExtentsRequest request) {
  const std::vector<NodeId> node_ids = list_copier_nodes(*context_.view.get_map());
  if (node_ids.empty())
    co_return make_error(ErrorCode::kUnavailable, "no storage node accepts writes");
  // Each partition keeps to its own nodes, which then reuse their connections and open segments.
  const size_t first_index =
      context_.get_partition_id() * node_ids.size() / context_.view.get_map()->partition_count();
  const NodeId node_id =
      node_ids[(first_index + state_.copier_offset + copier_index) % node_ids.size()];

  Result<proto::CopyExtentsResponse> response =
      make_error(ErrorCode::kNoResponse, "the node is down");
  Event completion;
  const auto send_request = [&](Peer peer) -> Task<void> {
    response = co_await context_.rpc_client.call(
        peer, kCopyExtents, request, context_.runtime.get_time() + kCopyTimeout, Lane::kBulk);
    completion.set();
  };
  TaskScope scope(context_.runtime);
  scope.spawn(send_request(*context_.view.find_peer(node_id)));
  while (!completion.is_set() && context_.is_node_up(node_id)) {
    co_await completion.wait(context_.runtime.get_time() + kNodeCheckInterval);
  }
  if (!response || !response->read_errors().empty()) {
    state_.copier_offset = context_.runtime.get_random_below(UINT32_MAX);
  }
  if (has_error(response, ErrorCode::kNotSent) || has_error(response, ErrorCode::kNoResponse)) {
    co_return make_error(ErrorCode::kUnavailable, "node_id={:#x} did not finish a copy: {}",
                         node_id, response.error().message);
  }
  co_return response;
}

Task<Result<void>> ExtentRewriter::swap_items(std::span<const Item> items, FileExtent replacement) {
  std::vector<std::pair<std::span<const Item>, FileExtent>> files;
  for (auto begin = items.begin(); begin != items.end();) {
    const auto end = std::find_if(
        begin, items.end(), [&](const Item& item) { return item.inode_id != begin->inode_id; });
    files.emplace_back(std::span(begin, end), replacement);
    for (; begin != end; ++begin) replacement.stripe_data_offset += begin->extent.length;
  }
  co_return co_await run_until_error(files.size(), kConcurrentSwapCount, [&](size_t index) {
    return swap_file(files[index].first, files[index].second);
  });
}

Task<Result<void>> ExtentRewriter::swap_file(std::span<const Item> items, FileExtent replacement) {
  const InodeId inode_id = items.front().inode_id;
  const int max_extent_count =
      is_paced_() ? SwapPacer::kMaxExtentsPerSwap : RewriteState::kMaxExtentsPerSwap;
  proto::SwapExtentsRequest request;
  proto::SwapExtentsRequest whole_file;
  for (const Item& item : items) {
    replacement.file_offset = item.extent.file_offset;
    replacement.length = item.extent.length;
    item.extent.copy_to_proto(*request.add_expected_extents());
    append_merged(replacement, *request.mutable_replacement_extents());
    append_merged(replacement, *whole_file.mutable_replacement_extents());
    replacement.stripe_data_offset += item.extent.length;
    if (request.expected_extents_size() == max_extent_count || &item == &items.back()) {
      QFS_CO_RETURN_IF_ERROR(co_await send_swap(inode_id, std::exchange(request, {})));
    }
  }
  // Each swap left an extent of its own. Swapping the new mapping with itself joins them.
  if (std::ssize(items) > max_extent_count &&
      whole_file.replacement_extents_size() <= RewriteState::kMaxExtentsPerSwap) {
    *whole_file.mutable_expected_extents() = whole_file.replacement_extents();
    QFS_CO_RETURN_IF_ERROR(co_await send_swap(inode_id, std::move(whole_file)));
  }
  co_return Result<void>();
}

Task<Result<void>> ExtentRewriter::send_swap(InodeId inode_id, proto::SwapExtentsRequest request) {
  const int extent_count = request.expected_extents_size();
  co_await state_.pacer.wait_for_turn(extent_count, is_paced_);
  const auto permit = co_await state_.swap_slots.acquire(extent_count);
  request.set_inode_id(inode_id);
  QFS_CO_RETURN_IF_ERROR(co_await call_partition(
      context_.group_client, get_inode_partition(inode_id), kSwapExtents, std::move(request)));
  swapped_extents_.Increment(extent_count);
  co_return Result<void>();
}

}  // namespace quorumfs
