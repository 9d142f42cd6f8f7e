#include "storage/rebuilder.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr uint64_t kMaxPieceLength = 1 << 20;
// Stores a whole step of the scheduler in one disk operation.
constexpr uint64_t kUrgentPieceLength = 8 << 20;
// A longer piece is decoded in parts of this length, one after another.
constexpr uint64_t kMaxDecodedLength = 2 << 20;
// No further part of a piece starts after this time, so slow sources leave time for the write.
constexpr Duration kDecodingTimeout = 1s;
// A copy occupies the event loops of its source and its target for one piece at a time, which
// delays their Raft replicas. See journal/decisions/rebalancing.md.
constexpr uint64_t kMaxCopiedPieceLength = 256 << 10;
constexpr size_t kMaxRangesPerPiece = 1024;
// Limits on the total length of a disk's pieces in progress. Their sources use ten times as much
// memory, so a piece counts with at most kMaxDecodedLength.
constexpr uint64_t kBackfillLengthLimit = 8 * kMaxPieceLength;
constexpr uint64_t kRepairLengthLimit = 4 * kMaxPieceLength;
constexpr uint64_t kMinChargedLength = 32 << 10;

prometheus::Counter& get_bytes_counter(Runtime& runtime, const std::string& rebuild_class) {
  return runtime.get_metrics().get_counter("storage_rebuilt_bytes_total",
                                           "Bytes that were decoded or copied from other nodes.",
                                           {{"class", rebuild_class}});
}

Failure make_deadline_error(FragmentKey key, const RangeSet& piece) {
  return make_error(ErrorCode::kDeadlineExceeded,
                    "rebuild of fragment {} reached its deadline at offset {}",
                    format_fragment_key(key), piece.begin()->begin);
}

Failure make_busy_error(FragmentKey key, const RangeSet& piece) {
  return make_error(ErrorCode::kBusy,
                    "rebuild of fragment {} used half of its timeout before offset {}",
                    format_fragment_key(key), piece.begin()->begin);
}

// A decoded byte is read from ten sources. With this rate on every node, a disk of a large node
// serves `bytes_per_second` of those reads.
uint64_t scale_repair_rate(uint64_t bytes_per_second, size_t disk_count) {
  return std::max(bytes_per_second, bytes_per_second / kDataShardCount * disk_count);
}

// A fragment gets one piece per latency of its disk, so urgent backfill needs longer pieces as
// well as a higher rate.
uint64_t choose_piece_length(uint64_t burst_bytes, uint64_t source_count,
                             RebuildPriority priority) {
  const uint64_t max_length = source_count == 1 ? kMaxCopiedPieceLength : kMaxPieceLength;
  const uint64_t length = std::min(max_length, burst_bytes / source_count);
  const bool is_urgent = priority.work_class == BackgroundClass::kBackfill && priority.urgency > 0;
  if (!is_urgent) return length;
  if (priority.urgency >= kFullUrgency) return source_count == 1 ? max_length : kUrgentPieceLength;
  return static_cast<uint64_t>(
      std::min(static_cast<double>(max_length),
               static_cast<double>(length) / (kFullUrgency - priority.urgency)));
}

}  // namespace

Rebuilder::MemoryLimits::MemoryLimits()
    : backfill(kBackfillLengthLimit), repair(kRepairLengthLimit) {}

Rebuilder::Rebuilder(Runtime& runtime, DiskSet& disks, BackgroundPacer& pacer,
                     uint64_t repair_bytes_per_second)
    : runtime_(runtime),
      disks_(disks),
      pacer_(pacer),
      repair_rate_limiter_(runtime,
                           scale_repair_rate(repair_bytes_per_second, disks.get_data_disk_count())),
      memory_limits_(disks.get_disks().size()),
      backfill_bytes_counter_(get_bytes_counter(runtime, "backfill")),
      repair_bytes_counter_(get_bytes_counter(runtime, "repair")) {}

