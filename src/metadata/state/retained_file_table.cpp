#include "metadata/state/retained_file_table.h"

#include <algorithm>

namespace quorumfs {
namespace {

FileHandle get_reader_handle(const proto::InodeRecord& inode) {
  return {inode.copied_inode_id() != 0 ? inode.copied_inode_id() : get_original_inode_id(inode),
          inode.attributes().generation()};
}

// A time before 1970 sorts first.
uint64_t to_key_time(int64_t time_ns) { return std::max<int64_t>(time_ns, 0); }

}  // namespace

RetainedFileTable::RetainedFileTable(GroupStore& store, const InodeTable& inodes,
                                     proto::PartitionStatistics& statistics)
    : store_(store), inodes_(inodes), statistics_(statistics) {
  load_index();
}

void RetainedFileTable::rebuild_index() {
  files_.clear();
  unclaimed_inode_ids_.clear();
  load_index();
  statistics_.set_retained_file_count(files_.size());
}

void RetainedFileTable::load_index() {
  std::vector<std::pair<uint64_t, InodeId>> records;
  store_.scan(keys::get_tag_begin(keys::kRetainedFileTag),
              keys::get_tag_end(keys::kRetainedFileTag),
              [&](std::string_view key, std::string_view) {
                keys::KeyParser parser(key);
                const auto key_time_ns = parser.read_integer<uint64_t>();
                records.emplace_back(key_time_ns, parser.read_integer<InodeId>());
                return true;
              });
  for (const auto& [key_time_ns, inode_id] : records) {
    proto::InodeRecord buffer;
    if (const auto* inode = inodes_.find_inode(inode_id, buffer)) index_file(*inode, key_time_ns);
  }
}

std::optional<InodeId> RetainedFileTable::find_inode_id(FileHandle handle) const {
  const auto found = files_.find(handle);
  if (found == files_.end()) return std::nullopt;
  return found->second.inode_id;
}

std::vector<InodeId> RetainedFileTable::list_claimed_generations(InodeId inode_id) const {
  std::vector<InodeId> inode_ids;
  for (auto file = files_.lower_bound({inode_id, 0});
       file != files_.end() && file->first.inode_id == inode_id; ++file) {
    if (file->second.inode_id != inode_id && claim_counts_.contains(file->first)) {
      inode_ids.push_back(file->second.inode_id);
    }
  }
  return inode_ids;
}

std::vector<InodeId> RetainedFileTable::list_files_before(int64_t time_ns, size_t limit) const {
  std::vector<InodeId> inode_ids;
  store_.scan(keys::get_tag_begin(keys::kRetainedFileTag),
              keys::FixedKey(keys::kRetainedFileTag, to_key_time(time_ns)),
              [&](std::string_view key, std::string_view) {
                inode_ids.push_back(decode_key_integer<InodeId>(key, key.size() - sizeof(InodeId)));
                return inode_ids.size() < limit;
              });
  return inode_ids;
}

std::vector<InodeId> RetainedFileTable::list_unclaimed_files(uint64_t end_ordinal,
                                                             size_t limit) const {
  std::vector<InodeId> inode_ids;
  for (const auto& [ordinal, inode_id] : unclaimed_inode_ids_) {
    if (ordinal >= end_ordinal || inode_ids.size() == limit) break;
    proto::InodeRecord buffer;
    const proto::InodeRecord* inode = inodes_.find_inode(inode_id, buffer);
    if (inode == nullptr || !inode->has_file_locks()) inode_ids.push_back(inode_id);
  }
  return inode_ids;
}

bool RetainedFileTable::is_unclaimed(const proto::InodeRecord& inode) const {
  const FileHandle handle = get_reader_handle(inode);
  return files_.contains(handle) && !claim_counts_.contains(handle);
}

void RetainedFileTable::add_file(const proto::InodeRecord& inode, int64_t time_ns) {
  const uint64_t key_time_ns = to_key_time(time_ns);
  store_.put(keys::FixedKey(keys::kRetainedFileTag, key_time_ns, inode.attributes().inode_id()),
             {});
  index_file(inode, key_time_ns);
  statistics_.set_retained_file_count(files_.size());
}

void RetainedFileTable::index_file(const proto::InodeRecord& inode, uint64_t key_time_ns) {
  const FileHandle handle = get_reader_handle(inode);
  const File& file = files_[handle] = {inode.attributes().inode_id(), key_time_ns, next_ordinal_++};
  if (!claim_counts_.contains(handle)) unclaimed_inode_ids_[file.ordinal] = file.inode_id;
}

void RetainedFileTable::erase_file(const proto::InodeRecord& inode) {
  const FileHandle handle = get_reader_handle(inode);
  const File file = files_.at(handle);
  store_.erase(keys::FixedKey(keys::kRetainedFileTag, file.key_time_ns, file.inode_id));
  unclaimed_inode_ids_.erase(file.ordinal);
  files_.erase(handle);
  statistics_.set_retained_file_count(files_.size());
}

void RetainedFileTable::add_claim(FileHandle handle) {
  ++claim_counts_[handle];
  if (const auto file = files_.find(handle); file != files_.end()) {
    unclaimed_inode_ids_.erase(file->second.ordinal);
  }
}

void RetainedFileTable::remove_claim(FileHandle handle) {
  if (--claim_counts_.at(handle) > 0) return;
  claim_counts_.erase(handle);
  if (const auto file = files_.find(handle); file != files_.end()) {
    unclaimed_inode_ids_[file->second.ordinal] = file->second.inode_id;
  }
}

}  // namespace quorumfs
