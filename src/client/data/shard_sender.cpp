#include "client/data/shard_sender.h"

#include "common/checksum.h"
#include "protocol/fragment_layout.h"
#include "protocol/storage_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kShardTimeout = 5s;
// A node's StallDetector needs less, and a write can still use a new segment afterwards.
constexpr Duration kQuorumExpiry = 600ms;
// Of a refused shard that no write waits for.
constexpr int kMaxSendCount = 4;
constexpr Duration kMaxRefusalPeriod = kShardTimeout / 2;
constexpr Duration kOverloadBackoff = 20ms;
// Approximate memory of a pending request, beyond its payload.
constexpr uint64_t kRequestOverheadBytes = 2048;
// One node may fill this fraction of the chase buffer.
constexpr uint64_t kNodeShareDivisor = 4;
// Padding adds at most this fraction to a shard.
constexpr uint32_t kMaxPaddingDivisor = 32;

uint64_t get_late_shard_cost(const StripeTransfer& transfer) {
  return transfer.shard_length + kRequestOverheadBytes;
}

// A node writes a large shard that ends at a block boundary without a journal record.
uint32_t get_padding_length(uint64_t fragment_offset, uint32_t shard_length) {
  const uint64_t end = fragment_offset + shard_length;
  const uint64_t length = round_up_to_block(end) - end;
  const bool is_padded = shard_length >= kLargeShardBytes && end + length <= kMaxFragmentLength &&
                         length <= shard_length / kMaxPaddingDivisor;
  return is_padded ? length : 0;
}

bool waits_for_hung_fragment(const StripeTransfer& transfer) {
  const ShardSet probed_members = transfer.segment->select_members([&](const NodeHealth& node) {
    return node.successful_probe_start_time > transfer.start_time;
  });
  return (probed_members & transfer.get_pending_shards()).any();
}

}  // namespace

ShardSender::ShardSender(DataPathContext& context, NodeHealthTable& health,
                         WriteAdmission& admission)
    : context_(context),
      health_(health),
      admission_(admission),
      missed_shard_counter_(context.runtime.get_metrics().get_counter(
          "client_missed_shards_total", "Shards that a client did not deliver")),
      compute_pool_(context.runtime, context.options.encoding_thread_count),
      tasks_(context.runtime) {
  if (context.options.use_datagrams) context.rpc_client.enable_datagrams(Lane::kSmallData);
}

StripeCopy ShardSender::send_stripe(std::shared_ptr<OpenSegment> segment,
                                    const WriteClass& write_class, const Buffer& data,
                                    WaitQueue& writer_queue) {
  const uint64_t fragment_offset = segment->next_fragment_offset;
  // Compaction is not latency-sensitive and its stripes are long-lived, so they get no padding.
  const uint32_t padding_length =
      context_.options.pad_large_shards && !write_class.may_use_reserve
          ? get_padding_length(fragment_offset, get_shard_length(data.size()))
          : 0;
  const uint32_t shard_length = get_shard_length(data.size()) + padding_length;
  std::shared_ptr<StripeTransfer> transfer = segment->last_transfer.lock();
  if (!transfer || transfer->unsent_stripes.empty() || transfer->writer_queues.empty() ||
      transfer->shard_length + shard_length >
          std::min<uint64_t>(context_.options.max_coalesced_shard_bytes, kMaxPayloadBytes)) {
    transfer = start_transfer(segment, write_class);
  }
  segment->next_fragment_offset += shard_length;
  transfer->shard_length += shard_length;
  transfer->unsent_stripes.push_back({data, padding_length});
  transfer->writer_queues.push_back(&writer_queue);
  if (write_class.lane == Lane::kBulk) ++bulk_stripe_count_;
  transfer->start_time = context_.runtime.get_time();
  return {std::move(transfer), fragment_offset};
}

std::shared_ptr<StripeTransfer> ShardSender::start_transfer(std::shared_ptr<OpenSegment> segment,
                                                            const WriteClass& write_class) {
  auto transfer = std::make_shared<StripeTransfer>();
  transfer->write_class = write_class;
  transfer->fragment_offset = segment->next_fragment_offset;
  segment->last_transfer = transfer;
  transfer->segment = std::move(segment);
  tasks_.spawn(run_transfer(transfer));
  return transfer;
}

void ShardSender::release_transfer(StripeTransfer& transfer, WaitQueue& writer_queue) {
  transfer.writer_queues.erase(std::ranges::find(transfer.writer_queues, &writer_queue));
  if (transfer.write_class.lane == Lane::kBulk) --bulk_stripe_count_;
  if (!transfer.writer_queues.empty()) return;
  const ShardSet pending_shards = transfer.get_pending_shards();
  for (int i = 0; i < kShardCount; ++i) {
    if (!pending_shards[i]) continue;
    transfer.segment->members[i]->late_bytes += get_late_shard_cost(transfer);
    late_bytes_ += get_late_shard_cost(transfer);
  }
}

