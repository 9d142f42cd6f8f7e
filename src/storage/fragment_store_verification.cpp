// Finds fragment files that another program, or a repair of the file system, deleted or truncated.
#include <variant>

#include "common/log.h"
#include "storage/batches.h"
#include "storage/fragment_store.h"

namespace quorumfs {
namespace {
constexpr size_t kVerificationBatchSize = 256;
// A sample ends once it has found no loss in this many files or for this long.
constexpr size_t kSampleFileCount = 1024;
constexpr Duration kSampleDuration = 500ms;
constexpr size_t kSampleBatchSize = 64;
}  // namespace

Task<std::map<FragmentKey, Error>> FragmentStore::verify_file_lengths(
    std::vector<FragmentPointer> fragments) {
  struct Verification {
    FragmentPointer fragment;
    uint64_t drop_count = 0;
    RangeSet file_blocks;
    Result<RangeSet> absent_blocks;
  };
  std::map<FragmentKey, Error> errors;
  while (true) {
    std::vector<Verification> verifications;
    for (const FragmentPointer& fragment : std::exchange(fragments, {})) {
      if (fragment->get_file_blocks().empty()) continue;
      verifications.push_back({fragment, fragment->get_drop_count(), fragment->get_file_blocks()});
    }
    if (verifications.empty()) co_return errors;
    co_await disk_.run([&] {
      for (Verification& verification : verifications) {
        verification.absent_blocks =
            find_absent_blocks(disk_, verification.fragment->get_key(), verification.file_blocks);
      }
      return std::monostate();
    });
    if (get_failure()) co_return errors;
    for (const Verification& verification : verifications) {
      // The blocks may have been deleted or rewritten meanwhile.
      if (verification.fragment->get_drop_count() != verification.drop_count) {
        fragments.push_back(verification.fragment);
      } else if (verification.absent_blocks) {
        inaccessible_files_.erase(verification.fragment->get_key());
        drop_absent_blocks(verification.fragment, *verification.absent_blocks);
      } else {
        const FragmentKey key = verification.fragment->get_key();
        errors[key] = verification.absent_blocks.error();
        if (inaccessible_files_.insert(key).second)
          damage_handler_(key.segment_id, /*needs_rewrite=*/false);
      }
    }
  }
}

void FragmentStore::drop_absent_blocks(const FragmentPointer& fragment, const RangeSet& blocks) {
  if (blocks.empty()) return;
  ++lost_file_count_;
  drop_damaged_blocks(fragment, blocks);
}

Task<std::map<FragmentKey, Error>> FragmentStore::verify_suspect_files(
    std::vector<FragmentPointer> fragments) {
  co_await startup_verification_.wait();
  // A disk that hangs must not answer from the cache.
  co_await disk_.run([] { return std::monostate(); });
  std::erase_if(fragments, [&](const FragmentPointer& fragment) {
    return !inaccessible_files_.contains(fragment->get_key());
  });
  co_return co_await verify_file_lengths(std::move(fragments));
}

Task<Result<void>> FragmentStore::verify_files(std::vector<FragmentKey> keys) {
  QFS_CO_ASSIGN_OR_RETURN(auto fragments, co_await load_fragments(std::move(keys)));
  const auto errors = co_await verify_file_lengths(std::move(fragments));
  if (!errors.empty()) co_return Failure(errors.begin()->second);
  co_return Result<void>();
}

Task<Result<void>> FragmentStore::verify_next_files(SegmentId& cursor, size_t file_count) {
  QFS_CO_ASSIGN_OR_RETURN(std::vector<FragmentKey> keys,
                          co_await list_fragments(cursor, UINT64_MAX, file_count));
  cursor = keys.size() < file_count ? 0 : keys.back().segment_id;
  co_return co_await verify_files(std::move(keys));
}

Task<Result<void>> FragmentStore::verify_file_sample() {
  const SegmentId start_id = verification_cursor_;
  SegmentId cursor = start_id;
  int wrap_count = 0;
  size_t intact_count = 0;
  TimePoint intact_since = runtime_.get_time();
  Result<void> outcome;
  do {
    const uint64_t lost_count = lost_file_count_;
    if (auto result = co_await verify_next_files(cursor, kSampleBatchSize); !result)
      outcome = std::move(result);
    wrap_count += cursor == 0;
    intact_count += kSampleBatchSize;
    if (lost_file_count_ > lost_count) {
      intact_count = 0;
      intact_since = runtime_.get_time();
    }
  } while ((wrap_count == 0 || (wrap_count == 1 && cursor < start_id)) &&
           intact_count < kSampleFileCount && runtime_.get_time() < intact_since + kSampleDuration);
  co_return outcome;
}

// A listing of a directory reads none of its inodes.
Task<Result<void>> FragmentStore::verify_unlisted_files() {
  constexpr SegmentId kOwnerIdCount = make_segment_id(1, 0, 0);
  for (PartitionId owner = 0; owner < kMaxPartitionCount; ++owner) {
    const SegmentId first_id = make_segment_id(owner, 0, 0);
    std::vector<FragmentKey> keys;
    directory_.visit_entries({first_id, 0}, [&](FragmentKey key, size_t disk_index) {
      if (key.segment_id - first_id >= kOwnerIdCount) return false;
      if (disk_index == disk_index_) keys.push_back(key);
      return true;
    });
    if (keys.empty()) continue;
    co_await disk_.run([&] {
      auto files = list_fragment_files(disk_, owner).value_or(std::vector<FragmentKey>());
      std::ranges::sort(files);
      return std::erase_if(keys,
                           [&](FragmentKey key) { return std::ranges::binary_search(files, key); });
    });
    for (const auto& batch : split_into_batches(keys, kVerificationBatchSize)) {
      QFS_CO_RETURN_IF_ERROR(co_await verify_files(batch));
    }
  }
  co_return Result<void>();
}

Task<void> FragmentStore::verify_files_periodically() {
  // The loop below logs errors that last.
  std::ignore = co_await verify_unlisted_files();
  std::ignore = co_await verify_file_sample();
  startup_verification_.set();
  while (!get_failure()) {
    co_await runtime_.sleep_for(options_.checkpoint_interval);
    // Only a write makes a dead disk count as failed, and clients may send none.
    if (journal_->get_queued_bytes() == 0 && !checkpoint_error_ && !get_failure()) {
      journal_->append_record({});
    }
    if (const Result<void> result =
            co_await verify_next_files(verification_cursor_, kVerificationBatchSize);
        !result) {
      QFS_LOG_WARNING("disk {}: cannot verify the lengths of fragment files: {}", disk_index_,
                      format_error(result.error()));
    }
  }
}

}  // namespace quorumfs
