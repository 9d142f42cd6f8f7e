#include "client/data/batch_read.h"

#include <algorithm>
#include <bit>

#include "protocol/storage_methods.h"

namespace quorumfs {
namespace {

// After this time a read turns to parity even without hedging or tokens.
constexpr Duration kStallTimeout = 400ms;
// A hedge that has not helped such a read has taken up to 14 times its bytes from the link.
constexpr Duration kMinSlowLinkLatency = 50ms;
// The responses that suggest such a queue can also be those of writes.
constexpr Duration kMaxLinkQueueDuration = 2s;
// A spare source adds a tenth to the bytes. Larger reads are mostly read-ahead, which hides delays.
constexpr uint64_t kMaxSpareSourceBytes = 128 << 10;
constexpr Duration kSpareSourcePeriod = 30s;
constexpr int kAvoidedRank = 1;
constexpr int kUnreachableRank = 2;

}  // namespace

ReadStatistics::ReadStatistics(Metrics& metrics)
    : hedge_counter(metrics.get_counter("client_hedged_reads_total",
                                        "Reads that fetched parity because a shard was late")),
      decode_counter(
          metrics.get_counter("client_decoded_reads_total", "Reads that rebuilt data from parity")),
      checksum_mismatch_counter(metrics.get_counter(
          "client_checksum_mismatches_total", "Reads that received bytes with a wrong checksum")) {}

BatchRead::BatchRead(DataPathContext& context, NodeHealthTable& health, ComputePool& compute_pool,
                     ReadStatistics& statistics, SharedLocations locations,
                     std::span<const StripeSlice> slices, char* output, Lane lane)
    : context_(context),
      health_(health),
      statistics_(statistics),
      segment_id_(slices.front().segment_id),
      lane_(lane),
      decoder_(compute_pool, slices, output),
      requests_(context.runtime) {
  for (int i = 0; i < kShardCount; ++i) {
    Shard& shard = shards_[i];
    for (const NodeId node_id : (*locations)[i]) shard.nodes.push_back(&health.get_node(node_id));
    shard.has_failed = shard.nodes.empty();
    if (shard.nodes.size() < 2) continue;
    std::ranges::sort(shard.nodes, std::greater(),
                      [&](const NodeHealth* node) { return get_node_rank(*node); });
  }
}

Task<Result<void>> BatchRead::run(Deadline deadline, ShardSet stalled_shards,
                                  StallPolicy stall_policy) {
  Runtime& runtime = context_.runtime;
  deadline_ = deadline;
  stalled_shards_ = stalled_shards;
  const TimePoint start_time = runtime.get_time();
  TimePoint stall_time = start_time + kStallTimeout;
  TimePoint hedge_time =
      context_.options.use_hedged_reads
          ? start_time + statistics_.hedge_policy.get_delay(statistics_.typical_latency)
          : kNoDeadline;
  bool is_hedged = false;
  start_direct_requests();

  while (true) {
    if (!decoder_.is_complete() && arrived_sources_ != tried_sources_ &&
        std::popcount(arrived_sources_) >= kDataShardCount) {
      co_await decode_new_combinations();
      continue;
    }
    const TimePoint now = runtime.get_time();
    if (decoder_.is_complete()) {
      record_success(is_hedged, now - start_time);
      co_return {};
    }
    if (now >= stall_time) {
      stall_time = now + kStallTimeout;
      if (!is_queued_on_link(start_time, now)) stalled_shards_ |= find_stalled_shards(now);
      is_hedged |= mark_late_shards(stalled_shards_ & get_pending_shards());
    } else if (now >= hedge_time) {
      hedge_time = kNoDeadline;
      if (!is_queued_on_link(start_time, now) && statistics_.hedge_policy.try_acquire_token()) {
        statistics_.hedge_counter.Increment();
        is_hedged |= mark_late_shards(get_pending_shards());
      }
    }
    if (is_decoding_needed()) {
      // After a mismatch any source may be the wrong one, and a hedge may meet more late nodes.
      request_sources(has_checksum_mismatch_ || is_hedged ? kShardCount : kDataShardCount);
    }
    const bool has_failed = pending_request_count_ == 0 || now >= deadline || is_failure_certain();
    has_ended_early_ = !has_failed && (get_pending_shards() & ~get_stalled_shards()).none() &&
                       (stall_policy == StallPolicy::kFail ||
                        (stall_policy == StallPolicy::kFailIfDamaged && has_damaged_shard_));
    if (has_failed || has_ended_early_) {
      has_transient_failure_ |= now >= deadline;
      requests_.cancel_all();
      co_return describe_failure();
    }
    co_await progress_.wait(std::min({deadline, stall_time, hedge_time}));
  }
}

ShardSet BatchRead::get_stalled_shards() const {
  return stalled_shards_.count() <= kParityShardCount ? stalled_shards_ : ShardSet();
}

bool BatchRead::has_impaired_shard() const {
  return std::ranges::any_of(shards_, [&](const Shard& shard) {
    return shard.has_failed || get_node_rank(*shard.nodes.back()) == kUnreachableRank;
  });
}

int BatchRead::get_node_rank(const NodeHealth& node) const {
  if (node.condition == NodeCondition::kUnreachable || !node.is_up_in_map) return kUnreachableRank;
  return node.condition == NodeCondition::kSlow ? kAvoidedRank : 0;
}

void BatchRead::start_direct_requests() {
  int source_count = 0;
  for (int i = 0; i < kDataShardCount; ++i) {
    if (!decoder_.is_shard_pending(i)) continue;
    const bool is_source = decoder_.get_direct_ranges(i) == decoder_.get_all_ranges();
    source_count += is_source ? 1 : 0;
    if (!shards_[i].has_failed && !stalled_shards_[i] &&
        get_node_rank(*shards_[i].nodes.back()) == 0) {
      start_request(i, is_source);
    }
  }
  // For whole stripes, one more request hides a slow node without any delay.
  const bool is_spare_source_useful =
      lane_ == Lane::kSmallData ||
      (context_.runtime.get_time() < statistics_.spare_source_end_time &&
       decoder_.get_all_ranges().get_total_length() <= kMaxSpareSourceBytes);
  if (context_.options.use_hedged_reads && is_spare_source_useful &&
      source_count == kDataShardCount) {
    request_sources(kDataShardCount + 1);
  }
}

void BatchRead::start_request(int shard_index, bool is_source) {
  Shard& shard = shards_[shard_index];
  shard.is_source = is_source;
  if (shard.pending_request_count++ == 0) shard.request_time = context_.runtime.get_time();
  ++pending_request_count_;
  requests_.spawn(fetch_shard(shard_index, is_source));
}

Task<void> BatchRead::fetch_shard(int shard_index, bool is_source) {
  Shard& shard = shards_[shard_index];
  const RangeSet& ranges =
      is_source ? decoder_.get_all_ranges() : decoder_.get_direct_ranges(shard_index);
  bool has_succeeded = false;
  for (auto node = shard.nodes.rbegin(); node != shard.nodes.rend() && !has_succeeded; ++node) {
    Result<Buffer> bytes = co_await fetch_from_node(**node, shard_index, ranges);
    if (!bytes) {
      last_error_ = std::move(bytes.error());
    } else if (!co_await decoder_.add_shard(shard_index, ranges, bytes->get_view())) {
      has_checksum_mismatch_ = has_damaged_shard_ = true;
    } else {
      has_succeeded = true;
      if (!is_source) break;
      shard.source_bytes = std::move(*bytes);
      arrived_sources_ |= 1u << shard_index;
    }
  }
  shard.has_failed |= !has_succeeded;
  if (has_succeeded) stalled_shards_.reset(shard_index);
  --shard.pending_request_count;
  --pending_request_count_;
  progress_.notify_all();
}

Task<Result<Buffer>> BatchRead::fetch_from_node(NodeHealth& node, int shard_index,
                                                const RangeSet& ranges) {
  if (node.peer.address.empty()) {
    has_transient_failure_ = true;
    context_.cluster_view.request_refresh();
    co_return make_error(ErrorCode::kNotSent, "the cluster map does not have node {:016x}",
                         node.peer.node_id);
  }
  proto::ReadFragmentRequest request;
  request.set_segment_id(segment_id_);
  request.set_shard_index(shard_index);
  *request.mutable_ranges() = ranges.to_proto();
  const TimePoint request_time = context_.runtime.get_time();
  auto response = co_await context_.rpc_client.call_with_payload(node.peer, kReadFragment, request,
                                                                 {}, deadline_, lane_);
  if (response && response->payload.size() != ranges.get_total_length()) {
    response = make_error(ErrorCode::kCorruption, "requested {} bytes, received {}",
                          ranges.get_total_length(), response->payload.size());
  }
  if (response) {
    health_.record_response(node, lane_);
    statistics_.answered_request_time = std::max(statistics_.answered_request_time, request_time);
    co_return std::move(response->payload);
  }
  const ErrorCode code = response.error().code;
  if (code == ErrorCode::kRangeMissing) missing_shards_.set(shard_index);
  const bool is_damage = code == ErrorCode::kRangeMissing || code == ErrorCode::kCorruption ||
                         code == ErrorCode::kIoError;
  (is_damage ? has_damaged_shard_ : has_transient_failure_) = true;
  if (code == ErrorCode::kNotSent ||
      (code == ErrorCode::kNoResponse && context_.runtime.get_time() < deadline_)) {
    health_.record_failure(node, response.error());
  }
  co_return Failure(std::move(response.error()));
}

bool BatchRead::is_decoding_needed() const {
  for (int i = 0; i < kDataShardCount; ++i) {
    const Shard& shard = shards_[i];
    if (decoder_.is_shard_pending(i) && (shard.is_late || shard.pending_request_count == 0)) {
      return true;
    }
  }
  return false;
}

bool BatchRead::is_failure_certain() const {
  int failed_count = 0;
  bool has_unrecoverable_shard = false;
  for (int i = 0; i < kShardCount; ++i) {
    if (!shards_[i].has_failed) continue;
    ++failed_count;
    has_unrecoverable_shard |=
        decoder_.is_shard_pending(i) && shards_[i].pending_request_count == 0;
  }
  return has_unrecoverable_shard && failed_count > kParityShardCount;
}

int BatchRead::count_expected_sources() const {
  return static_cast<int>(std::ranges::count_if(shards_, [](const Shard& shard) {
    return !shard.source_bytes.empty() ||
           (shard.is_source && shard.pending_request_count > 0 && !shard.is_late);
  }));
}

void BatchRead::request_sources(int source_count) {
  source_count -= count_expected_sources();
  for (int rank = 0; rank <= kUnreachableRank; ++rank) {
    for (int i = 0; i < kShardCount && source_count > 0; ++i) {
      Shard& shard = shards_[i];
      if (shard.is_source || shard.has_failed) continue;
      const bool is_stalled =
          stalled_shards_[i] || (shard.is_late && shard.pending_request_count > 0);
      if ((is_stalled ? kUnreachableRank : get_node_rank(*shard.nodes.back())) != rank) continue;
      shard.is_late = is_stalled;
      start_request(i, /*is_source=*/true);
      // An unreachable node may never answer, so the others of its rank are asked too.
      if (rank != kUnreachableRank) --source_count;
    }
    // Spare sources are not worth a request to an impaired node.
    if (rank == 0 && !has_checksum_mismatch_ && count_expected_sources() >= kDataShardCount) return;
  }
}

ShardSet BatchRead::get_pending_shards() const {
  ShardSet pending_shards;
  for (int i = 0; i < kShardCount; ++i) pending_shards[i] = shards_[i].pending_request_count > 0;
  return pending_shards;
}

// Returns true if reads are slow, and only earlier requests are being answered. Those include the
// cancelled ones of hedges.
bool BatchRead::is_queued_on_link(TimePoint start_time, TimePoint now) const {
  if (statistics_.typical_latency <= kMinSlowLinkLatency ||
      statistics_.answered_request_time >= start_time || now >= start_time + kMaxLinkQueueDuration)
    return false;
  return std::ranges::any_of(shards_, [&](const Shard& shard) {
    if (shard.nodes.empty()) return false;
    const Peer& peer = shard.nodes.back()->peer;
    return std::max(context_.rpc_client.get_last_response_time(peer, Lane::kSmallData),
                    context_.rpc_client.get_last_response_time(peer, Lane::kBulk)) >
           std::max(start_time, now - kStallTimeout);
  });
}

// A node that answers other requests has a queue, which more requests would only lengthen, or a
// hung disk. It gets twice the time, and then counts only if parity can replace all such shards.
ShardSet BatchRead::find_stalled_shards(TimePoint now) const {
  ShardSet silent_shards;
  ShardSet overdue_shards;
  for (int i = 0; i < kShardCount; ++i) {
    const Shard& shard = shards_[i];
    if (shard.pending_request_count == 0) continue;
    silent_shards[i] =
        shard.nodes.back()->last_response_times[static_cast<int>(lane_)] < now - kStallTimeout;
    overdue_shards[i] = shard.request_time <= now - 2 * kStallTimeout;
  }
  return overdue_shards.count() <= kParityShardCount ? silent_shards | overdue_shards
                                                     : silent_shards;
}

bool BatchRead::mark_late_shards(ShardSet late_shards) {
  for (int i = 0; i < kShardCount; ++i) shards_[i].is_late |= late_shards[i];
  return std::ranges::any_of(shards_, &Shard::is_late);
}

Task<void> BatchRead::decode_new_combinations() {
  const uint32_t sources = arrived_sources_;
  const uint32_t old_sources = std::exchange(tried_sources_, sources);
  for (uint32_t subset = sources; subset != 0; subset = (subset - 1) & sources) {
    if (std::popcount(subset) != kDataShardCount || (subset & ~old_sources) == 0) continue;
    absl::InlinedVector<ShardView, kDataShardCount> views;
    for (int i = 0; i < kShardCount; ++i) {
      if ((subset >> i & 1) != 0) views.push_back({i, shards_[i].source_bytes.get_view()});
    }
    has_decoded_ = true;
    if (co_await decoder_.decode_from(views)) co_return;
    has_checksum_mismatch_ = has_damaged_shard_ = true;
    co_await context_.runtime.yield();
  }
}

void BatchRead::record_success(bool is_hedged, Duration latency) {
  if (has_decoded_) statistics_.decode_counter.Increment();
  if (has_checksum_mismatch_) statistics_.checksum_mismatch_counter.Increment();
  if (!is_hedged) {
    statistics_.hedge_policy.record_unhedged_request();
    statistics_.typical_latency += (latency - statistics_.typical_latency) / 16;
    return;
  }
  int late_count = 0;
  for (const Shard& shard : shards_) {
    if (!shard.is_late || shard.pending_request_count == 0 || !has_decoded_) continue;
    ++late_count;
    // The request is cancelled now, so a probe finds out whether the node is slow.
    if (context_.options.use_avoidance)
      health_.start_latency_probe(*shard.nodes.back(), lane_, statistics_.typical_latency);
  }
  if (late_count == 0) {
    // On a slow link every read is hedged, so none would raise the average.
    if (latency > kMinSlowLinkLatency) {
      statistics_.typical_latency =
          std::max(statistics_.typical_latency, std::min(latency, kStallTimeout));
    }
    return statistics_.hedge_policy.record_redundant_hedge();
  }
  statistics_.spare_source_end_time = context_.runtime.get_time() + kSpareSourcePeriod;
}

Failure BatchRead::describe_failure() const {
  if (has_checksum_mismatch_ && !has_transient_failure_) {
    return make_error(ErrorCode::kCorruption,
                      "segment {:016x}: no 10 shards give a valid checksum at fragment offset {}",
                      segment_id_, decoder_.get_all_ranges().begin()->begin);
  }
  const bool is_missing = missing_shards_.count() > kParityShardCount;
  return make_error(is_missing ? ErrorCode::kRangeMissing : ErrorCode::kUnavailable,
                    "segment {:016x}: fewer than 10 shards are readable at fragment offset {} ({})",
                    segment_id_, decoder_.get_all_ranges().begin()->begin,
                    last_error_ ? format_error(*last_error_) : "no response");
}

}  // namespace quorumfs
