#include "client/data/batch_read.h"

#include <algorithm>
#include <bit>

#include "protocol/storage_methods.h"

namespace quorumfs {
namespace {

// A request stalls after this time without evidence of progress. The longer one applies during
// congestion, when connections lose packets and wait for TCP's timeouts.
constexpr Duration kMinStallTimeout = 400ms;
constexpr Duration kMaxStallTimeout = 2s;
// A read whose median response takes longer shows congestion, for the period.
constexpr Duration kCongestedLatency = kMinStallTimeout / 4;
constexpr Duration kCongestionPeriod = 3s;
// A timer that is later than this shows that the process has not been running.
constexpr Duration kMinPauseDuration = 100ms;
// Parity that arrives within this time has met no congestion, in the nodes or on the link.
constexpr Duration kMaxUncongestedLatency = 50ms;
// A spare source adds a tenth to the bytes. Larger reads are mostly read-ahead, which hides delays.
constexpr uint64_t kMaxSpareSourceBytes = 128 << 10;
constexpr Duration kSpareSourcePeriod = 30s;
// A hedge of up to this length per shard asks all nodes, because it may meet more late ones.
constexpr uint64_t kMaxFullHedgeBytes = 32 << 10;
constexpr int kAvoidedRank = 1;
constexpr int kUnreachableRank = 2;

}  // namespace

ReadContext::ReadContext(DataPathContext& context, NodeHealthTable& health)
    : runtime(context.runtime),
      options(context.options),
      health(health),
      compute_pool(runtime, options.decoding_thread_count),
      fetcher(context, health),
      window(runtime),
      hedge_counter(runtime.get_metrics().get_counter(
          "client_hedged_reads_total", "Reads that fetched parity because a shard was late")),
      decode_counter(runtime.get_metrics().get_counter("client_decoded_reads_total",
                                                       "Reads that rebuilt data from parity")),
      checksum_mismatch_counter(runtime.get_metrics().get_counter(
          "client_checksum_mismatches_total", "Reads that received bytes with a wrong checksum")) {}

BatchRead::BatchRead(ReadContext& context, ReadWindow::Permit& permit, SharedLocations locations,
                     std::span<const StripeSlice> slices, char* output, Lane lane)
    : context_(context),
      statistics_(context.lane_statistics[static_cast<int>(lane)]),
      permit_(permit),
      segment_id_(slices.front().segment_id),
      lane_(lane),
      decoder_(context.compute_pool, slices, output),
      requests_(context.runtime) {
  for (int i = 0; i < kShardCount; ++i) {
    Shard& shard = shards_[i];
    for (const NodeId node_id : (*locations)[i])
      shard.nodes.push_back(&context.health.get_node(node_id));
    failed_shards_[i] = shard.nodes.empty();
    if (shard.nodes.size() < 2) continue;
    std::ranges::sort(shard.nodes, std::greater(),
                      [&](const NodeHealth* node) { return get_node_rank(*node); });
  }
}

Task<Result<void>> BatchRead::run(ReadDeadline deadline, Duration timeout, ShardSet stalled_shards,
                                  StallPolicy stall_policy) {
  stalled_shards_ = earlier_stalled_shards_ = stalled_shards;
  const TimePoint start_time = now_ = context_.runtime.get_time();
  start_direct_requests();

  while (true) {
    if (!decoder_.is_complete() && arrived_sources_ != tried_sources_ &&
        arrived_sources_.count() >= kDataShardCount) {
      co_await decode_new_combinations();
      now_ = context_.runtime.get_time();
      continue;
    }
    if (is_deferred_ || get_peer_latency() > kCongestedLatency)
      context_.congestion_end_time = now_ + kCongestionPeriod;
    if (decoder_.is_complete()) {
      record_success(now_ - start_time);
      co_return {};
    }
    const TimePoint stall_time = detect_stalled_shards();
    const TimePoint hedge_time = hedge_late_shards();
    const ShardSet replaced_shards =
        get_needed_shards() & (late_shards_ | failed_shards_ | ~get_pending_shards());
    if (replaced_shards.any()) {
      add_decode_ranges(get_direct_ranges(replaced_shards));
      // After a mismatch any source may be the wrong one.
      // After a stall of parity, further ones would each take another timeout.
      const bool asks_all = has_checksum_mismatch_ || (stalled_shards_ >> kDataShardCount).any() ||
                            (is_hedged_ && decode_ranges_.get_total_length() <= kMaxFullHedgeBytes);
      request_sources(asks_all ? kShardCount : kDataShardCount);
      if (arrived_sources_ != tried_sources_ && arrived_sources_.count() >= kDataShardCount)
        continue;
    }
    deadline.extend_from(progress_time_);
    // During congestion, the deadline could pass before a silent shard is replaced.
    const bool is_waiting_for_stalls =
        start_time < context_.congestion_end_time && has_enough_live_shards();
    if (is_waiting_for_stalls) context_.window.record_slow_progress(now_);
    const Deadline end_time =
        is_waiting_for_stalls
            ? kNoDeadline
            : std::min(deadline.get_time(), std::max(start_time, progress_time_) + timeout);
    const ShardSet pending_shards = get_pending_shards();
    const bool has_failed = pending_shards.none() || now_ >= end_time || is_failure_certain();
    has_ended_early_ = !has_failed && (pending_shards & ~get_stalled_shards()).none() &&
                       (stall_policy == StallPolicy::kFail ||
                        (stall_policy == StallPolicy::kFailIfDamaged && has_damaged_shard_));
    if (has_failed || has_ended_early_) {
      has_transient_failure_ |= now_ >= end_time;
      requests_.cancel_all();
      for (Shard& shard : shards_) shard.fetches.clear();
      permit_.set_state(ReadWindow::Permit::State::kStalled);
      co_return describe_failure();
    }
    update_permit_state();
    const TimePoint wake_time = std::min({end_time, stall_time, hedge_time});
    co_await changed_.wait(wake_time);
    now_ = context_.runtime.get_time();
    if (now_ > wake_time + kMinPauseDuration) excuse_pause(now_ - wake_time);
  }
}

ShardSet BatchRead::get_stalled_shards() const {
  return stalled_shards_.count() <= kParityShardCount ? stalled_shards_ : ShardSet();
}

bool BatchRead::has_impaired_shard() const {
  return failed_shards_.any() || std::ranges::any_of(shards_, [&](const Shard& shard) {
           return get_node_rank(*shard.nodes.back()) == kUnreachableRank;
         });
}

int BatchRead::get_node_rank(const NodeHealth& node) const {
  if (node.condition == NodeCondition::kUnreachable || !node.is_up_in_map) return kUnreachableRank;
  return node.condition == NodeCondition::kSlow ? kAvoidedRank : 0;
}

int BatchRead::get_shard_rank(int shard_index) const {
  if ((failed_shards_ | stalled_shards_ | late_shards_)[shard_index]) return kUnreachableRank;
  return get_node_rank(*shards_[shard_index].nodes.back());
}

ShardSet BatchRead::get_pending_shards() const {
  ShardSet pending_shards;
  for (int i = 0; i < kShardCount; ++i) pending_shards[i] = shards_[i].pending_request_count > 0;
  return pending_shards;
}

ShardSet BatchRead::get_needed_shards() const {
  ShardSet needed_shards;
  for (int i = 0; i < kDataShardCount; ++i) needed_shards[i] = decoder_.is_shard_pending(i);
  return needed_shards;
}

RangeSet BatchRead::get_direct_ranges(ShardSet shards) const {
  RangeSet ranges;
  for (int i = 0; i < kDataShardCount; ++i) {
    if (shards[i]) ranges.add(decoder_.get_direct_ranges(i));
  }
  return ranges;
}

void BatchRead::start_direct_requests() {
  const ShardSet needed_shards = get_needed_shards();
  ShardSet avoided_shards;
  uint64_t avoided_bytes = 0;
  bool is_whole_stripe = true;
  bool has_busy_node = false;
  for (int i = 0; i < kDataShardCount; ++i) {
    const RangeSet& ranges = decoder_.get_direct_ranges(i);
    is_whole_stripe &= ranges == decoder_.get_all_ranges();
    if (!needed_shards[i] || failed_shards_[i]) continue;
    has_busy_node |= context_.fetcher.is_node_busy(*shards_[i].nodes.back());
    const int rank = get_shard_rank(i);
    if (rank == 0) start_request(i, ranges);
    if (rank != kAvoidedRank) continue;
    avoided_shards.set(i);
    avoided_bytes += ranges.get_total_length();
  }
  if (avoided_shards.any()) {
    const std::optional<uint64_t> cost = get_replacement_cost(avoided_shards, /*max_rank=*/0);
    const uint64_t added_bytes = std::max(cost.value_or(0), avoided_bytes) - avoided_bytes;
    if (cost && context_.parity_budget.has_bytes(added_bytes)) {
      spend_parity_budget(added_bytes);
    } else {
      for (int i = 0; i < kDataShardCount; ++i) {
        if (avoided_shards[i]) start_request(i, decoder_.get_direct_ranges(i));
      }
    }
  }
  // For whole stripes, one more request hides a slow node without any delay.
  const bool is_spare_source_useful =
      lane_ == Lane::kSmallData ||
      (now_ < statistics_.spare_source_end_time &&
       decoder_.get_all_ranges().get_total_length() <= kMaxSpareSourceBytes);
  if (context_.options.use_hedged_reads && is_spare_source_useful && is_whole_stripe &&
      !has_busy_node) {
    add_decode_ranges(decoder_.get_all_ranges());
    request_sources(kDataShardCount + 1);
  }
}

void BatchRead::start_request(int shard_index, RangeSet ranges) {
  Shard& shard = shards_[shard_index];
  shard.requested_ranges.add(ranges);
  if (shard.pending_request_count++ == 0) shard.request_time = now_;
  requests_.spawn(fetch_shard(shard_index, std::move(ranges), now_));
}

Task<void> BatchRead::fetch_shard(int shard_index, RangeSet ranges, TimePoint start_time) {
  Shard& shard = shards_[shard_index];
  // Another request may cover the direct ranges, and then supplies only bytes for decoding.
  const RangeSet& direct_ranges = decoder_.get_direct_ranges(shard_index);
  const bool is_direct = ranges == direct_ranges || direct_ranges.get_difference(ranges).empty();
  bool has_succeeded = false;
  for (auto node = shard.nodes.rbegin(); node != shard.nodes.rend() && !has_succeeded; ++node) {
    const std::shared_ptr<FragmentFetch> fetch =
        context_.fetcher.start_fetch(**node, lane_, segment_id_, shard_index, ranges, start_time);
    shard.fetches.push_back(fetch);
    if (shard_index < kDataShardCount && ranges != direct_ranges)
      context_.fetcher.retain_fetch(fetch);
    while (!fetch->result) {
      co_await fetch->changed.wait();
      if (!fetch->result) changed_.notify_all();
    }
    shard.fetches.erase(std::ranges::find(shard.fetches, fetch));
    record_fetch(*fetch, shard_index);
    const Result<Buffer>& bytes = *fetch->result;
    has_succeeded = bytes.has_value();
    if (bytes && is_direct &&
        !co_await decoder_.add_shard(shard_index, ranges, bytes->get_view())) {
      record_checksum_mismatch();
      has_succeeded = false;
    }
    if (has_succeeded) shard.pieces.add_piece(RangeSet(ranges), *bytes);
    start_time = context_.runtime.get_time();
  }
  if (!has_succeeded) failed_shards_.set(shard_index);
  if (has_succeeded) {
    stalled_shards_.reset(shard_index);
    earlier_stalled_shards_.reset(shard_index);
  }
  if (!decode_ranges_.empty())
    arrived_sources_[shard_index] = shard.pieces.has_ranges(decode_ranges_);
  if (--shard.pending_request_count == 0) late_shards_.reset(shard_index);
  changed_.notify_all();
}

void BatchRead::record_fetch(const FragmentFetch& fetch, int shard_index) {
  if (*fetch.result) {
    record_progress(fetch);
    if (!fetch.is_deferred) response_latencies_.push_back(fetch.progress_time - fetch.start_time);
    return;
  }
  last_error_ = fetch.result->error();
  const ErrorCode code = last_error_->code;
  if (code == ErrorCode::kRangeMissing) missing_shards_.set(shard_index);
  const bool is_damage = code == ErrorCode::kRangeMissing || code == ErrorCode::kCorruption ||
                         code == ErrorCode::kIoError;
  (is_damage ? has_damaged_shard_ : has_transient_failure_) = true;
}

void BatchRead::record_checksum_mismatch() {
  has_checksum_mismatch_ = has_damaged_shard_ = true;
  context_.fetcher.drop_retained_fetches();
}

// Prompt responses extend no deadline, because a read with too few nodes gets those too.
void BatchRead::record_progress(const FragmentFetch& fetch) {
  is_deferred_ |= fetch.is_deferred;
  const bool has_waited =
      fetch.is_deferred || fetch.progress_time >= fetch.start_time + kMinStallTimeout;
  if (!has_waited || !has_enough_live_shards()) return;
  progress_time_ = std::max(progress_time_, fetch.progress_time);
  context_.window.record_slow_progress(progress_time_);
}

// The responses may be waiting in this process's sockets.
void BatchRead::excuse_pause(Duration duration) {
  for (const Shard& shard : shards_) {
    for (const auto& fetch : shard.fetches)
      fetch->progress_time = std::min(fetch->progress_time + duration + kMinPauseDuration, now_);
  }
}

TimePoint BatchRead::detect_stalled_shards() {
  const Duration peer_latency = response_latencies_.empty() ? 0s : response_latencies_.back();
  const auto get_stall_time = [&](const FragmentFetch& fetch) {
    const bool is_congested =
        fetch.is_deferred ||
        (fetch.start_time < context_.congestion_end_time && !fetch.node.has_stalled_read);
    return std::max(fetch.progress_time, fetch.start_time + peer_latency) +
           (is_congested ? kMaxStallTimeout : kMinStallTimeout) +
           (fetch.is_deferred ? kMaxReadQueueDuration : 0s);
  };
  TimePoint next_check_time = now_ + kMinStallTimeout;
  for (int i = 0; i < kShardCount; ++i) {
    bool is_stalled = false;
    for (const auto& fetch : shards_[i].fetches) {
      if (now_ >= fetch->progress_time + kMinStallTimeout)
        context_.fetcher.update_progress_time(*fetch);
      const TimePoint stall_time = get_stall_time(*fetch);
      is_stalled |= now_ >= stall_time;
      fetch->node.has_stalled_read |= now_ >= stall_time;
      if (fetch->is_deferred) earlier_stalled_shards_.reset(i);
      if (now_ < stall_time) next_check_time = std::min(next_check_time, stall_time);
    }
    stalled_shards_[i] = is_stalled || earlier_stalled_shards_[i];
  }
  for (const Shard& shard : shards_) {
    for (const auto& fetch : shard.fetches) record_progress(*fetch);
  }
  // If parity cannot replace them all, the cause is more likely the link or a general overload.
  if ((stalled_shards_ | failed_shards_).count() <= kParityShardCount)
    late_shards_ |= stalled_shards_ & get_pending_shards();
  return next_check_time;
}

TimePoint BatchRead::hedge_late_shards() {
  if (!context_.options.use_hedged_reads) return kNoDeadline;
  HedgePolicy& policy = statistics_.hedge_policy;
  const Duration delay =
      policy.get_delay(std::max(statistics_.typical_latency, get_peer_latency()));
  TimePoint next_check_time = kNoDeadline;
  ShardSet shards;
  for (int i = 0; i < kShardCount; ++i) {
    if (shards_[i].pending_request_count == 0 || late_shards_[i]) continue;
    const TimePoint hedge_time = shards_[i].request_time + delay;
    // A shard without a fetch is being verified.
    shards[i] = now_ >= hedge_time && !shards_[i].fetches.empty();
    if (now_ < hedge_time) next_check_time = std::min(next_check_time, hedge_time);
  }
  // Several late nodes and no prompt one suggest load.
  if (shards.none() || (shards.count() > 1 && response_latencies_.empty() &&
                        decoder_.get_all_ranges().get_total_length() > kMaxFullHedgeBytes)) {
    return next_check_time;
  }
  const std::optional<uint64_t> cost = get_replacement_cost(shards, kAvoidedRank);
  if (!cost) return next_check_time;
  if (!context_.parity_budget.has_bytes(*cost) || !(is_hedged_ || policy.try_acquire_token()))
    return next_check_time;
  if (!std::exchange(is_hedged_, true)) context_.hedge_counter.Increment();
  spend_parity_budget(*cost);
  late_shards_ |= shards;
  return next_check_time;
}

Duration BatchRead::get_peer_latency() const {
  return response_latencies_.empty() ? 0s
                                     : response_latencies_[(response_latencies_.size() - 1) / 2];
}

bool BatchRead::has_enough_live_shards() const {
  const ShardSet lost_shards = stalled_shards_ | failed_shards_;
  return lost_shards.count() <= kParityShardCount || (lost_shards & get_needed_shards()).none();
}

bool BatchRead::is_failure_certain() const {
  return failed_shards_.count() > kParityShardCount &&
         (failed_shards_ & get_needed_shards() & ~get_pending_shards()).any();
}

void BatchRead::update_permit_state() {
  using State = ReadWindow::Permit::State;
  const bool is_waiting_in_queues =
      is_deferred_ && std::ranges::all_of(shards_, [](const Shard& shard) {
        return std::ranges::all_of(shard.fetches, &FragmentFetch::is_deferred);
      });
  if (!has_enough_live_shards()) return permit_.set_state(State::kStalled);
  permit_.set_state(is_waiting_in_queues ? State::kDeferred : State::kActive);
}

std::optional<uint64_t> BatchRead::get_replacement_cost(ShardSet shards, int max_rank) const {
  if (shards.count() > kParityShardCount) return std::nullopt;
  ShardSet busy_shards;
  for (int i = 0; i < kShardCount; ++i)
    busy_shards[i] = !failed_shards_[i] && context_.fetcher.is_node_busy(*shards_[i].nodes.back());
  // The segment is hot, and its other nodes would be the next to be busy.
  if (busy_shards.count() > kParityShardCount) return std::nullopt;
  RangeSet ranges = get_direct_ranges(shards & get_needed_shards());
  ranges.add(decode_ranges_);
  uint64_t cost = 0;
  int source_count = 0;
  for (const int i : list_sources(ranges)) {
    if (shards[i] || source_count == kDataShardCount) continue;
    const uint64_t length = ranges.get_difference(shards_[i].requested_ranges).get_total_length();
    if (get_shard_rank(i) > (length > 0 ? max_rank : kAvoidedRank) ||
        (length > 0 && busy_shards[i]))
      return std::nullopt;
    cost += length;
    ++source_count;
  }
  if (source_count < kDataShardCount) return std::nullopt;
  // The load of a busy node may move to others, but must not multiply.
  if ((shards & busy_shards).any() && cost > shards.count() * ranges.get_total_length())
    return std::nullopt;
  return cost;
}

void BatchRead::spend_parity_budget(uint64_t byte_count) {
  context_.parity_budget.spend_bytes(byte_count);
  spent_parity_bytes_ += byte_count;
  parity_spending_time_ = now_;
}

void BatchRead::add_decode_ranges(const RangeSet& ranges) {
  if (ranges.get_difference(decode_ranges_).empty()) return;
  decode_ranges_.add(ranges);
  tried_sources_.reset();
  for (int i = 0; i < kShardCount; ++i)
    arrived_sources_[i] = shards_[i].pieces.has_ranges(decode_ranges_);
}

absl::InlinedVector<int, kShardCount> BatchRead::list_sources(const RangeSet& ranges) const {
  absl::InlinedVector<int, kShardCount> indexes;
  std::array<std::tuple<int, bool, uint64_t, int>, kShardCount> costs;
  for (int i = 0; i < kShardCount; ++i) {
    if (failed_shards_[i]) continue;
    const Shard& shard = shards_[i];
    const uint64_t length = shard.requested_ranges == ranges
                                ? 0
                                : ranges.get_difference(shard.requested_ranges).get_total_length();
    const int rank = get_shard_rank(i);
    costs[i] = {length == 0 && rank == kAvoidedRank ? 0 : rank,
                length > 0 && context_.fetcher.is_node_busy(*shard.nodes.back()), length, i};
    indexes.push_back(i);
  }
  std::ranges::sort(indexes, {}, [&](int i) { return costs[i]; });
  return indexes;
}

void BatchRead::request_sources(int source_count) {
  int expected_count = 0;
  for (const int i : list_sources(decode_ranges_)) {
    const int rank = get_shard_rank(i);
    // Spare sources are not worth a request to an impaired node.
    if (expected_count >= (rank == 0 || has_checksum_mismatch_ ? source_count : kDataShardCount))
      return;
    if (shards_[i].requested_ranges != decode_ranges_) {
      RangeSet ranges = decode_ranges_.get_difference(shards_[i].requested_ranges);
      if (!ranges.empty()) start_request(i, std::move(ranges));
    }
    // An unreachable node may never answer, so the others of its rank are asked too.
    if (rank != kUnreachableRank || arrived_sources_[i]) ++expected_count;
  }
}

Task<void> BatchRead::decode_new_combinations() {
  const uint64_t sources = arrived_sources_.to_ulong();
  const uint64_t old_sources = std::exchange(tried_sources_, arrived_sources_).to_ulong();
  if (!decoder_.can_decode_from(decode_ranges_)) co_return;
  std::array<Buffer, kShardCount> source_bytes;
  for (uint64_t subset = sources; subset != 0; subset = (subset - 1) & sources) {
    if (std::popcount(subset) != kDataShardCount || (subset & ~old_sources) == 0) continue;
    absl::InlinedVector<ShardView, kDataShardCount> views;
    for (int i = 0; i < kShardCount; ++i) {
      if ((subset >> i & 1) == 0) continue;
      if (source_bytes[i].empty()) source_bytes[i] = shards_[i].pieces.get_bytes(decode_ranges_);
      views.push_back({i, source_bytes[i].get_view()});
    }
    has_decoded_ = true;
    if (co_await decoder_.decode_from(decode_ranges_, views)) co_return;
    record_checksum_mismatch();
    co_await context_.runtime.yield();
  }
}

void BatchRead::record_success(Duration latency) {
  if (has_decoded_) context_.decode_counter.Increment();
  if (has_checksum_mismatch_) context_.checksum_mismatch_counter.Increment();
  const uint64_t length = decoder_.get_data_length();
  context_.parity_budget.record_read(length);
  const ShardSet overtaken_shards = has_decoded_ ? late_shards_ : ShardSet();
  permit_.record_success(/*is_rate_sample=*/overtaken_shards.none());
  if (is_deferred_) return;

  const bool is_hedge_redundant = is_hedged_ && overtaken_shards.none();
  if (!is_hedge_redundant && now_ - parity_spending_time_ <= kMaxUncongestedLatency)
    context_.parity_budget.refund_bytes(spent_parity_bytes_);
  Duration& typical_latency = statistics_.typical_latency;
  const Duration sample = std::min(latency, kMaxStallTimeout / 4);
  if (is_hedge_redundant) {
    // On a slow link every read is late, and the average would follow too slowly.
    if (latency > kMaxUncongestedLatency) typical_latency = std::max(typical_latency, sample);
    // The more bytes such hedges add, the rarer they become.
    const uint64_t weight =
        std::clamp<uint64_t>(spent_parity_bytes_ / (4 * kMaxFullHedgeBytes), 1, 5);
    for (uint64_t i = 0; i < weight; ++i) statistics_.hedge_policy.record_redundant_hedge();
  } else if (overtaken_shards.none()) {
    statistics_.hedge_policy.record_unhedged_request();
    typical_latency += (sample - typical_latency) / 16;
  } else {
    statistics_.spare_source_end_time = now_ + kSpareSourcePeriod;
  }
  for (int i = 0; i < kShardCount && context_.options.use_avoidance; ++i) {
    // Nobody waits for the request any more, so a probe finds out whether the node is slow.
    if (overtaken_shards[i])
      context_.health.start_latency_probe(*shards_[i].nodes.back(), lane_, typical_latency);
  }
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
