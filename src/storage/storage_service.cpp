#include "storage/storage_service.h"

#include <map>

#include "cluster/capacity.h"
#include "common/log.h"
#include "common/saturating_arithmetic.h"
#include "protocol/storage_methods.h"
#include "storage/block_digests.h"
#include "storage/disk_set.h"
#include "storage/duplicate_remover.h"
#include "storage/fragment_mover.h"
#include "storage/read_scheduler.h"
#include "storage/rebuilder.h"
#include "storage/scrubber.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxListingLimit = 10'000;
constexpr size_t kMaxFragmentsPerRequest = 100'000;
constexpr int kMaxSourceCount = 64;
// A bound takes at most 5 bytes, so the ranges of a response fit in one message.
constexpr size_t kMaxResponseRangeCount = 1 << 20;
// More damage changes the incarnation instead, after which the owners compare all fragments.
constexpr size_t kMaxDamagedSegmentCount = 256;
constexpr Duration kSurveyStepDuration = 500ms;
constexpr Duration kRereadPollInterval = 20ms;
constexpr Duration kMetricsInterval = 5s;
// Exceeds the time after which an owner repeats a failed repair.
constexpr Duration kRepairRefusalLifetime = 1min;

SegmentId get_last_segment_id(PartitionId owner) {
  return make_segment_id(owner, 0, 0) + (make_segment_id(1, 0, 0) - 1);
}

// `message` is a FragmentId, or a request with the same two fields.
template <typename Message>
Result<FragmentKey> parse_key(const Message& message) {
  if (message.shard_index() >= kShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "shard_index is {}, expected below {}",
                      message.shard_index(), kShardCount);
  }
  return FragmentKey{message.segment_id(), static_cast<uint8_t>(message.shard_index())};
}

Result<std::vector<FragmentKey>> parse_keys(
    const google::protobuf::RepeatedPtrField<proto::FragmentId>& fragments) {
  if (static_cast<size_t>(fragments.size()) > kMaxFragmentsPerRequest) {
    return make_error(ErrorCode::kInvalidArgument, "request names {} fragments, the limit is {}",
                      fragments.size(), kMaxFragmentsPerRequest);
  }
  std::vector<FragmentKey> keys(fragments.size());
  for (int i = 0; i < fragments.size(); ++i) {
    QFS_ASSIGN_OR_RETURN(keys[i], parse_key(fragments[i]));
  }
  return keys;
}

Result<RangeSet> parse_ranges(const proto::RangeList& list) {
  QFS_ASSIGN_OR_RETURN(RangeSet ranges, RangeSet::from_proto(list));
  if (!ranges.empty() && ranges.get_ranges().back().end > kMaxFragmentLength) {
    return make_error(ErrorCode::kInvalidArgument, "range ends at offset {}, the limit is {}",
                      ranges.get_ranges().back().end, kMaxFragmentLength);
  }
  return ranges;
}

class DiskStorageService final : public StorageService {
 public:
  DiskStorageService(Runtime& runtime, RpcClient& client, ClusterView& view,
                     const StorageOptions& options, size_t disk_count)
      : runtime_(runtime),
        client_(client),
        view_(view),
        options_(options),
        first_incarnation_(runtime.get_random() | 1),
        pacer_(runtime, disk_count - (options.fast_disk_index ? 1 : 0)),
        disks_(runtime, disk_count, options_),
        rebuilder_(runtime, disks_, pacer_, options.repair_bytes_per_second),
        write_counter_(runtime.get_metrics().get_counter("storage_shard_writes_total",
                                                         "Shard writes that were acknowledged.")),
        failed_write_counter_(runtime.get_metrics().get_counter(
            "storage_failed_shard_writes_total", "Shard writes that were refused or failed.")),
        read_bytes_counter_(runtime.get_metrics().get_counter("storage_read_bytes_total",
                                                              "Bytes that reads returned.")),
        tasks_(runtime) {
    if (!options.fast_disk_index) return;
    mover_.emplace(runtime, disks_, options_, [this](SegmentId segment_id) {
      handle_damage(segment_id, /*needs_rewrite=*/true);
    });
  }

