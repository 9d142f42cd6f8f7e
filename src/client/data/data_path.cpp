#include "client/data/data_path.h"

#include <algorithm>
#include <limits>

#include "client/data/read_cache.h"
#include "client/data/stripe_writer.h"
#include "io/runtime/batch_scheduler.h"

namespace quorumfs {
namespace {

// Large stripes get connections of their own after this many bytes, which justify the handshakes.
constexpr uint64_t kSharedLaneBytes = 8 << 20;

}  // namespace

struct DataPath::Components {
  explicit Components(const DataPathContext& initial_context) : context(initial_context) {}

  WriteClass make_quorum_class() const {
    return {Lane::kSmallData, context.options.use_write_quorum ? kWriteQuorum : kShardCount};
  }

  Task<Result<proto::Extent>> write_stripe(Buffer data, Deadline deadline, WriteMode mode,
                                           Deadline busy_deadline);

  DataPathContext context;
  const uint64_t placement_seed = context.runtime.get_random();
  NodeHealthTable health{context};
  LayoutCache layouts{context};

  WriteAdmission admission{context};
  BatchScheduler small_stripe_scheduler{context.runtime, context.options.max_batch_delay};
  ShardSender sender{context, health, admission};
  StripeWriter small_writer{context, health, layouts, sender, make_quorum_class(), placement_seed};
  StripeWriter large_writer{context, health, layouts, sender, make_quorum_class(), placement_seed};
  uint64_t large_stripe_bytes = 0;
  StripeWriter compaction_writer{
      context,       health, layouts, sender, {Lane::kBulk, kShardCount, /*may_use_reserve=*/true},
      placement_seed};
  StripeWriter headroom_writer{context,
                               health,
                               layouts,
                               sender,
                               {.lane = Lane::kBulk,
                                .required_shard_count = kShardCount,
                                .may_use_reserve = true,
                                .may_use_headroom = true},
                               placement_seed};