Task<void> ShardSender::run_transfer(std::shared_ptr<StripeTransfer> transfer) {
  co_await wait_until_loop_idle();
  TaskScope sends(context_.runtime);
  // A hand-off would only delay a large stripe that has the loop to itself.
  if (transfer->write_class.lane == Lane::kBulk && bulk_stripe_count_ > 1) {
    co_await encode_on_worker(*transfer, sends);
  } else {
    co_await encode_on_loop(*transfer, sends);
  }
  if (context_.options.use_avoidance) co_await detect_slow_nodes(*transfer);
  if (sends.get_task_count() > 0) co_await sends.join();
}

Task<void> ShardSender::wait_until_loop_idle() {
  context_.runtime.schedule_when_idle(notify_loop_idle_);
  co_await loop_idle_.wait();
}

Task<void> ShardSender::encode_on_loop(StripeTransfer& transfer, TaskScope& sends) {
  const std::vector<PaddedStripe> stripes = std::exchange(transfer.unsent_stripes, {});
  DataShards data_shards;
  for (int i = 0; i < kDataShardCount; ++i) {
    data_shards[i] =
        encode_data_shard(stripes, transfer.segment->segment_id, transfer.fragment_offset, i);
    sends.spawn(send_shard(transfer, i, data_shards[i]));
    // The network threads encrypt and send the earlier shards while the loop encodes the next.
    if (transfer.write_class.lane == Lane::kBulk) co_await wait_until_loop_idle();
  }
  start_sending(transfer, kDataShardCount, encode_parity_shards(data_shards), sends);
}

Task<void> ShardSender::encode_on_worker(StripeTransfer& transfer, TaskScope& sends) {
  DataShards data_shards;
  ParityShards parity_shards;
  TaskScope encoding(context_.runtime);
  encoding.spawn(compute_pool_.run_computation(
      size_t{transfer.shard_length} * kDataShardCount,
      [&data_shards, &parity_shards, stripes = std::exchange(transfer.unsent_stripes, {}),
       segment_id = transfer.segment->segment_id, fragment_offset = transfer.fragment_offset] {
        for (int i = 0; i < kDataShardCount; ++i) {
          data_shards[i] = encode_data_shard(stripes, segment_id, fragment_offset, i);
        }
        parity_shards = encode_parity_shards(data_shards);
      }));
  const auto permit = co_await bulk_order_mutex_.acquire();
  co_await encoding.join();
  // The wait for a worker is not the nodes' latency.
  transfer.start_time = context_.runtime.get_time();
  start_sending(transfer, 0, data_shards, sends);
  start_sending(transfer, kDataShardCount, parity_shards, sends);
}

void ShardSender::start_sending(StripeTransfer& transfer, int first_shard_index,
                                std::span<const Buffer> shards, TaskScope& sends) {
  int shard_index = first_shard_index;
  for (const Buffer& shard : shards) sends.spawn(send_shard(transfer, shard_index++, shard));
}

Task<void> ShardSender::detect_slow_nodes(StripeTransfer& transfer) {
  while (transfer.get_pending_shards().any() && !transfer.median_latency) {
    co_await transfer.sender_queue.wait();
  }
  if (!transfer.median_latency) co_return;
  Runtime& runtime = context_.runtime;
  OpenSegment& segment = *transfer.segment;
  const Duration peer_latency =
      std::max(*transfer.median_latency, median_latency_.get_upper_bound());
  const OverdueSchedule schedule(transfer.start_time, peer_latency,
                                 health_.compute_peer_lag(segment.members));
  // Excludes the peer lag, which would leave no time for a new segment before the write's deadline.
  const TimePoint quorum_expiry_time =
      OverdueSchedule(transfer.start_time, peer_latency).due_time + kQuorumExpiry;
  int check_count = 0;
  while (transfer.get_pending_shards().any() &&
         !co_await transfer.sender_queue.wait(schedule.get_next_check_time(runtime.get_time()))) {
    const ShardSet pending_shards = transfer.get_pending_shards();
    for (int i = 0; i < kShardCount; ++i) {
      if (pending_shards[i]) health_.record_overdue_request(*segment.members[i], schedule);
    }
    if (++check_count <= OverdueSchedule::kToleratedCheckCount || !transfer.is_quorum_impaired())
      continue;
    segment.has_overdue_quorum = true;
    if (runtime.get_time() >= quorum_expiry_time) {
      segment.has_expired_quorum = true;
      segment.has_hung_fragment |= waits_for_hung_fragment(transfer);
    }
    health_.get_change_queue().notify_all();
    for (WaitQueue* writer_queue : transfer.writer_queues) writer_queue->notify_all();
  }
}

