#include "storage/scrubber.h"

#include "common/log.h"
#include "storage/fragment_store.h"

namespace quorumfs {
namespace {

constexpr size_t kListingLimit = 64;
constexpr uint64_t kReadLength = 512 << 10;
constexpr size_t kMaxRangesPerRead = 64;
constexpr uint64_t kMinChargedLength = 64 << 10;
constexpr Duration kProgressInterval = 1min;
constexpr Duration kRetryInterval = 1min;

class Scrubber {
 public:
  Scrubber(Runtime& runtime, FragmentStore& store, ScrubThrottle throttle,
           ParityChecker parity_checker)
      : runtime_(runtime),
        store_(store),
        throttle_(std::move(throttle)),
        parity_checker_(std::move(parity_checker)),
        bytes_counter_(runtime.get_metrics().get_counter("storage_scrubbed_bytes_total",
                                                         "Bytes that the scrubber has read.")),
        pass_counter_(runtime.get_metrics().get_counter("storage_scrub_passes_total",
                                                        "Completed scrub passes over a disk.")) {}

  Task<Result<void>> run_next_pass(Duration interval) {
    QFS_CO_ASSIGN_OR_RETURN(progress_, co_await store_.load_scrub_progress());
    if (!progress_.is_pass_running()) {
      // The wall clock can jump, which at worst shortens the wait.
      const Duration elapsed(runtime_.get_wall_time_ns() - progress_.pass_start_time_ns());
      co_await runtime_.sleep_for(interval - std::clamp(elapsed, Duration(0), interval));
      progress_.set_pass_start_time_ns(runtime_.get_wall_time_ns());
      progress_.set_is_pass_running(true);
      progress_.set_next_segment_id(0);
    }
    QFS_CO_RETURN_IF_ERROR(co_await scrub_remaining_fragments());
    QFS_CO_RETURN_IF_ERROR(co_await store_.remove_orphaned_files());
    pass_counter_.Increment();
    progress_.set_is_pass_running(false);
    co_return co_await store_.store_scrub_progress(progress_);
  }

  // Reads one block of each file, and scrubs the fragments for which that fails. This finds files
  // that were truncated or overwritten while the node was stopped, long before a pass reaches them.
  Task<Result<void>> sample_fragments() {
    for (SegmentId first_segment_id = 0;;) {
      QFS_CO_ASSIGN_OR_RETURN(
          const std::vector<FragmentKey> keys,
          co_await store_.list_fragments(first_segment_id, UINT64_MAX, kListingLimit));
      QFS_CO_ASSIGN_OR_RETURN(const auto fragments, co_await store_.load_fragments(keys));
      for (const FragmentPointer& fragment : fragments) {
        co_await store_.verify_file_lengths({fragment});
        if (fragment->get_file_blocks().empty()) continue;
        const RangeSet block(get_block_at(fragment->get_file_blocks().begin()->begin));
        if (has_error(co_await store_.read_ranges(fragment, block, CacheMode::kBypassPageCache),
                      ErrorCode::kCorruption)) {
          QFS_CO_RETURN_IF_ERROR(co_await scrub_fragment(fragment->get_key()));
        }
        co_await throttle_(kMinChargedLength);
      }
      if (keys.size() < kListingLimit) co_return Result<void>();
      first_segment_id = keys.back().segment_id;
    }
  }

 private:
  Task<Result<void>> scrub_remaining_fragments() {
    TimePoint next_store_time = runtime_.get_time() + kProgressInterval;
    while (true) {
      QFS_CO_ASSIGN_OR_RETURN(
          const std::vector<FragmentKey> keys,
          co_await store_.list_fragments(progress_.next_segment_id(), UINT64_MAX, kListingLimit));
      for (const FragmentKey key : keys) {
        progress_.set_next_segment_id(key.segment_id);
        if (runtime_.get_time() >= next_store_time) {
          QFS_CO_RETURN_IF_ERROR(co_await store_.store_scrub_progress(progress_));
          next_store_time = runtime_.get_time() + kProgressInterval;
        }
        QFS_CO_RETURN_IF_ERROR(co_await scrub_fragment(key));
        if (key.shard_index == key.segment_id % kShardCount) {
          co_await parity_checker_(key.segment_id, throttle_);
        }
      }
      if (keys.size() < kListingLimit) co_return Result<void>();
    }
  }

