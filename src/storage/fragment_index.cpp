#include "storage/fragment_index.h"

#include <cstring>

#include "common/key_encoding.h"
#include "proto/common.pb.h"

namespace quorumfs {
namespace {

constexpr char kDiskStateKey[] = "d";
constexpr char kScrubProgressKey[] = "s";

std::string encode_fragment_key(FragmentKey key) {
  return encode_key('f', key.segment_id, key.shard_index);
}

std::string encode_partial_block_key(FragmentKey key, uint64_t block_offset) {
  return encode_key('p', key.segment_id, key.shard_index, block_offset);
}

}  // namespace

template <typename Function>
std::invoke_result_t<Function, KeyValueStore&> FragmentIndex::access_store(
    Function function) const {
  const ReaderLock lock(store_mutex_);
  if (!store_) return Failure(store_.error());
  return function(**store_);
}

Result<std::optional<std::string>> FragmentIndex::read_row(std::string_view key) const {
  return access_store([&](const KeyValueStore& store) { return store.get(key); });
}

template <typename Message>
Result<Message> FragmentIndex::read_message(std::string_view key) const {
  QFS_ASSIGN_OR_RETURN(const std::optional<std::string> value, read_row(key));
  Message message;
  if (value && !message.ParseFromString(*value)) {
    return make_error(ErrorCode::kCorruption, "malformed {} in the fragment index",
                      message.GetTypeName());
  }
  return message;
}

void FragmentIndex::Batch::put_ranges(FragmentKey key, const RangeSet& ranges) {
  changes_.emplace_back(encode_fragment_key(key), std::nullopt);
  if (!ranges.empty()) changes_.back().second = ranges.to_proto().SerializeAsString();
}

void FragmentIndex::Batch::put_partial_block(FragmentKey key, uint64_t block_offset,
                                             std::string bytes) {
  append_key_part(bytes, compute_block_checksum(key, block_offset, bytes));
  changes_.emplace_back(encode_partial_block_key(key, block_offset), std::move(bytes));
}

void FragmentIndex::Batch::erase_partial_block(FragmentKey key, uint64_t block_offset) {
  changes_.emplace_back(encode_partial_block_key(key, block_offset), std::nullopt);
}

void FragmentIndex::Batch::put_disk_state(const proto::StorageDiskState& state) {
  changes_.emplace_back(kDiskStateKey, state.SerializeAsString());
}

void FragmentIndex::Batch::put_scrub_progress(const proto::ScrubProgress& progress) {
  changes_.emplace_back(kScrubProgressKey, progress.SerializeAsString());
}

Result<proto::StorageDiskState> FragmentIndex::load_or_format(NodeId node_id) {
  // Recovery relies on the rows that it reads, and a killed process may not have flushed them.
  QFS_RETURN_IF_ERROR(access_store([](KeyValueStore& store) { return store.flush(); }));
  QFS_ASSIGN_OR_RETURN(auto state, read_message<proto::StorageDiskState>(kDiskStateKey));
  if (state.format_version() == 0) {
    state.set_format_version(kStorageFormatVersion);
    state.set_node_id(node_id);
    Batch batch;
    batch.put_disk_state(state);
    QFS_RETURN_IF_ERROR(commit_batch(batch));
  }
  if (state.format_version() != kStorageFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "storage format version is {}, this release supports {}",
                      state.format_version(), kStorageFormatVersion);
  }
  if (state.node_id() != node_id) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "disk belongs to node {:016x}, not to this node {:016x}; erase it to reuse it",
        state.node_id(), node_id);
  }
  return state;
}

Result<RangeSet> FragmentIndex::get_ranges(FragmentKey key) const {
  return read_message<proto::RangeList>(encode_fragment_key(key)).and_then(RangeSet::from_proto);
}

Result<std::optional<Buffer>> FragmentIndex::get_partial_block(FragmentKey key,
                                                               uint64_t block_offset) const {
  auto row = read_row(encode_partial_block_key(key, block_offset));
  if (has_error(row, ErrorCode::kCorruption)) return std::nullopt;
  QFS_ASSIGN_OR_RETURN(std::optional<std::string> value, std::move(row));
  if (!value || value->size() < sizeof(uint32_t)) return std::nullopt;
  const size_t length = value->size() - sizeof(uint32_t);
  const auto stored_checksum = decode_key_integer<uint32_t>(*value, length);
  value->resize(length);
  if (stored_checksum != compute_block_checksum(key, block_offset, *value)) return std::nullopt;
  value->resize(kBlockLength);
  return Buffer::copy_from(*value);
}

Result<proto::ScrubProgress> FragmentIndex::get_scrub_progress() const {
  return read_message<proto::ScrubProgress>(kScrubProgressKey);
}

Result<void> FragmentIndex::visit_fragments(SegmentId first, SegmentId last,
                                            const std::function<bool(FragmentKey)>& visitor) const {
  return access_store([&](const KeyValueStore& store) -> Result<void> {
    Result<std::optional<std::string>> row;
    QFS_RETURN_IF_ERROR(
        store.scan(encode_fragment_key({first, 0}), encode_fragment_key({last, kShardCount}),
                   [&](std::string_view key, std::string_view) {
                     // Releases up to 0.5 emptied a replacement index with kDiscardRange.
                     row = store.get(key);
                     if (!row || !*row) return row.has_value();
                     return visitor({decode_key_integer<SegmentId>(key, 1),
                                     decode_key_integer<uint8_t>(key, 1 + sizeof(SegmentId))});
                   }));
    return row.map([](const auto&) {});
  });
}

Result<void> FragmentIndex::commit_batch(const Batch& batch) {
  std::vector<KeyValueUpdate> updates;
  updates.reserve(batch.changes_.size());
  for (const auto& [key, value] : batch.changes_) {
    updates.push_back(value ? KeyValueUpdate{KeyValueUpdate::Kind::kPut, key, *value}
                            : KeyValueUpdate{KeyValueUpdate::Kind::kErase, key, {}});
  }
  return access_store([&](KeyValueStore& store) {
    return store.write(updates).and_then([&] { return store.flush(); });
  });
}

std::vector<std::string> FragmentIndex::list_files() {
  const ReaderLock lock(store_mutex_);
  return store_ ? (*store_)->list_files() : std::vector<std::string>();
}

Result<uint64_t> FragmentIndex::verify_file(const std::string& name) {
  return access_store([&](KeyValueStore& store) { return store.verify_file(name); });
}

Result<void> FragmentIndex::replace_store(Disk& disk, const std::string& path) {
  const WriterLock lock(store_mutex_);
  store_ = nullptr;
  store_ = disk.replace_directory(path, kIndexPath).and_then([&] {
    return disk.open_key_value_store(kIndexPath);
  });
  return store_.map([](const auto&) {});
}

}  // namespace quorumfs
