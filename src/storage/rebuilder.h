#pragma once

#include "storage/background_pacer.h"
#include "storage/disk_set.h"
#include "storage/rate_limiter.h"
#include "storage/source_reader.h"
#include "storage/source_window.h"

namespace quorumfs {

struct RebuildPriority {
  // kBackfill or kRepair.
  BackgroundClass work_class = BackgroundClass::kBackfill;
  double urgency = 0;
};

// Stores missing ranges of this node's fragments, piece by piece, with bounded memory. Backfill and
// repair have separate limits on each disk, so neither repair nor a hung disk delays backfill.
class Rebuilder {
 public:
  Rebuilder(Runtime& runtime, DiskSet& disks, BackgroundPacer& pacer,
            uint64_t repair_bytes_per_second);

  // Succeeds once all of `ranges` is durable. Fetches only the bytes that are missing, and keeps
  // the finished pieces after an error, so a retry continues. A piece that the sources lack, or
  // disagree about, does not stop the others. Errors: kBusy if the rate limits leave too little
  // time for a piece; kDeadlineExceeded; those of SourceReader::read_ranges() and
  // DiskSet::write_bytes().
  Task<Result<void>> rebuild_fragment(FragmentKey key, RangeSet ranges, SourceReader sources,
                                      RebuildPriority priority, Deadline deadline);

 private:
  struct MemoryLimits {
    MemoryLimits();

    Semaphore backfill;
    Semaphore repair;
  };

  // Removes from `piece` the ranges that it has read or failed to read, which may not be all.
  Task<Result<void>> rebuild_piece(FragmentKey key, RangeSet& piece, SourceReader& sources,
                                   bool is_repair, Deadline start_deadline, Deadline deadline);
  Task<bool> wait_for_rate_limits(uint64_t length, uint64_t source_count, RebuildPriority priority,
                                  Deadline deadline);

  Runtime& runtime_;
  DiskSet& disks_;
  BackgroundPacer& pacer_;
  RateLimiter repair_rate_limiter_;
  SourceWindow source_window_{runtime_};
  // By disk index.
  std::vector<MemoryLimits> memory_limits_;
  prometheus::Counter& backfill_bytes_counter_;
  prometheus::Counter& repair_bytes_counter_;
};

}  // namespace quorumfs
