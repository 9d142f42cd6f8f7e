#include "storage/rebuilder.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr uint64_t kPieceLength = 1 << 20;
constexpr size_t kMaxRangesPerPiece = 1024;
// Limits on the total length of a disk's pieces in progress. Their sources use ten times as much
// memory.
constexpr uint64_t kBackfillLengthLimit = 8 * kPieceLength;
constexpr uint64_t kRepairLengthLimit = 4 * kPieceLength;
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

// A decoded byte is read from ten sources. With this rate on every node, a disk of a large node
// serves `bytes_per_second` of those reads.
uint64_t scale_repair_rate(uint64_t bytes_per_second, size_t disk_count) {
  return std::max(bytes_per_second, bytes_per_second / kDataShardCount * disk_count);
}

}  // namespace

Rebuilder::MemoryLimits::MemoryLimits()
    : backfill(kBackfillLengthLimit), repair(kRepairLengthLimit) {}

Rebuilder::Rebuilder(Runtime& runtime, DiskSet& disks, uint64_t repair_bytes_per_second)
    : runtime_(runtime),
      disks_(disks),
      repair_rate_limiter_(runtime,
                           scale_repair_rate(repair_bytes_per_second, disks.get_disks().size())),
      memory_limits_(disks.get_disks().size()),
      backfill_bytes_counter_(get_bytes_counter(runtime, "backfill")),
      repair_bytes_counter_(get_bytes_counter(runtime, "repair")) {}

Task<Result<void>> Rebuilder::rebuild_fragment(FragmentKey key, RangeSet ranges,
                                               SourceReader sources, RebuildClass rebuild_class,
                                               Deadline deadline) {
  QFS_CO_ASSIGN_OR_RETURN(const RangeSet present_ranges,
                          co_await disks_.get_present_ranges(key, deadline));
  Result<void> first_result;
  for (const RangeSet& piece :
       split_ranges(ranges.get_difference(present_ranges), kPieceLength, kMaxRangesPerPiece)) {
    Result<void> result = co_await rebuild_piece(key, piece, sources, rebuild_class, deadline);
    if (!result && !has_error(result, ErrorCode::kRangeMissing) &&
        !has_error(result, ErrorCode::kCorruption)) {
      co_return result;
    }
    if (first_result) first_result = std::move(result);
  }
  QFS_CO_RETURN_IF_ERROR(first_result);

  // Bytes that a client sent may not be durable yet, and blocks may have been dropped meanwhile.
  co_return co_await disks_.wait_until_durable(key, std::move(ranges), deadline);
}

Task<Result<void>> Rebuilder::rebuild_piece(FragmentKey key, const RangeSet& piece,
                                            SourceReader& sources, RebuildClass rebuild_class,
                                            Deadline deadline) {
  const bool is_repair = rebuild_class == RebuildClass::kRepair;
  const uint64_t length = piece.get_total_length();
  if (is_repair && !co_await repair_rate_limiter_.acquire_bytes(length, deadline)) {
    co_return make_deadline_error(key, piece);
  }
  QFS_CO_ASSIGN_OR_RETURN(const StorageDisk* const disk, disks_.choose_write_disk(key));
  MemoryLimits& limits = memory_limits_[disk->get_store().get_disk_index()];
  const auto permit = co_await (is_repair ? limits.repair : limits.backfill)
                          .acquire(std::max(length, kMinChargedLength), deadline);
  if (!permit || runtime_.get_time() >= deadline) co_return make_deadline_error(key, piece);
  QFS_CO_ASSIGN_OR_RETURN(const std::vector<DataPiece> parts,
                          co_await sources.read_ranges(piece, deadline));

  std::vector<Task<Result<void>>> writes;
  writes.reserve(parts.size());
  for (const DataPiece& part : parts) {
    writes.push_back(disks_.write_bytes(key, part, SpaceClass::kReserve, deadline));
  }
  for (const Result<void>& write_result : co_await run_all(std::move(writes))) {
    QFS_CO_RETURN_IF_ERROR(write_result);
  }
  (is_repair ? repair_bytes_counter_ : backfill_bytes_counter_)
      .Increment(static_cast<double>(length));
  co_return Result<void>();
}

}  // namespace quorumfs