  Task<Result<void>> scrub_fragment(FragmentKey key) {
    QFS_CO_ASSIGN_OR_RETURN(const auto fragments, co_await store_.load_fragments({key}));
    const FragmentPointer& fragment = fragments.front();
    for (const RangeSet& part : split_into_scrub_reads(fragment->get_ranges())) {
      const RangeSet ranges = fragment->get_ranges().get_intersection(part);
      if (ranges.empty()) continue;
      const Result<Buffer> bytes =
          co_await store_.read_ranges(fragment, ranges, CacheMode::kBypassPageCache);
      if (!bytes && !has_error(bytes, ErrorCode::kCorruption) &&
          !has_error(bytes, ErrorCode::kRangeMissing)) {
        QFS_LOG_WARNING("cannot scrub fragment {}: {}", format_fragment_key(key),
                        format_error(bytes.error()));
        co_await throttle_(get_scrub_charge(ranges));
        break;
      }
      bytes_counter_.Increment(static_cast<double>(ranges.get_total_length()));
      co_await throttle_(get_scrub_charge(ranges));
    }
    co_return Result<void>();
  }

  Runtime& runtime_;
  FragmentStore& store_;
  ScrubThrottle throttle_;
  ParityChecker parity_checker_;
  proto::ScrubProgress progress_;
  prometheus::Counter& bytes_counter_;
  prometheus::Counter& pass_counter_;
};

}  // namespace

std::vector<RangeSet> split_into_scrub_reads(const RangeSet& ranges) {
  return split_ranges(ranges, kReadLength, kMaxRangesPerRead);
}

uint64_t get_scrub_charge(const RangeSet& ranges) {
  return std::max(ranges.get_total_length(), kMinChargedLength);
}

Task<void> run_scrubber(Runtime& runtime, FragmentStore& store, ScrubThrottle throttle,
                        Duration interval, ParityChecker parity_checker) {
  Scrubber scrubber(runtime, store, std::move(throttle), std::move(parity_checker));
  if (const Result<void> result = co_await scrubber.sample_fragments(); !result) {
    QFS_LOG_WARNING("sampling of fragments was interrupted: {}", format_error(result.error()));
  }
  co_await runtime.sleep_for(runtime.add_jitter(std::min(interval, kFirstScrubDelay)));
  while (!store.get_failure()) {
    if (const Result<void> result = co_await scrubber.run_next_pass(interval); !result) {
      QFS_LOG_WARNING("scrub pass was interrupted: {}", format_error(result.error()));
      co_await runtime.sleep_for(kRetryInterval);
    }
  }
}

Task<void> run_index_scrubber(Runtime& runtime, FragmentStore& store, ScrubThrottle throttle,
                              Duration interval) {
  prometheus::Counter& repair_counter = runtime.get_metrics().get_counter(
      "storage_index_repairs_total", "Indexes that were rewritten after the scrub found damage.");
  for (Duration delay = std::min(interval, kFirstScrubDelay);; delay = interval) {
    co_await runtime.sleep_for(delay);
    if (store.get_failure()) co_return;
    const Result<void> result = co_await store.verify_index(throttle);
    if (result) continue;
    QFS_LOG_WARNING("disk {}: rewriting the index: {}", store.get_disk_index(),
                    format_error(result.error()));
    co_await store.repair_index();
    if (!store.get_failure()) repair_counter.Increment();
  }
}

}  // namespace quorumfs
