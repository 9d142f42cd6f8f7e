#include "client/data/stripe_writer.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace quorumfs {
namespace {

// Copies of one stripe: the first, hedges, and retries after a failed quorum.
constexpr size_t kMaxTransferCount = 5;
constexpr Duration kHedgeRecheckInterval = 5ms;
// A deadline that passes sooner than this after a send says nothing about the nodes.
constexpr Duration kMinUnreachableTimeout = 900ms;
constexpr double kHedgesPerSecond = 1;
constexpr double kHedgesPerStripe = 0.01;
constexpr double kHedgeBurstCount = 16;
constexpr int kSilenceLatencyFactor = 5;

proto::Extent make_extent(const StripeCopy& copy, uint32_t stripe_length) {
  proto::Extent extent;
  extent.set_length(stripe_length);
  extent.set_segment_id(copy.transfer->segment->segment_id);
  extent.set_fragment_offset(copy.fragment_offset);
  extent.set_stripe_length(stripe_length);
  return extent;
}

}  // namespace

// A node that still answers earlier shards, or is not much later than its peers or its own previous
// shard, is only busy.
ShardSet StripeWriter::find_silent_members(const StripeTransfer& transfer) const {
  if (health_.get_pause_detector().was_paused_since(transfer.start_time)) return {};
  const Duration timeout =
      std::max(kMinUnreachableTimeout,
               kSilenceLatencyFactor * transfer.median_latency.value_or(transfer.max_latency));
  const auto is_silent = [&](const NodeHealth& node) {
    const TimePoint last_response_time =
        node.last_response_times[static_cast<int>(transfer.write_class.lane)];
    return context_.runtime.get_time() - std::max(transfer.start_time, last_response_time) >=
           std::max(timeout, kSilenceLatencyFactor * node.last_shard_latency);
  };
  return transfer.get_pending_shards() & transfer.segment->select_members(is_silent);
}

bool StripeWriter::should_wait_for_racks(const StripeTransfer& transfer) const {
  const OpenSegment& segment = *transfer.segment;
  if (segment.survives_rack_loss(transfer.durable_shards)) return false;
  const ShardSet awaited_members = segment.select_members([&](const NodeHealth& node) {
    return !segment.has_rack_wait_expired || !transfer.write_class.is_node_impaired(node);
  });
  return segment.survives_rack_loss(transfer.durable_shards |
                                    (transfer.get_pending_shards() & awaited_members));
}

bool StripeWriter::should_hedge(const StripeTransfer& transfer) {
  if (!context_.options.use_hedged_writes || !transfer.is_quorum_impaired()) return false;
  const ShardSet unusable_members = transfer.segment->select_members([&](const NodeHealth& node) {
    return node.has_stalled || transfer.write_class.is_node_lost(node) || !node.is_up_in_map;
  });
  return transfer.needs_any_member(unusable_members) || transfer.segment->has_hedged_stripe ||
         hedge_budget_.has_token(context_.runtime.get_time());
}

Failure StripeWriter::describe_failure(const StripeTransfer& transfer) const {
  // A busy leader serves metadata requests ahead of shards.
  const ShardSet busy_members = transfer.segment->select_members([&](const NodeHealth& node) {
    return context_.rpc_client.get_last_response_time(node.peer, Lane::kLatency) >
           context_.runtime.get_time() - kMinUnreachableTimeout;
  });
  ShardSet silent_members = find_silent_members(transfer);
  // After a failure, a copy can start too late for its stalled members to count as silent.
  if (transfer.last_error && transfer.last_error->code != ErrorCode::kOverloaded) {
    silent_members |=
        transfer.get_pending_shards() &
        transfer.segment->select_members([](const NodeHealth& node) { return node.has_stalled; });
  }
  const ShardSet lost_shards = transfer.failed_shards | (silent_members & ~busy_members);
  ErrorCode code =
      std::cmp_greater(lost_shards.count(), transfer.write_class.get_tolerated_loss_count())
          ? ErrorCode::kUnavailable
          : ErrorCode::kOverloaded;
  if (transfer.has_failed() && (transfer.last_error->code == ErrorCode::kOverloaded ||
                                transfer.last_error->code == ErrorCode::kNoSpace)) {
    code = transfer.last_error->code;
  }
  return make_error(code, "segment {:016x}: {} shards are durable, {} are required, {} failed{}",
                    transfer.segment->segment_id, transfer.durable_shards.count(),
                    transfer.write_class.required_shard_count, transfer.failed_shards.count(),
                    transfer.last_error ? " (" + format_error(*transfer.last_error) + ")" : "");
}

StripeWriter::StripeWriter(DataPathContext& context, NodeHealthTable& health, LayoutCache& layouts,
                           ShardSender& sender, WriteClass write_class, uint64_t placement_seed)
    : context_(context),
      health_(health),
      sender_(sender),
      stripe_counter_(context.runtime.get_metrics().get_counter("client_stripes_total",
                                                                "Stripes that became durable")),
      hedge_counter_(context.runtime.get_metrics().get_counter(
          "client_hedged_writes_total", "Late stripes that were also written to another segment")),
      winning_hedge_counter_(context.runtime.get_metrics().get_counter(
          "client_hedged_write_wins_total", "Hedged stripes whose later copy was durable first")),
      rack_exposure_counter_(context.runtime.get_metrics().get_counter(
          "client_rack_exposed_stripes_total",
          "Stripes that were acknowledged before they could survive the loss of a rack")),
      hedge_budget_(kHedgesPerSecond, kHedgeBurstCount),
      pool_(context, health, layouts, write_class, placement_seed) {}

