// Finds fragment files that another program, or a repair of the file system, deleted or truncated.
#include "common/log.h"
#include "storage/fragment_store.h"

namespace quorumfs {
namespace {
constexpr size_t kVerificationBatchSize = 256;
}  // namespace

Task<Result<void>> FragmentStore::verify_file_lengths(std::vector<FragmentPointer> fragments) {
  struct Verification {
    FragmentPointer fragment;
    uint64_t drop_count = 0;
    RangeSet file_blocks;
    RangeSet absent_blocks;
  };
  while (true) {
    std::vector<Verification> verifications;
    for (const FragmentPointer& fragment : std::exchange(fragments, {})) {
      if (fragment->get_file_blocks().empty()) continue;
      verifications.push_back({fragment, fragment->get_drop_count(), fragment->get_file_blocks()});
    }
    if (verifications.empty()) co_return Result<void>();
    QFS_CO_RETURN_IF_ERROR(co_await disk_.run([&]() -> Result<void> {
      for (Verification& verification : verifications) {
        QFS_ASSIGN_OR_RETURN(
            verification.absent_blocks,
            find_absent_blocks(disk_, verification.fragment->get_key(), verification.file_blocks));
      }
      return {};
    }));
    QFS_CO_RETURN_IF_ERROR(check_health());
    for (const Verification& verification : verifications) {
      // The blocks may have been deleted or rewritten meanwhile.
      if (verification.fragment->get_drop_count() != verification.drop_count) {
        fragments.push_back(verification.fragment);
      } else {
        drop_absent_blocks(verification.fragment, verification.absent_blocks);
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
    co_return co_await verify_file_lengths(std::move(fragments));
  };
  while (!get_failure()) {
    co_await runtime_.sleep_for(options_.checkpoint_interval);
    if (const Result<void> result = co_await verify_next_batch(); !result) {
      QFS_LOG_WARNING("disk {}: cannot verify the lengths of fragment files: {}", disk_index_,
                      format_error(result.error()));
    }
  }
}

}  // namespace quorumfs