  SegmentReader reader{context, health, layouts};
  ReadCoalescer coalescer{context, reader};
  ReadCache cache{context, coalescer, reader.get_window()};
};

Task<Result<proto::Extent>> DataPath::Components::write_stripe(Buffer data, Deadline deadline,
                                                               WriteMode mode,
                                                               Deadline busy_deadline) {
  const bool is_small = mode == WriteMode::kQuorum && data.size() < kLargeTransferBytes;
  BatchScheduler::Request request(small_stripe_scheduler);
  if (is_small) co_await request.wait_until_sendable();
  if (context.runtime.get_time() >= std::max(deadline, busy_deadline)) {
    co_return make_error(ErrorCode::kOverloaded,
                         "the deadline passed before a stripe of {} bytes could be sent",
                         data.size());
  }
  if (!is_small && mode == WriteMode::kQuorum) {
    large_stripe_bytes += data.size();
    if (large_stripe_bytes > kSharedLaneBytes) large_writer.get_pool().set_lane(Lane::kBulk);
  }
  StripeWriter* writer = is_small ? &small_writer : &large_writer;
  if (mode == WriteMode::kCompaction) writer = &compaction_writer;
  if (mode == WriteMode::kCompactionIntoHeadroom) writer = &headroom_writer;
  co_return co_await writer->write_stripe(data, deadline, busy_deadline);
}

DataPath::DataPath(Runtime& runtime, RpcClient& rpc_client, ClusterView& cluster_view,
                   SegmentDirectory& segment_directory, const DataPathOptions& options)
    : components_(std::make_unique<Components>(
          DataPathContext{runtime, rpc_client, cluster_view, segment_directory, options})) {}

DataPath::~DataPath() = default;

void DataPath::prepare_for_writes() { components_->small_writer.get_pool().prepare_for_writes(); }

Task<Result<std::vector<proto::Extent>>> DataPath::write_data(Buffer data, Deadline deadline,
                                                              WriteMode mode,
                                                              Deadline busy_deadline) {
  Runtime& runtime = components_->context.runtime;
  if (data.size() > kMaxWriteLength) {
    co_return make_error(ErrorCode::kTooLarge, "a write of {} bytes exceeds the limit of {}",
                         data.size(), kMaxWriteLength);
  }
  if (mode == WriteMode::kQuorum) {
    QFS_CO_ASSIGN_OR_RETURN(const Duration delay, components_->admission.get_write_delay());
    if (delay > 0s)
      co_await runtime.sleep_for(std::min(delay, (deadline - runtime.get_time()) / 2));
  }

  const size_t stripe_count = (data.size() + kMaxStripeLength - 1) / kMaxStripeLength;
  std::vector<proto::Extent> extents(stripe_count);
  if (stripe_count == 1) {
    QFS_CO_ASSIGN_OR_RETURN(
        extents[0], co_await components_->write_stripe(data, deadline, mode, busy_deadline));
    co_return extents;
  }

  Result<void> outcome;
  const auto write_nth_stripe = [&](size_t index) -> Task<void> {
    const size_t offset = index * kMaxStripeLength;
    const size_t length = std::min<size_t>(kMaxStripeLength, data.size() - offset);
    Result<proto::Extent> extent = co_await components_->write_stripe(
        data.get_slice(offset, length), deadline, mode, busy_deadline);
    if (extent) {
      extents[index] = std::move(*extent);
      extents[index].set_file_offset(offset);
    } else if (outcome) {
      outcome = Failure(std::move(extent.error()));
    }
  };
  TaskScope stripes(runtime);
  for (size_t i = 0; i < stripe_count && outcome; ++i) {
    stripes.spawn(write_nth_stripe(i));
    // One stripe is on the wire while the next is encoded.
    co_await runtime.yield();
  }
  co_await stripes.join();
  QFS_CO_RETURN_IF_ERROR(std::move(outcome));
  co_return extents;
}

Duration DataPath::get_first_shard_latency() const {
  return components_->sender.get_first_shard_latency();
}

void DataPath::abandon_segments(SegmentId segment_id) {
  components_->context.cluster_view.request_refresh();
  for (StripeWriter* writer : {&components_->small_writer, &components_->large_writer,
                               &components_->compaction_writer, &components_->headroom_writer}) {
    writer->get_pool().abandon_epoch(get_segment_epoch(segment_id));
  }
}

Task<Result<Buffer>> DataPath::read_data(std::vector<proto::Extent> extents, uint64_t file_offset,
                                         uint64_t length, Deadline deadline, ReadMode mode) {
  if (length > kMaxWriteLength || file_offset > std::numeric_limits<uint64_t>::max() - length) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "cannot read {} bytes at offset {}; the limit is {} bytes", length,
                         file_offset, kMaxWriteLength);
  }
  QFS_CO_ASSIGN_OR_RETURN(auto slices, plan_read(extents, {file_offset, file_offset + length}));
  Runtime& runtime = components_->context.runtime;
  Result<Buffer> data = co_await components_->cache.read_slices(
      std::move(slices), length, mode != ReadMode::kUncached, {runtime.get_time(), deadline});
  if (has_error(data, ErrorCode::kRangeMissing)) {
    // The blocks of overwritten extents are kept only for as long as a usual read takes.
    const bool has_old_extents = mode == ReadMode::kOldExtents ||
                                 (mode == ReadMode::kCached && runtime.get_time() > deadline);
    data.error().code = has_old_extents ? ErrorCode::kSegmentReclaimed : ErrorCode::kUnavailable;
  }
  co_return data;
}

uint64_t DataPath::get_read_window_bytes() const {
  return components_->reader.get_window().get_limit_bytes();
}

TimePoint DataPath::get_slow_read_progress_time() const {
  return components_->reader.get_window().get_slow_progress_time();
}

Task<bool> DataPath::wait_for_late_shards(Deadline deadline) {
  const bool is_delivered = co_await components_->sender.wait_for_transfers(deadline);
  co_await components_->context.segment_directory.wait_for_mismatch_reports(deadline);
  co_return is_delivered;
}

void DataPath::expedite_probes() { components_->health.expedite_probes(); }

PauseDetector& DataPath::get_pause_detector() { return components_->health.get_pause_detector(); }

std::vector<NodeId> DataPath::get_slow_nodes() const {
  return components_->health.get_slow_nodes();
}

}  // namespace quorumfs
