// Finds fragment files that another program, or a repair of the file system, deleted or truncated.
#include <variant>

#include "common/log.h"
#include "storage/fragment_store.h"

namespace quorumfs {
namespace {
constexpr size_t kVerificationBatchSize = 256;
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
        drop_absent_blocks(verification.fragment, *verification.absent_blocks);
      } else {
        errors[verification.fragment->get_key()] = verification.absent_blocks.error();
      }
    }
  }
}

void FragmentStore::drop_absent_blocks(const FragmentPointer& fragment, const RangeSet& blocks) {
  if (blocks.empty()) return;
  ++lost_file_count_;
  drop_damaged_blocks(fragment, blocks);
}

Task<void> FragmentStore::verify_files_periodically() {
  SegmentId first_segment_id = 0;
  const auto verify_next_batch = [&]() -> Task<Result<void>> {
    QFS_CO_ASSIGN_OR_RETURN(
        std::vector<FragmentKey> keys,
        co_await list_fragments(first_segment_id, UINT64_MAX, kVerificationBatchSize));
    first_segment_id = keys.size() < kVerificationBatchSize ? 0 : keys.back().segment_id;
    QFS_CO_ASSIGN_OR_RETURN(auto fragments, co_await load_fragments(std::move(keys)));
    const auto errors = co_await verify_file_lengths(std::move(fragments));
    if (!errors.empty()) co_return Failure(errors.begin()->second);
    co_return Result<void>();
  };
  while (!get_failure()) {
    co_await runtime_.sleep_for(options_.checkpoint_interval);
    // Only a write makes a dead disk count as failed, and clients may send none.
    if (journal_->get_queued_bytes() == 0 && !checkpoint_error_ && !get_failure()) {
      journal_->append_record({});
    }
    if (const Result<void> result = co_await verify_next_batch(); !result) {
      QFS_LOG_WARNING("disk {}: cannot verify the lengths of fragment files: {}", disk_index_,
                      format_error(result.error()));
    }
  }
}

}  // namespace quorumfs