Task<Result<proto::Extent>> StripeWriter::write_stripe(Buffer data, Deadline deadline,
                                                       Deadline busy_deadline) {
  Runtime& runtime = context_.runtime;
  const WriteClass& write_class = pool_.get_write_class();
  WaitQueue progress;
  absl::InlinedVector<StripeCopy, 2> copies;
  const absl::Cleanup release_transfers = [&] {
    for (const StripeCopy& copy : copies) sender_.release_transfer(*copy.transfer, progress);
  };
  bool is_hedged = false;
  const auto try_extend_deadline = [&](const Error& error) {
    if (error.code != ErrorCode::kOverloaded || runtime.get_time() >= busy_deadline ||
        deadline >= busy_deadline) {
      return false;
    }
    deadline = busy_deadline;
    return true;
  };

  while (true) {
    const auto winner = std::ranges::find_if(copies, &StripeCopy::has_succeeded);
    if (winner != copies.end()) {
      const StripeTransfer& transfer = *winner->transfer;
      // The other half is left for sending the commit.
      const Deadline rack_deadline = deadline - (deadline - runtime.get_time()) / 2;
      while (should_wait_for_racks(transfer)) {
        if (co_await progress.wait(rack_deadline)) continue;
        transfer.segment->has_rack_wait_expired = true;
        break;
      }
      if (!transfer.segment->survives_rack_loss(transfer.durable_shards))
        rack_exposure_counter_.Increment();
      stripe_counter_.Increment();
      hedge_budget_.add_tokens(kHedgesPerStripe);
      pool_.record_durable_stripe(transfer.max_latency);
      if (is_hedged && winner != copies.begin()) winning_hedge_counter_.Increment();
      co_return make_extent(*winner, data.size());
    }

    const TimePoint now = runtime.get_time();
    const bool has_pending_transfer = !std::ranges::all_of(copies, &StripeCopy::has_failed);
    const bool may_start_transfer = copies.size() < kMaxTransferCount;
    if (!copies.empty() && (now >= deadline || (!has_pending_transfer && !may_start_transfer))) {
      for (const StripeCopy& copy : copies) record_timeout(*copy.transfer);
      const auto pending_copy = std::ranges::find_if_not(copies, &StripeCopy::has_failed);
      const Failure failure =
          describe_failure(*(has_pending_transfer ? *pending_copy : copies.back()).transfer);
      if (has_pending_transfer && try_extend_deadline(failure.value())) continue;
      co_return failure;
    }

    std::shared_ptr<OpenSegment> segment;
    Deadline wait_deadline = deadline;
    if (!has_pending_transfer) {
      if (!copies.empty() && copies.back().transfer->last_error->code == ErrorCode::kOverloaded) {
        // The shards were retried already; more copies would only add load.
        co_return describe_failure(*copies.back().transfer);
      }
      if (!copies.empty() && write_class.may_use_reserve &&
          copies.back().transfer->last_error->code == ErrorCode::kNoSpace) {
        // More copies would only take the reserve of the other nodes.
        co_return describe_failure(*copies.back().transfer);
      }
      segment = pool_.find_segment();
      if (segment == nullptr) {
        Result<std::shared_ptr<OpenSegment>> opened = co_await pool_.wait_for_segment(deadline);
        if (!opened && try_extend_deadline(opened.error())) continue;
        QFS_CO_ASSIGN_OR_RETURN(segment, std::move(opened));
      }
    } else if (may_start_transfer && should_hedge(*copies.back().transfer)) {
      wait_deadline = std::min(deadline, now + kHedgeRecheckInterval);
      segment = pool_.find_segment();
      if (segment == copies.back().transfer->segment) segment = nullptr;
      if (segment != nullptr) {
        is_hedged = true;
        copies.back().transfer->segment->has_hedged_stripe = true;
        hedge_budget_.reserve_tokens(now);
        hedge_counter_.Increment();
      }
    }
    if (segment != nullptr) {
      copies.push_back(sender_.send_stripe(std::move(segment), write_class, data, progress));
    } else {
      co_await progress.wait(wait_deadline);
    }
  }
}

void StripeWriter::record_timeout(const StripeTransfer& transfer) {
  // If most nodes are late, other nodes are unlikely to be better. The circuit breaker covers that.
  if (!transfer.median_latency) return;
  const ShardSet silent_members = find_silent_members(transfer);
  for (int i = 0; i < kShardCount; ++i) {
    if (!silent_members[i]) continue;
    health_.record_failure(*transfer.segment->members[i],
                           {ErrorCode::kNoResponse, "no response before a write's deadline"});
  }
}

}  // namespace quorumfs