  Result<void> open_disks(NodeId node_id, const std::vector<Disk*>& disks) {
    for (size_t i = 0; i < disks.size(); ++i) {
      if (disks[i] == nullptr) {
        open_errors_[i] = {ErrorCode::kIoError, "it was unusable when the node started"};
        continue;
      }
      const Result<void> result = disks_.open_disk(
          *disks[i], i, node_id, std::bind_front(&DiskStorageService::handle_damage, this));
      if (result) continue;
      Error error{result.error().code,
                  fmt::format("storage disk {}: {}", i, result.error().message)};
      if (error.code == ErrorCode::kUnsupportedVersion ||
          error.code == ErrorCode::kInvalidArgument) {
        return Failure(std::move(error));
      }
      QFS_LOG_ERROR("{}", format_error(error));
      open_errors_[i] = std::move(error);
    }
    for (size_t i = 0; i < disks.size(); ++i) {
      if (i != options_.fast_disk_index && !open_errors_.contains(i)) return {};
    }
    return Failure(open_errors_.at(options_.fast_disk_index == 0 ? 1 : 0));
  }

  void start(RpcServer& server) {
    register_method(server, kWriteShard, &DiskStorageService::handle_write);
    register_method(server, kReadFragment, &DiskStorageService::handle_read);
    read_scheduler_.register_acknowledgement_handler(server);
    register_method(server, kGetDurableRanges, &DiskStorageService::handle_get_durable_ranges);
    register_method(server, kRebuildFragment, &DiskStorageService::handle_rebuild);
    register_method(server, kDeleteFragments, &DiskStorageService::handle_delete);
    register_method(server, kDropBlocks, &DiskStorageService::handle_drop_blocks);
    register_method(server, kDiscardBlocks, &DiskStorageService::handle_discard_blocks);
    register_method(server, kListFragments, &DiskStorageService::handle_list);
    register_method(server, kGetBlockDigests, &DiskStorageService::handle_get_block_digests);
    register_method(server, kSurveyDamage, &DiskStorageService::handle_survey_damage);
    register_method(server, kCountFragments, &DiskStorageService::handle_count);
    enable_journal_pacing(server);
    // An alert on the increase of a counter needs its initial zero.
    get_parity_mismatch_counter(runtime_.get_metrics());
    get_unverified_bytes_counter(runtime_.get_metrics());
    tasks_.spawn(publish_metrics());
    if (mover_) {
      mover_->start();
      tasks_.spawn(follow_fast_disk_feature());
    }
    if (disks_.get_data_disk_count() > 1)
      tasks_.spawn(run_duplicate_remover(runtime_, disks_, pacer_));
    if (options_.scrub_bytes_per_second == 0) return;
    for (const auto& disk : disks_.get_disks()) {
      if (disk) disk->start_scrubber(options_, pacer_, std::ref(parity_checker_));
    }
  }

  StorageStatus get_status() const override {
    const auto disk_count = static_cast<uint32_t>(disks_.get_data_disk_count());
    const StorageDisk* fast_disk = disks_.find_fast_disk();
    StorageStatus status{.used_bytes = disks_.get_unmoved_bytes(),
                         .available_bytes = disks_.get_available_bytes(SpaceClass::kClient),
                         .is_reserve_exhausted = disks_.is_reserve_exhausted(),
                         .disk_count = disk_count,
                         .failed_disk_count = disk_count,
                         .has_failed_fast_disk = options_.fast_disk_index && fast_disk == nullptr};
    uint64_t change_count = damage_overflow_count_;
    for (const auto& disk : disks_.get_disks()) {
      if (!disk) continue;
      change_count += disk->get_change_count();
      if (!disk->is_working()) continue;
      const DiskSpace& space = disk->get_store().get_space();
      status.fragment_count += space.get_fragment_count();
      if (disk.get() == fast_disk) {
        status.fast_capacity_bytes = space.get_capacity_bytes();
        status.fast_used_bytes = space.get_used_bytes();
        continue;
      }
      --status.failed_disk_count;
      status.capacity_bytes += space.get_capacity_bytes();
      status.usable_bytes += space.get_usable_bytes();
      status.used_bytes += space.get_used_bytes();
    }
    // A fragment can exceed the reserve of a small node. Rebalancing then frees space on it.
    status.is_repair_space_exhausted =
        disks_.get_available_bytes(SpaceClass::kRepair) == 0 ||
        (runtime_.get_time() < repair_refusal_expiry_ &&
         disks_.get_available_bytes(SpaceClass::kReserve) < refused_repair_bytes_);
    const uint64_t byte_limit =
        get_client_byte_limit(view_.get_map()->space_limits(), status.usable_bytes);
    status.available_bytes =
        std::min(status.available_bytes, subtract_saturating(byte_limit, status.used_bytes));
    status.is_full = status.available_bytes == 0;
    // The value stays odd, and so is never 0.
    status.incarnation = first_incarnation_ + 2 * change_count;
    return status;
  }