Task<Result<void>> Rebuilder::rebuild_fragment(FragmentKey key, RangeSet ranges,
                                               SourceReader sources, RebuildPriority priority,
                                               Deadline deadline) {
  QFS_CO_ASSIGN_OR_RETURN(const RangeSet present_ranges,
                          co_await disks_.get_present_ranges(key, deadline));
  // The other half is left for the last piece.
  const Deadline start_deadline = deadline - (deadline - runtime_.get_time()) / 2;
  const uint64_t source_count = sources.get_required_source_count();
  const uint64_t piece_length =
      choose_piece_length(pacer_.get_burst_bytes(), source_count, priority);
  Result<void> first_result;
  std::vector<RangeSet> pieces =
      split_ranges(ranges.get_difference(present_ranges), piece_length, kMaxRangesPerPiece);
  for (size_t index = 0; index < pieces.size();) {
    RangeSet& piece = pieces[index];
    if (!co_await wait_for_rate_limits(piece.get_total_length(), source_count, priority,
                                       start_deadline)) {
      QFS_CO_RETURN_IF_ERROR(first_result);
      co_return make_busy_error(key, piece);
    }
    Result<void> result =
        co_await rebuild_piece(key, piece, sources, priority.work_class == BackgroundClass::kRepair,
                               start_deadline, deadline);
    if (!result && !has_error(result, ErrorCode::kRangeMissing) &&
        !has_error(result, ErrorCode::kCorruption)) {
      co_return result;
    }
    if (first_result) first_result = std::move(result);
    if (piece.empty()) ++index;
  }
  QFS_CO_RETURN_IF_ERROR(first_result);

  // Bytes that a client sent may not be durable yet, and blocks may have been dropped meanwhile.
  co_return co_await disks_.wait_until_durable(key, std::move(ranges), deadline);
}

Task<bool> Rebuilder::wait_for_rate_limits(uint64_t length, uint64_t source_count,
                                           RebuildPriority priority, Deadline deadline) {
  if (!co_await pacer_.acquire_bytes(priority.work_class, length * source_count, priority.urgency,
                                     deadline))
    co_return false;
  if (priority.work_class != BackgroundClass::kRepair) co_return true;
  co_return co_await repair_rate_limiter_.acquire_bytes(length, deadline);
}

Task<Result<void>> Rebuilder::rebuild_piece(FragmentKey key, RangeSet& piece, SourceReader& sources,
                                            bool is_repair, Deadline start_deadline,
                                            Deadline deadline) {
  const uint64_t length = piece.get_total_length();
  const SpaceClass space_class = is_repair ? SpaceClass::kRepair : SpaceClass::kReserve;
  QFS_CO_ASSIGN_OR_RETURN(const StorageDisk* const disk,
                          disks_.choose_write_disk(key, *piece.begin(), space_class));
  MemoryLimits& limits = memory_limits_[disk->get_store().get_disk_index()];
  const auto permit =
      co_await (is_repair ? limits.repair : limits.backfill)
          .acquire(std::clamp(length, kMinChargedLength, kMaxDecodedLength), deadline);
  if (!permit || runtime_.get_time() >= deadline) co_return make_deadline_error(key, piece);

  const Deadline decoding_deadline = std::min(deadline, runtime_.get_time() + kDecodingTimeout);
  Result<void> read_result;
  uint64_t decoded_length = 0;
  std::vector<Task<Result<void>>> writes;
  while (!piece.empty()) {
    if (!co_await source_window_.wait_for_space(start_deadline)) {
      read_result = make_busy_error(key, piece);
      break;
    }
    const uint64_t max_length = std::min(kMaxDecodedLength, source_window_.get_max_read_length());
    const RangeSet ranges = split_ranges(piece, max_length, kMaxRangesPerPiece).front();
    piece = piece.get_difference(ranges);
    SourceWindow::Read read(source_window_, ranges.get_total_length());
    const Result<std::vector<DataPiece>> parts = co_await sources.read_ranges(ranges, deadline);
    read.record_outcome(parts.has_value());
    if (!parts) {
      read_result = Failure(parts.error());
      break;
    }
    decoded_length += ranges.get_total_length();
    for (const DataPiece& part : *parts) {
      writes.push_back(disks_.write_bytes(key, part, space_class, deadline));
    }
    if (runtime_.get_time() >= decoding_deadline) break;
  }
  for (const Result<void>& write_result : co_await run_all(std::move(writes))) {
    QFS_CO_RETURN_IF_ERROR(write_result);
  }
  (is_repair ? repair_bytes_counter_ : backfill_bytes_counter_)
      .Increment(static_cast<double>(decoded_length));
  co_return read_result;
}

}  // namespace quorumfs
