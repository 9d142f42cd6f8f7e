// Startup: lists the fragments in the index, and replays the journal.
#include <cstring>

#include "common/checksum.h"
#include "common/log.h"
#include "io/disk/restart_reserve.h"
#include "storage/fragment_store.h"

namespace quorumfs {
namespace {

// Gives 4 MiB with the default journal, and less on the small disks of tests.
constexpr uint64_t kRestartReserveDivisor = 32;
// Of blocks in a direct write, and of fragments. More indicate a failure of the whole disk.
constexpr size_t kMaxUnreadableCount = 16;

// Returns those of `blocks` whose reads give an I/O error.
Result<RangeSet> verify_blocks(Disk& disk, FragmentKey key, const RangeSet& blocks,
                               RangeSet& damaged_blocks) {
  FragmentFileReader reader(disk, key, CacheMode::kBypassPageCache);
  const auto read_blocks = [&](const RangeSet& part) {
    return reader.read_blocks(part, [](Range, const char*) {}, damaged_blocks);
  };
  RangeSet unreadable_blocks;
  if (read_blocks(blocks)) return unreadable_blocks;
  size_t unreadable_count = 0;
  for (const Range& block : list_blocks(blocks)) {
    const Result<void> result = read_blocks(RangeSet(block));
    if (result) continue;
    if (!has_error(result, ErrorCode::kIoError) || ++unreadable_count > kMaxUnreadableCount) {
      return Failure(result.error());
    }
    unreadable_blocks.add(block);
  }
  return unreadable_blocks;
}

bool is_record_valid(const FragmentRecordHeader& header, size_t data_length) {
  using Kind = FragmentRecordHeader::Kind;
  const Range range{header.begin, header.end};
  if (range.begin >= range.end || range.end > kWholeFragment.end) return false;
  if (header.shard_index >= kShardCount) return false;
  if (header.kind == Kind::kUncheckedData) return data_length == range.get_length();
  if (header.kind == Kind::kData) return data_length == range.get_length() + sizeof(uint32_t);
  return (header.kind == Kind::kDirectWrite || header.kind == Kind::kDrop) &&
         range == get_overlapping_blocks(range);
}

}  // namespace

Result<std::unique_ptr<FragmentStore>> FragmentStore::open(Runtime& runtime, Disk& disk,
                                                           size_t disk_index, NodeId node_id,
                                                           const StorageOptions& options,
                                                           FragmentDirectory& directory,
                                                           DamageHandler damage_handler) {
  QFS_RETURN_IF_ERROR(create_storage_directories(disk));
  QFS_ASSIGN_OR_RETURN(auto key_value_store,
                       open_store_with_reserve(disk, kIndexPath, "storage/reserve",
                                               options.journal_bytes / kRestartReserveDivisor));
  std::unique_ptr<FragmentStore> store(new FragmentStore(runtime, disk, disk_index, options,
                                                         std::move(key_value_store), directory,
                                                         std::move(damage_handler)));
  QFS_RETURN_IF_ERROR(store->recover(node_id));
  store->tasks_.spawn(store->run_checkpoints());
  store->tasks_.spawn(store->watch_journal());
  store->tasks_.spawn(store->verify_files_periodically());
  return store;
}

Result<void> FragmentStore::recover(NodeId node_id) {
  QFS_ASSIGN_OR_RETURN(disk_state_, index_.load_or_format(node_id));
  space_.set_totals(disk_state_.used_bytes(), disk_state_.fragment_count());
  QFS_RETURN_IF_ERROR(index_.visit_fragments(0, UINT64_MAX, [this](FragmentKey key) {
    directory_.add_entry(key, disk_index_);
    return true;
  }));
  ReplayState state;
  QFS_ASSIGN_OR_RETURN(
      journal_,
      Journal::open(runtime_, disk_, "storage/journal", options_.journal_bytes,
                    [&](const JournalRecord& record) { return replay_record(record, state); }));
  QFS_ASSIGN_OR_RETURN(const DiskUsage usage, disk_.get_usage());
  record_disk_usage(usage, /*written_bytes=*/0);
  if (!dirty_fragments_.empty()) request_checkpoint();
  for (const proto::StorageDiskState::ReadError& error : disk_state_.read_errors()) {
    QFS_ASSIGN_OR_RETURN(const RangeSet blocks, RangeSet::from_proto(error.blocks()));
    const FragmentKey key{error.segment_id(), static_cast<uint8_t>(error.shard_index())};
    state.unreadable_blocks[key].add(blocks);
  }
  for (const auto& [key, blocks] : state.unreadable_blocks) {
    QFS_ASSIGN_OR_RETURN(FragmentPointer fragment, load_fragment_at_start(key));
    suspect_blocks_[key] = blocks;
    tasks_.spawn(monitor_read_errors(std::move(fragment)));
  }
  return {};
}

Result<FragmentPointer> FragmentStore::load_fragment_at_start(FragmentKey key) {
  FragmentPointer fragment = cache_.get_or_insert(key);
  if (fragment->is_loaded()) return fragment;
  QFS_ASSIGN_OR_RETURN(RangeSet ranges, index_.get_ranges(key));
  fragment->load_stored_ranges(std::move(ranges));
  return fragment;
}

Result<void> FragmentStore::replay_record(const JournalRecord& record, ReplayState& state) {
  if (record.follows_gap) {
    QFS_LOG_WARNING("disk {}: journal is corrupt before record {}; its shards will be rebuilt",
                    disk_index_, record.sequence);
  }
  if (record.bytes.empty()) return {};
  FragmentRecordHeader header;
  if (record.bytes.size() >= sizeof header)
    std::memcpy(&header, record.bytes.data(), sizeof header);
  if (!is_record_valid(header, record.bytes.size() - sizeof header)) {
    return make_error(ErrorCode::kCorruption, "record {} of {} bytes is malformed", record.sequence,
                      record.bytes.size());
  }
  QFS_ASSIGN_OR_RETURN(const FragmentPointer fragment,
                       load_fragment_at_start({header.segment_id, header.shard_index}));
  const Range range{header.begin, header.end};
  if (header.kind == RecordKind::kDirectWrite) return replay_direct_write(fragment, range, state);
  if (header.kind == RecordKind::kDrop) {
    forget_blocks(fragment, range);
    return {};
  }
  const std::string_view bytes = record.bytes.substr(sizeof header, range.get_length());
  const uint32_t checksum = compute_crc32c(bytes);
  if (header.kind == RecordKind::kData &&
      !record.bytes.ends_with({reinterpret_cast<const char*>(&checksum), sizeof checksum})) {
    QFS_LOG_WARNING("disk {}: journal record {} fails its checksum; its shard will be rebuilt",
                    disk_index_, record.sequence);
    return {};
  }
  for (const Range& part : RangeSet(range).get_difference(fragment->get_ranges())) {
    add_pending_bytes(
        fragment,
        {part.begin, Buffer::copy_from(bytes.substr(part.begin - range.begin, part.get_length()))});
  }
  return {};
}

Result<void> FragmentStore::replay_direct_write(const FragmentPointer& fragment, Range blocks,
                                                ReplayState& state) {
  if (fragment->get_file_blocks().contains(blocks)) return {};
  QFS_ASSIGN_OR_RETURN(const uint64_t file_end, get_fragment_file_end(disk_, fragment->get_key()));
  const RangeSet new_blocks =
      RangeSet(blocks).get_intersection({0, file_end}).get_difference(fragment->get_file_blocks());
  if (new_blocks.empty()) return {};
  if (state.synced_files.insert(fragment->get_key()).second) {
    QFS_RETURN_IF_ERROR(sync_fragment_file(disk_, fragment->get_key()));
  }
  RangeSet damaged_blocks;
  QFS_ASSIGN_OR_RETURN(RangeSet unreadable_blocks,
                       verify_blocks(disk_, fragment->get_key(), new_blocks, damaged_blocks));
  // They may have been acknowledged, so they are kept like any stored block whose read has failed.
  if (!unreadable_blocks.empty())
    state.unreadable_blocks[fragment->get_key()].add(unreadable_blocks);
  if (state.unreadable_blocks.size() > kMaxUnreadableCount) {
    return make_error(ErrorCode::kIoError, "more than {} fragments are unreadable",
                      kMaxUnreadableCount);
  }
  const RangeSet intact_blocks = new_blocks.get_difference(damaged_blocks);
  if (intact_blocks.empty()) return {};
  space_.record_growth(intact_blocks.get_difference(fragment->get_ranges()).get_total_length(),
                       fragment->get_ranges().empty());
  fragment->add_file_blocks(intact_blocks);
  mark_dirty(fragment);
  return {};
}

}  // namespace quorumfs
