// Replaces an index that is damaged on the device with a copy of its readable rows. Otherwise the
// next restart or compaction would find the damage, and the whole disk would fail.
#include "common/log.h"
#include "storage/batches.h"
#include "storage/fragment_store.h"

namespace quorumfs {
namespace {

constexpr char kReplacementPath[] = "storage/index.new";
constexpr size_t kCopyBatchSize = 1024;

Result<std::unique_ptr<KeyValueStore>> open_empty_replacement(Disk& disk) {
  QFS_ASSIGN_OR_RETURN(auto store, disk.open_key_value_store(kReplacementPath));
  // An interrupted repair may have left rows.
  std::vector<std::string> keys;
  QFS_RETURN_IF_ERROR(store->scan("", "\xff", [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return true;
  }));
  for (const std::string& key : keys) {
    const KeyValueUpdate erasure{KeyValueUpdate::Kind::kErase, key};
    QFS_RETURN_IF_ERROR(store->write({&erasure, 1}));
  }
  return store;
}

// Omits the partial blocks that are unreadable, and adds them to `lost_blocks`.
Result<void> copy_fragment_rows(const FragmentIndex& source, std::span<const FragmentKey> keys,
                                FragmentIndex& destination,
                                std::map<FragmentKey, RangeSet>& lost_blocks) {
  FragmentIndex::Batch batch;
  for (const FragmentKey key : keys) {
    QFS_ASSIGN_OR_RETURN(const RangeSet ranges, source.get_ranges(key));
    batch.put_ranges(key, ranges);
    for (const Range& block : list_blocks(get_partial_blocks(ranges))) {
      const auto bytes = source.get_partial_block(key, block.begin).value_or(std::nullopt);
      if (!bytes) {
        lost_blocks[key].add(block);
        continue;
      }
      const uint64_t length = ranges.get_intersection(block).get_ranges().back().end - block.begin;
      batch.put_partial_block(key, block.begin, std::string(bytes->get_view().substr(0, length)));
    }
  }
  return destination.commit_batch(batch);
}

}  // namespace

Task<Result<void>> FragmentStore::verify_index(ScrubThrottle throttle) {
  return verify_store_files(disk_, index_, std::move(throttle));
}

Task<void> FragmentStore::repair_index() {
  if (const Result<void> result = co_await replace_index(); !result) record_failure(result.error());
}

Task<Result<void>> FragmentStore::replace_index() {
  // Only checkpoints change the rows of fragments.
  const auto permit = co_await file_mutex_.acquire();
  QFS_CO_RETURN_IF_ERROR(check_health());
  std::optional<FragmentIndex> replacement;
  QFS_CO_RETURN_IF_ERROR(co_await disk_.run([&]() -> Result<void> {
    QFS_ASSIGN_OR_RETURN(auto store, open_empty_replacement(disk_));
    QFS_ASSIGN_OR_RETURN(const auto state, index_.load_or_format(disk_state_.node_id()));
    FragmentIndex::Batch batch;
    batch.put_disk_state(state);
    batch.put_scrub_progress(index_.get_scrub_progress().value_or(proto::ScrubProgress()));
    return replacement.emplace(std::move(store)).commit_batch(batch);
  }));

  // A scan of the index would also read obsolete rows, which may be the damaged ones.
  std::vector<FragmentKey> keys;
  directory_.visit_entries({}, [&](FragmentKey key, size_t disk_index) {
    if (disk_index == disk_index_) keys.push_back(key);
    return true;
  });
  std::map<FragmentKey, RangeSet> lost_blocks;
  for (const auto& batch : split_into_batches(keys, kCopyBatchSize)) {
    QFS_CO_RETURN_IF_ERROR(co_await disk_.run(
        [&] { return copy_fragment_rows(index_, batch, *replacement, lost_blocks); }));
  }
  QFS_CO_RETURN_IF_ERROR(co_await disk_.run([&] {
    replacement.reset();
    return index_.replace_store(disk_, kReplacementPath);
  }));

  for (const auto& [key, blocks] : lost_blocks) {
    QFS_CO_ASSIGN_OR_RETURN(const auto fragments, co_await load_fragments({key}));
    drop_damaged_blocks(fragments.front(), blocks);
  }
  co_return Result<void>();
}

}  // namespace quorumfs
