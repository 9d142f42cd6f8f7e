#include "maintenance/extent_rewriter.h"

#include <algorithm>

#include "common/stripe_geometry.h"
#include "io/concurrent_loop.h"
#include "maintenance/partition_calls.h"
#include "metadata/methods.h"

namespace quorumfs {

namespace {

constexpr size_t kMaxBatchExtentCount = 16384;
// Planning and decoding a read blocks the event loop for about 1 us per extent.
constexpr size_t kMaxExtentsPerRead = 1024;
// Applying a swap blocks the partition's commits, so it stays well below kMaxSwapExtentCount.
constexpr size_t kMaxExtentsPerSwap = 256;
constexpr size_t kConcurrentSwapCount = 8;
// An extent's metadata costs the cluster about as much as this much data.
constexpr uint64_t kExtentCostBytes = 1024;
constexpr Duration kTransferTimeout = 15s;

// Returns the maximal runs of `elements` with equal `get_key(element)`.
template <typename Element, typename KeyFunction>
std::vector<std::span<Element>> split_into_groups(std::vector<Element>& elements,
                                                  KeyFunction get_key) {
  std::vector<std::span<Element>> groups;
  for (auto begin = elements.begin(); begin != elements.end();) {
    const auto end = std::find_if(begin, elements.end(), [&](const Element& element) {
      return get_key(element) != get_key(*begin);
    });
    groups.emplace_back(begin, end);
    begin = end;
  }
  return groups;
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

ExtentRewriter::ExtentRewriter(const LeaderContext& context, DataPath& data_path,
                               uint64_t mixed_batch_bytes, Throttle throttle)
    : context_(context),
      data_path_(data_path),
      mixed_batch_bytes_(mixed_batch_bytes),
      throttle_(std::move(throttle)),
      written_bytes_counter_(context.runtime.get_metrics().get_counter(
          "compaction_written_bytes_total", "File bytes that compaction and merging rewrote")) {}

Task<Result<void>> ExtentRewriter::add_extent(InodeId inode_id, FileExtent extent) {
  const bool is_consecutive = !batch_.empty() && batch_.back().inode_id == inode_id &&
                              batch_.back().extent.get_end() == extent.file_offset;
  if (batch_bytes_ + extent.length > (is_consecutive ? kMaxStripeLength : mixed_batch_bytes_) ||
      batch_.size() == kMaxBatchExtentCount) {
    QFS_CO_RETURN_IF_ERROR(co_await flush_batch());
  }
  if (!unreadable_segments_.contains(extent.segment_id)) {
    batch_bytes_ += extent.length;
    batch_.push_back({inode_id, extent});
  }
  co_return Result<void>();
}

Task<Result<void>> ExtentRewriter::flush_batch() {
  std::vector<Item> items = std::exchange(batch_, {});
  const uint64_t cost_bytes = std::exchange(batch_bytes_, 0) + items.size() * kExtentCostBytes;
  co_await read_batch(items);
  std::ranges::sort(items, {}, [](const Item& item) {
    return std::pair(item.inode_id, item.extent.file_offset);
  });
  // The reverse index also lists dead extents that await removal, which can overlap live ones. The
  // segment of whichever is dropped here stays a candidate.
  std::vector<Item> kept_items;
  size_t max_length = 0;
  for (const Item& item : items) max_length += item.data.size();
  Buffer data = Buffer::allocate(max_length);
  size_t length = 0;
  for (Item& item : items) {
    const bool has_overlap = !kept_items.empty() && kept_items.back().inode_id == item.inode_id &&
                             kept_items.back().extent.get_end() > item.extent.file_offset;
    if (item.data.empty() || has_overlap) continue;
    length += item.data.get_view().copy(data.get_mutable_data() + length, item.data.size());
    kept_items.push_back({item.inode_id, item.extent});
  }
  items.clear();
  data = data.get_slice(0, length);
  if (data.empty()) co_return Result<void>();

  // Commits that arrived during the decoding run before the encoding.
  co_await context_.runtime.yield();
  Result<void> result = co_await write_and_swap(kept_items, data);
  // The epoch ended between the write and the swap. Bytes that were swapped are not swapped again.
  if (has_error(result, ErrorCode::kSegmentClosed))
    result = co_await write_and_swap(kept_items, data);
  if (result) rewritten_bytes_ += data.size();
  co_await throttle_(cost_bytes);
  co_return result;
}

Task<Result<void>> ExtentRewriter::write_and_swap(std::vector<Item>& items, Buffer data) {
  QFS_CO_ASSIGN_OR_RETURN(
      const std::vector<proto::Extent> stripes,
      co_await data_path_.write_data(data, context_.runtime.get_time() + kTransferTimeout,
                                     WriteMode::kCompaction));
  QFS_CHECK(stripes.size() == 1);
  written_bytes_counter_.Increment(static_cast<double>(data.size()));

  const auto files = split_into_groups(items, [](const Item& item) { return item.inode_id; });
  std::vector<FileExtent> replacements;
  FileExtent next_replacement = FileExtent::from_proto(stripes.front());
  for (const std::span<Item> file : files) {
    replacements.push_back(next_replacement);
    for (const Item& item : file) next_replacement.stripe_data_offset += item.extent.length;
  }
  const auto swap_extents = [&](size_t index) {
    return swap_file(files[index], replacements[index]);
  };
  Result<void> result = co_await run_until_error(files.size(), kConcurrentSwapCount, swap_extents);
  if (has_error(result, ErrorCode::kSegmentClosed)) {
    data_path_.abandon_segments(next_replacement.segment_id);
  }
  co_return result;
}

Task<Result<void>> ExtentRewriter::read_items(std::span<Item> items) {
  std::vector<proto::Extent> extents;
  uint64_t length = 0;
  for (const Item& item : items) {
    item.extent.copy_to_proto(extents.emplace_back());
    extents.back().set_file_offset(length);
    length += item.extent.length;
  }
  QFS_CO_ASSIGN_OR_RETURN(const Buffer data,
                          co_await data_path_.read_data(
                              std::move(extents), 0, length,
                              context_.runtime.get_time() + kTransferTimeout, ReadMode::kUncached));
  uint64_t offset = 0;
  for (Item& item : items) {
    item.data = data.get_slice(offset, item.extent.length);
    offset += item.extent.length;
  }
  co_return Result<void>();
}

Task<void> ExtentRewriter::read_batch(std::vector<Item>& items) {
  std::ranges::sort(items, {}, [](const Item& item) {
    return std::tuple(item.extent.segment_id, item.extent.fragment_offset,
                      item.extent.stripe_data_offset);
  });
  const auto segments =
      split_into_groups(items, [](const Item& item) { return item.extent.segment_id; });
  const auto read_segment = [&](size_t index) -> Task<void> {
    Result<void> result;
    for (std::span<Item> unread = segments[index]; result && !unread.empty();) {
      const size_t count = std::min(unread.size(), kMaxExtentsPerRead);
      result = co_await read_items(unread.first(count));
      unread = unread.subspan(count);
    }
    if (!result) unreadable_segments_.insert(segments[index].front().extent.segment_id);
    // No file refers to a reclaimed segment any more, so nothing is left to move.
    if (read_result_ && !has_error(result, ErrorCode::kSegmentReclaimed)) read_result_ = result;
  };
  co_await run_with_concurrency(segments.size(), kConcurrentSwapCount, read_segment);
}

Task<Result<void>> ExtentRewriter::swap_file(std::span<const Item> items, FileExtent replacement) {
  const InodeId inode_id = items.front().inode_id;
  const auto send_swap = [&](proto::SwapExtentsRequest request) {
    request.set_inode_id(inode_id);
    return call_partition(context_.group_client, get_inode_partition(inode_id), kSwapExtents,
                          std::move(request));
  };
  proto::SwapExtentsRequest request;
  proto::SwapExtentsRequest whole_file;
  for (const Item& item : items) {
    replacement.file_offset = item.extent.file_offset;
    replacement.length = item.extent.length;
    item.extent.copy_to_proto(*request.add_expected_extents());
    append_merged(replacement, *request.mutable_replacement_extents());
    append_merged(replacement, *whole_file.mutable_replacement_extents());
    replacement.stripe_data_offset += item.extent.length;
    if (request.expected_extents_size() == kMaxExtentsPerSwap || &item == &items.back()) {
      QFS_CO_RETURN_IF_ERROR(co_await send_swap(std::exchange(request, {})));
    }
  }
  // Each swap left an extent of its own. Swapping the new mapping with itself joins them.
  if (items.size() > kMaxExtentsPerSwap &&
      whole_file.replacement_extents_size() <= int{kMaxExtentsPerSwap}) {
    *whole_file.mutable_expected_extents() = whole_file.replacement_extents();
    QFS_CO_RETURN_IF_ERROR(co_await send_swap(std::move(whole_file)));
  }
  co_return Result<void>();
}

}  // namespace quorumfs