Task<void> ShardSender::send_shard(StripeTransfer& transfer, int shard_index, Buffer shard) {
  NodeHealth& node = *transfer.segment->members[shard_index];
  const WriteClass& write_class = transfer.write_class;
  proto::WriteShardRequest request;
  request.set_segment_id(transfer.segment->segment_id);
  request.set_shard_index(shard_index);
  request.set_offset(transfer.fragment_offset);
  request.set_may_use_reserve(write_class.may_use_reserve);
  request.set_may_use_headroom(write_class.may_use_headroom);
  request.set_checksum(compute_crc32c(shard.get_view()));
  const Deadline deadline = transfer.start_time + kShardTimeout;

  Result<void> result = check_destination(node, write_class);
  for (int send_count = 1; result; ++send_count) {
    auto response = co_await context_.rpc_client.call_with_payload(
        node.peer, kWriteShard, request, shard, deadline, write_class.lane);
    if (response) {
      node.last_shard_latency = context_.runtime.get_time() - transfer.start_time;
      health_.record_response(node, write_class.lane);
      break;
    }
    const ErrorCode code = response.error().code;
    // kAborted: the fragment was reclaimed before the shard became durable.
    if (code == ErrorCode::kSegmentClosed || code == ErrorCode::kSegmentReclaimed ||
        code == ErrorCode::kAborted) {
      transfer.segment->is_retired = true;
    } else if (code == ErrorCode::kOverloaded) {
      node.last_response_times[static_cast<int>(write_class.lane)] = context_.runtime.get_time();
      const TimePoint retry_time =
          context_.runtime.get_time() +
          context_.runtime.add_jitter(kOverloadBackoff * (1 << (send_count - 1)));
      // A shard that a write waits for stays pending, so that a node whose queue stays full is
      // avoided like a silent one.
      if (send_count < kMaxSendCount || (!transfer.writer_queues.empty() &&
                                         retry_time < transfer.start_time + kMaxRefusalPeriod)) {
        co_await context_.runtime.sleep_until(retry_time);
        continue;
      }
    } else if (code == ErrorCode::kNoResponse && send_count == 1 &&
               context_.runtime.get_time() < deadline) {
      // The connection broke. A node that restarted accepts a new one.
      continue;
    } else {
      health_.record_failure(node, response.error());
    }
    result = Failure(std::move(response.error()));
  }
  finish_shard(transfer, shard_index, std::move(result));
}

Result<void> ShardSender::check_destination(const NodeHealth& node,
                                            const WriteClass& write_class) const {
  if (write_class.is_node_lost(node) || node.peer.address.empty()) {
    const bool is_full = node.condition == NodeCondition::kFull;
    return Failure({is_full ? ErrorCode::kNoSpace : ErrorCode::kNotSent, {}});
  }
  const uint64_t capacity = context_.options.chase_buffer_bytes;
  if (node.late_bytes > capacity / kNodeShareDivisor ||
      (late_bytes_ > capacity && node.late_bytes > capacity / kShardCount / kNodeShareDivisor)) {
    return make_error(ErrorCode::kOverloaded, "{} bytes of late shards are pending",
                      node.late_bytes);
  }
  return {};
}

void ShardSender::finish_shard(StripeTransfer& transfer, int shard_index, Result<void> result) {
  NodeHealth& node = *transfer.segment->members[shard_index];
  if (transfer.writer_queues.empty()) {
    node.late_bytes -= get_late_shard_cost(transfer);
    late_bytes_ -= get_late_shard_cost(transfer);
  }
  bool has_new_median = false;
  if (result) {
    transfer.durable_shards.set(shard_index);
    transfer.max_latency = context_.runtime.get_time() - transfer.start_time;
    if (transfer.median_latency)
      health_.record_lag(node, transfer.max_latency - *transfer.median_latency);
    if (transfer.durable_shards.count() == 1)
      first_shard_latency_.record_sample(transfer.max_latency);
    has_new_median = transfer.durable_shards.count() == kShardCount / 2;
  } else {
    transfer.failed_shards.set(shard_index);
    missed_shard_counter_.Increment();
    admission_.record_missed_shard(transfer.segment->segment_id);
    transfer.last_error = std::move(result.error());
  }
  if (has_new_median) {
    transfer.median_latency = context_.runtime.get_time() - transfer.start_time;
    // The limit keeps one pause of this process from hiding slow nodes.
    median_latency_.record_sample(
        std::min(*transfer.median_latency, median_latency_.get_upper_bound() + 1ms));
  }
  if (has_new_median || transfer.get_pending_shards().none()) transfer.sender_queue.notify_all();
  if (transfer.has_succeeded() || transfer.has_failed()) {
    for (WaitQueue* writer_queue : transfer.writer_queues) writer_queue->notify_all();
  }
}

}  // namespace quorumfs
