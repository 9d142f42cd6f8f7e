#include "storage/segment_fence.h"

#include <absl/cleanup/cleanup.h>

namespace quorumfs {
namespace {

constexpr uint64_t kScanLength = 1 << 20;

proto::Extent make_extent(const LeaseHeader& header) {
  proto::Extent extent;
  extent.set_file_offset(header.file_offset);
  extent.set_length(header.stripe_length);
  extent.set_stripe_length(header.stripe_length);
  extent.set_segment_id(header.segment_id);
  extent.set_fragment_offset(header.fragment_offset + kLeaseHeaderShardLength);
  return extent;
}

// Combines short ranges and splits long ones. Each header lies wholly within one read.
std::vector<RangeSet> divide_into_reads(const RangeSet& ranges) {
  std::vector<RangeSet> reads;
  uint64_t read_length = kScanLength;
  for (const Range range : ranges) {
    for (uint64_t begin = range.begin; begin < range.end; begin += kScanLength) {
      if (read_length >= kScanLength) {
        reads.emplace_back();
        read_length = 0;
      }
      const Range piece{begin, std::min(range.end, begin + kScanLength + kLeaseHeaderLength - 1)};
      reads.back().add(piece);
      read_length += piece.get_length();
    }
  }
  return reads;
}

}  // namespace

uint64_t SegmentFence::get_incarnation(SegmentId segment_id) const {
  uint64_t change_count = damage_count_ + deletion_counts_[segment_id % kCounterCount];
  for (const auto& disk : disks_.get_disks()) {
    if (disk) change_count += disk->get_change_count();
  }
  return first_incarnation_ + 2 * change_count;
}

proto::FenceToken SegmentFence::get_token(SegmentId segment_id) const {
  proto::FenceToken token;
  token.set_incarnation(get_incarnation(segment_id));
  // A restore and `admin recover` discard leases, and start an epoch. That fences every segment.
  token.set_fence_count(fence_counts_[segment_id % kCounterCount] + view_.get_map()->epoch());
  return token;
}

Task<Result<proto::FenceFragmentResponse>> SegmentFence::fence_fragment(FragmentKey key,
                                                                        uint64_t lease_id,
                                                                        uint64_t start_offset,
                                                                        Deadline deadline) {
  ++fence_counts_[key.segment_id % kCounterCount];
  ScanQueue& queue = scan_queues_[key];
  ++queue.caller_count;
  const absl::Cleanup leave_queue = [&] {
    if (--queue.caller_count == 0) scan_queues_.erase(key);
  };
  if (!queue.next_scan) queue.next_scan = std::make_shared<Scan>();
  const std::shared_ptr<Scan> scan = queue.next_scan;
  scan->lease_ids.insert(lease_id);
  scan->start_offset = std::min(scan->start_offset, start_offset);
  scan->deadline = std::max(scan->deadline, deadline);

  const auto permit = co_await queue.mutex.acquire(1, deadline);
  if (!permit) {
    co_return make_error(ErrorCode::kDeadlineExceeded,
                         "an earlier scan of fragment {} has not ended", format_fragment_key(key));
  }
  if (queue.next_scan == scan) queue.next_scan.reset();
  if (!scan->response) scan->response = co_await scan_fragment(key, *scan);
  Result<proto::FenceFragmentResponse> response = *scan->response;
  if (!response) co_return response;
  *response->mutable_durable_ranges() =
      scan->durable_ranges.get_intersection(Range{start_offset, UINT64_MAX}).to_proto();
  const auto [begin, end] = scan->headers_by_lease.equal_range(lease_id);
  for (auto entry = begin; entry != end; ++entry) {
    if (entry->second.fragment_offset >= start_offset)
      *response->add_extents() = make_extent(entry->second);
  }
  co_return response;
}

Task<Result<proto::FenceFragmentResponse>> SegmentFence::scan_fragment(FragmentKey key,
                                                                       Scan& scan) {
  const Deadline deadline = scan.deadline;
  const uint64_t initial_incarnation = get_incarnation(key.segment_id);
  const std::vector<FragmentKey> keys{key};
  QFS_CO_ASSIGN_OR_RETURN(const auto answers,
                          co_await disks_.get_durable_ranges(keys, SIZE_MAX, deadline));
  if (!answers.front()) {
    co_return make_error(ErrorCode::kDeadlineExceeded, "the disk of fragment {} has not answered",
                         format_fragment_key(key));
  }
  scan.durable_ranges = answers.front()->get_intersection(Range{scan.start_offset, UINT64_MAX});

  proto::FenceFragmentResponse response;
  for (const RangeSet& ranges : divide_into_reads(scan.durable_ranges)) {
    QFS_CO_ASSIGN_OR_RETURN(
        const Buffer bytes,
        co_await disks_.read_ranges(key, ranges, CacheMode::kUsePageCache, deadline));
    std::string_view remaining = bytes.get_view();
    for (const Range range : ranges) {
      for (const LeaseHeader& header :
           find_lease_headers(scan.lease_ids, key.segment_id, key.shard_index, range.begin,
                              remaining.substr(0, range.get_length()))) {
        scan.headers_by_lease.emplace(header.lease_id, header);
      }
      remaining.remove_prefix(range.get_length());
    }
  }
  // The calls above can find damage, and a disk can fail or return during them.
  if (get_incarnation(key.segment_id) != initial_incarnation) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the incarnation changed during the fence of fragment {}",
                         format_fragment_key(key));
  }
  response.set_incarnation(initial_incarnation);
  const UnlistedRanges unlisted_ranges = disks_.find_unlisted_ranges(key);
  response.set_has_unavailable_disk(unlisted_ranges != UnlistedRanges::kNone);
  response.set_has_dead_disk(unlisted_ranges == UnlistedRanges::kOnDeadDisk);
  co_return response;
}

}  // namespace quorumfs