  Result<void> check_disk(size_t disk_index) const override {
    if (const auto& disk = disks_.get_disks().at(disk_index)) return disk->check_health();
    return Failure(open_errors_.at(disk_index));
  }

  void set_damage_handler(DamageHandler handler) override { damage_handler_ = std::move(handler); }
  void set_parity_checker(ParityChecker checker) override { parity_checker_ = std::move(checker); }
  void set_suspect_segment_handler(std::function<void(SegmentId)> handler) override {
    suspect_segment_handler_ = std::move(handler);
  }
  BackgroundPacer& get_background_pacer() override { return pacer_; }

 private:
  template <typename Request, typename Response, typename Handler>
  void register_method(RpcServer& server, Method<Request, Response> method, Handler handler) {
    server.register_handler(method, std::bind_front(handler, this));
  }

  // Shards that are read together cost one wakeup, and find the processor's caches warm. With
  // several disks, that would delay the shards of the others, unless the fast disk takes them all.
  void enable_journal_pacing(RpcServer& server) {
    const bool has_one_disk = disks_.get_disks().size() == 1;
    for (const auto& disk : disks_.get_disks()) {
      if (!disk) continue;
      const bool takes_all_shards = has_one_disk || disk.get() == disks_.find_fast_disk();
      disk->get_store().enable_journal_pacing([&server, takes_all_shards](TimePoint write_time) {
        if (takes_all_shards) server.defer_datagrams(write_time);
      });
    }
  }

  // An earlier release would start without the fast disk's fragments.
  Task<void> follow_fast_disk_feature() {
    while (true) {
      disks_.set_fast_disk_enabled(view_.check_feature(kFastDirectoryFeature).has_value());
      co_await view_.get_change_queue().wait();
    }
  }

  void handle_damage(SegmentId segment_id, bool needs_rewrite) {
    damaged_segment_ids_.insert(segment_id);
    if (damaged_segment_ids_.size() > kMaxDamagedSegmentCount) {
      damaged_segment_ids_.clear();
      ++damage_overflow_count_;
    }
    damage_handler_(segment_id, needs_rewrite);
  }

  Task<Result<proto::SurveyDamageResponse>> handle_survey_damage(proto::SurveyDamageRequest request,
                                                                 RequestContext context) {
    const TimePoint end_time = runtime_.get_time() + kSurveyStepDuration;
    SegmentId cursor = request.start_segment_id();
    do {
      QFS_CO_ASSIGN_OR_RETURN(cursor, co_await disks_.verify_next_files(cursor, context.deadline));
    } while (cursor != 0 && runtime_.get_time() < end_time);
    while (cursor == 0 && disks_.request_rereads()) {
      if (runtime_.get_time() >= end_time) cursor = UINT64_MAX;
      co_await runtime_.sleep_for(kRereadPollInterval);
    }
    proto::SurveyDamageResponse response;
    response.set_next_segment_id(cursor);
    if (cursor != 0) co_return response;
    response.set_incarnation(get_status().incarnation);
    response.mutable_damaged_segment_ids()->Add(damaged_segment_ids_.begin(),
                                                damaged_segment_ids_.end());
    co_return response;
  }

  Task<Result<proto::Empty>> handle_write(proto::WriteShardRequest request,
                                          RequestContext context) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentKey key, parse_key(request));
    const size_t length = context.payload.size();
    if (request.offset() > kMaxFragmentLength - length) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "shard of {} bytes at offset {} ends beyond offset {}", length,
                           request.offset(), kMaxFragmentLength);
    }
    SpaceClass space_class =
        request.may_use_headroom() ? SpaceClass::kHeadroom : SpaceClass::kReserve;
    if (!request.may_use_reserve())
      space_class = get_status().is_full ? SpaceClass::kNoGrowth : SpaceClass::kClient;
    const TimePoint start_time = runtime_.get_time();
    DataPiece piece(request.offset(), context.payload, request.checksum());
    const Result<void> result = co_await (
        length == 0 ? disks_.probe_write_path(space_class, context.deadline)
                    : disks_.write_bytes(key, std::move(piece), space_class, context.deadline));
    if (!request.may_use_reserve()) pacer_.record_client_write(start_time);
    if (length > 0) (result ? write_counter_ : failed_write_counter_).Increment();
    co_return result.map([] { return proto::Empty(); });
  }

  Task<Result<ReadScheduler::Response>> handle_read(proto::ReadFragmentRequest request,
                                                    RequestContext context) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentKey key, parse_key(request));
    QFS_CO_ASSIGN_OR_RETURN(RangeSet ranges, parse_ranges(request.ranges()));
    const CacheMode cache_mode =
        request.is_background() ? CacheMode::kUsePageCacheInBackground : CacheMode::kUsePageCache;
    const uint64_t length = ranges.get_total_length();
    auto response = co_await read_scheduler_.serve_read(
        request, context.connection_id, length,
        read_ranges(key, std::move(ranges), cache_mode, context.deadline));
    if (response) read_bytes_counter_.Increment(static_cast<double>(response->payload.size()));
    co_return response;
  }

  Task<Result<Envelope<proto::Empty>>> handle_get_block_digests(
      proto::GetBlockDigestsRequest request, RequestContext context) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentKey key, parse_key(request.read()));
    QFS_CO_ASSIGN_OR_RETURN(const RangeSet ranges, parse_ranges(request.read().ranges()));
    if (request.multiplier() < kMinDigestMultiplier ||
        request.multiplier() > kMaxDigestMultiplier) {
      co_return make_error(ErrorCode::kInvalidArgument, "multiplier is {}, expected {} to {}",
                           request.multiplier(), kMinDigestMultiplier, kMaxDigestMultiplier);
    }
    if (const uint64_t length = get_overlapping_blocks(ranges).get_total_length();
        length > kMaxPayloadBytes) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "ranges overlap blocks of {} bytes, the limit is {}", length,
                           kMaxPayloadBytes);
    }
    QFS_CO_ASSIGN_OR_RETURN(
        const Buffer bytes,
        co_await read_ranges(key, ranges, CacheMode::kBypassPageCache, context.deadline));
    co_return Envelope<proto::Empty>{
        {}, compute_block_digests(ranges, bytes.get_view(), request.multiplier())};
  }

  Task<Result<Buffer>> read_ranges(FragmentKey key, RangeSet ranges, CacheMode cache_mode,
                                   Deadline deadline) {
    const uint64_t length = ranges.get_total_length();
    if (length > kMaxPayloadBytes) {
      co_return make_error(ErrorCode::kInvalidArgument, "read of {} bytes exceeds the limit of {}",
                           length, kMaxPayloadBytes);
    }
    co_return co_await disks_.read_ranges(key, std::move(ranges), cache_mode, deadline);
  }

  Task<Result<proto::GetDurableRangesResponse>> handle_get_durable_ranges(
      proto::GetDurableRangesRequest request, RequestContext context) {
    QFS_CO_ASSIGN_OR_RETURN(const std::vector<FragmentKey> keys, parse_keys(request.fragments()));
    // The caller must receive the answers of the other disks if one hangs.
    const Deadline disk_deadline = context.deadline - (context.deadline - runtime_.get_time()) / 4;
    // Evaluated twice, because a disk can fail or return during the query.
    std::vector<bool> is_partial(keys.size());
    const auto mark_partial_answers = [&] {
      for (size_t i = 0; i < keys.size(); ++i) {
        if (disks_.find_unlisted_ranges(keys[i]) != UnlistedRanges::kNone) is_partial[i] = true;
      }
    };
    mark_partial_answers();
    QFS_CO_ASSIGN_OR_RETURN(const auto answers, co_await disks_.get_durable_ranges(
                                                    keys, request.is_index_only(),
                                                    kMaxResponseRangeCount, disk_deadline));
    mark_partial_answers();
    proto::GetDurableRangesResponse response;
    for (const std::optional<RangeSet>& ranges : answers) {
      if (!ranges) response.add_unanswered_indexes(response.ranges_size());
      if (is_partial[response.ranges_size()]) response.add_partial_indexes(response.ranges_size());
      if (disks_.find_unlisted_ranges(keys[response.ranges_size()]) == UnlistedRanges::kOnDeadDisk)
        response.add_dead_disk_indexes(response.ranges_size());
      *response.add_ranges() = ranges ? ranges->to_proto() : proto::RangeList();
    }
    co_return response;
  }

  Task<Result<proto::Empty>> handle_rebuild(proto::RebuildFragmentRequest request,
                                            RequestContext context) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentKey key, parse_key(request));
    QFS_CO_ASSIGN_OR_RETURN(RangeSet ranges, parse_ranges(request.ranges()));
    if (request.sources_size() > kMaxSourceCount) {
      co_return make_error(ErrorCode::kInvalidArgument, "request has {} sources, the limit is {}",
                           request.sources_size(), kMaxSourceCount);
    }
    const auto request_check = [this, key](bool has_mismatch) {
      if (has_mismatch) damage_handler_(key.segment_id, /*needs_rewrite=*/true);
      suspect_segment_handler_(key.segment_id);
    };
    QFS_CO_ASSIGN_OR_RETURN(
        SourceReader sources,
        SourceReader::create(client_, view_, key,
                             {request.sources().begin(), request.sources().end()}, request_check));
    const uint64_t length = ranges.get_total_length();
    const Result<void> result = co_await rebuilder_.rebuild_fragment(
        key, std::move(ranges), std::move(sources),
        {request.is_repair() ? BackgroundClass::kRepair : BackgroundClass::kBackfill,
         request.urgency()},
        context.deadline);
    if (request.is_repair() && has_error(result, ErrorCode::kNoSpace)) {
      refused_repair_bytes_ = length;
      repair_refusal_expiry_ = runtime_.get_time() + kRepairRefusalLifetime;
    }
    co_return result.map([] { return proto::Empty(); });
  }

  Task<Result<proto::Empty>> handle_drop_blocks(proto::ReadFragmentRequest request,
                                                RequestContext context) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentKey key, parse_key(request));
    QFS_CO_ASSIGN_OR_RETURN(RangeSet ranges, parse_ranges(request.ranges()));
    QFS_CO_RETURN_IF_ERROR(co_await disks_.drop_blocks(key, std::move(ranges), context.deadline));
    co_return proto::Empty();
  }

  Result<void> check_lineage(FragmentKey key, uint64_t lineage) const {
    const proto::GroupRecord* owner = view_.find_group(get_segment_owner(key.segment_id));
    if (owner == nullptr || lineage >= owner->lineage()) return {};
    return make_error(ErrorCode::kConflict, "partition {} has lineage {}, the request has {}",
                      owner->group_id(), owner->lineage(), lineage);
  }

  Task<Result<proto::Empty>> handle_discard_blocks(proto::DiscardBlocksRequest request,
                                                   RequestContext context) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentKey key, parse_key(request.fragment()));
    QFS_CO_ASSIGN_OR_RETURN(const RangeSet ranges, parse_ranges(request.ranges()));
    QFS_CO_RETURN_IF_ERROR(check_lineage(key, request.lineage()));
    QFS_CO_RETURN_IF_ERROR(
        co_await disks_.discard_blocks(key, get_complete_blocks(ranges), context.deadline));
    co_return proto::Empty();
  }

  Task<Result<proto::Empty>> handle_delete(proto::DeleteFragmentsRequest request,
                                           RequestContext context) {
    QFS_CO_ASSIGN_OR_RETURN(std::vector<FragmentKey> keys, parse_keys(request.fragments()));
    for (const FragmentKey& key : keys)
      QFS_CO_RETURN_IF_ERROR(check_lineage(key, request.lineage()));
    QFS_CO_RETURN_IF_ERROR(co_await disks_.delete_fragments(keys, context.deadline));
    co_return proto::Empty();
  }

  Task<Result<proto::ListFragmentsResponse>> handle_list(proto::ListFragmentsRequest request,
                                                         RequestContext) {
    const PartitionId owner = request.owner_partition();
    if (owner >= kMaxPartitionCount) {
      co_return make_error(ErrorCode::kInvalidArgument, "owner_partition is {}, expected below {}",
                           owner, kMaxPartitionCount);
    }
    const SegmentId first = std::max(request.start_segment_id(), make_segment_id(owner, 0, 0));
    const SegmentId last = get_last_segment_id(owner);
    proto::ListFragmentsResponse response;
    const StorageStatus status = get_status();
    response.set_is_partial(status.failed_disk_count > 0 || status.has_failed_fast_disk ||
                            disks_.has_recently_replaced_disk());
    if (first > last) co_return response;
    const size_t limit = request.limit() == 0 ? kMaxListingLimit
                                              : std::min<size_t>(request.limit(), kMaxListingLimit);
    // A page ends between segments, so that the next one can start after its last segment.
    QFS_CO_ASSIGN_OR_RETURN(const std::vector<FragmentKey> keys,
                            disks_.list_fragments(first, last, limit + kShardCount));
    for (size_t i = 0; i < keys.size(); ++i) {
      if (i >= limit && keys[i].segment_id != keys[i - 1].segment_id) {
        response.set_has_more(true);
        break;
      }
      proto::FragmentId& fragment = *response.add_fragments();
      fragment.set_segment_id(keys[i].segment_id);
      fragment.set_shard_index(keys[i].shard_index);
    }
    co_return response;
  }

  Task<Result<proto::CountFragmentsResponse>> handle_count(proto::CountFragmentsRequest request,
                                                           RequestContext) {
    proto::CountFragmentsResponse response;
    for (PartitionId owner = 0; owner < view_.get_map()->partition_count(); ++owner) {
      QFS_CO_ASSIGN_OR_RETURN(const std::vector<FragmentKey> keys,
                              disks_.list_fragments(make_segment_id(owner, 0, 0),
                                                    get_last_segment_id(owner), SIZE_MAX));
      response.add_fragment_counts(std::ranges::count_if(keys, [&](FragmentKey key) {
        return get_segment_epoch(key.segment_id) < request.epoch_limit();
      }));
      if (!keys.empty()) co_await runtime_.yield();
    }
    co_return response;
  }

  Task<void> publish_metrics() {
    const auto set_gauge = [this](const char* name, const char* help, uint64_t value) {
      runtime_.get_metrics().get_gauge(name, help).Set(static_cast<double>(value));
    };
    while (true) {
      const StorageStatus status = get_status();
      set_gauge("storage_capacity_bytes", "Capacity of the working disks.", status.capacity_bytes);
      set_gauge("storage_used_bytes", "Bytes in fragments.", status.used_bytes);
      set_gauge("storage_available_bytes", "Space left for client writes.", status.available_bytes);
      set_gauge("storage_fragments", "Number of stored fragments.", status.fragment_count);
      set_gauge("storage_failed_disks", "Number of failed disks.",
                status.failed_disk_count + (status.has_failed_fast_disk ? 1 : 0));
      if (options_.fast_disk_index) {
        set_gauge("storage_fast_capacity_bytes", "Capacity of the fast disk.",
                  status.fast_capacity_bytes);
        set_gauge("storage_fast_used_bytes", "Bytes in the fragments of the fast disk.",
                  status.fast_used_bytes);
      }
      co_await runtime_.sleep_for(kMetricsInterval);
    }
  }

  Runtime& runtime_;
  RpcClient& client_;
  ClusterView& view_;
  StorageOptions options_;
  uint64_t first_incarnation_;
  // Their owners may not have received the reports.
  std::set<SegmentId> damaged_segment_ids_;
  uint64_t damage_overflow_count_ = 0;
  // Of the last repair step that did not fit.
  uint64_t refused_repair_bytes_ = 0;
  TimePoint repair_refusal_expiry_;
  std::map<size_t, Error> open_errors_;
  DamageHandler damage_handler_ = [](SegmentId, bool) {};
  ParityChecker parity_checker_ = [](SegmentId, ScrubThrottle) -> Task<void> { co_return; };
  std::function<void(SegmentId)> suspect_segment_handler_ = [](SegmentId) {};
  BackgroundPacer pacer_;
  DiskSet disks_;
  Rebuilder rebuilder_;
  std::optional<FragmentMover> mover_;
  ReadScheduler read_scheduler_{runtime_};
  prometheus::Counter& write_counter_;
  prometheus::Counter& failed_write_counter_;
  prometheus::Counter& read_bytes_counter_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<StorageService>> StorageService::open(Runtime& runtime, RpcServer& server,
                                                             RpcClient& client, ClusterView& view,
                                                             NodeId node_id,
                                                             const std::vector<Disk*>& disks,
                                                             const StorageOptions& options) {
  if (disks.size() == (options.fast_disk_index ? 1 : 0))
    return make_error(ErrorCode::kInvalidArgument, "storage role has no disk");
  QFS_RETURN_IF_ERROR(validate_storage_options(options));
  auto service = std::make_unique<DiskStorageService>(runtime, client, view, options, disks.size());
  QFS_RETURN_IF_ERROR(service->open_disks(node_id, disks));
  service->start(server);
  return service;
}

}  // namespace quorumfs
