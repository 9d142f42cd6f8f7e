#include "metadata/state/inode_table.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "protocol/unlinked_file.h"

namespace quorumfs {
namespace {

constexpr size_t kCachedInodeCount = 8192;

proto::InodeRecord make_initial_root() {
  proto::InodeRecord root;
  proto::InodeAttributes& attributes = *root.mutable_attributes();
  attributes.set_inode_id(kRootInodeId);
  attributes.set_parent_id(kRootInodeId);
  attributes.set_generation(1);
  attributes.set_version(1);
  attributes.set_mode(S_IFDIR | S_ISVTX | 0777);
  attributes.set_link_count(2);
  return root;
}

}  // namespace

proto::InodeAttributes export_attributes(const proto::InodeRecord& inode) {
  proto::InodeAttributes attributes = inode.attributes();
  attributes.set_allocated_bytes(std::min(attributes.allocated_bytes(), attributes.size()));
  return attributes;
}

Result<void> check_readable(const proto::InodeRecord* inode, InodeId inode_id,
                            uint64_t generation) {
  if (inode == nullptr) {
    return make_error(ErrorCode::kFileGone, "inode_id={} was deleted", inode_id);
  }
  if (generation != 0 && generation != inode->attributes().generation()) {
    return make_error(ErrorCode::kFileGone, "inode_id={}: expected generation {}, actual {}",
                      inode_id, generation, inode->attributes().generation());
  }
  return {};
}

Result<void> check_writable(const proto::InodeRecord* inode, InodeId inode_id, uint64_t generation,
                            uint64_t client_id) {
  QFS_RETURN_IF_ERROR(check_readable(inode, inode_id, generation));
  if (is_gone_for_client(inode->attributes(), client_id)) {
    return make_error(ErrorCode::kFileGone, "inode_id={} was deleted or replaced", inode_id);
  }
  return {};
}

Result<void> check_regular_file(const proto::InodeRecord& inode) {
  if (S_ISREG(inode.attributes().mode())) return {};
  return make_error(is_directory(inode) ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
                    "inode_id={} with mode={:o} is not a regular file",
                    inode.attributes().inode_id(), inode.attributes().mode());
}

Result<void> check_directory(const proto::InodeRecord* inode, InodeId inode_id) {
  if (inode == nullptr) {
    return make_error(ErrorCode::kNotFound, "directory_id={} was removed", inode_id);
  }
  if (!is_directory(*inode)) {
    return make_error(ErrorCode::kNotDirectory, "inode_id={} is not a directory", inode_id);
  }
  return {};
}

Failure make_entry_error(ErrorCode code, InodeId directory_id, const std::string& name,
                         std::string_view problem) {
  return make_error(code, "\"{}\" in directory_id={} {}", absl::CHexEscape(name), directory_id,
                    problem);
}

Failure make_no_attribute_error(InodeId inode_id, const std::string& name) {
  return make_error(ErrorCode::kNoAttribute, "inode_id={} has no attribute \"{}\"", inode_id,
                    absl::CHexEscape(name));
}

std::vector<std::string> list_extended_attribute_names(const GroupStore& store,
                                                       const proto::InodeRecord& inode) {
  std::vector<std::string> names;
  if (inode.extended_attribute_count() == 0) return names;
  const std::string prefix = keys::make_extended_attribute_key(inode.attributes().inode_id());
  store.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, std::string_view) {
    names.emplace_back(keys::get_key_name(key));
    return true;
  });
  return names;
}

std::string InodeTable::InodeCodec::encode(const proto::InodeRecord& inode) {
  return inode.SerializeAsString();
}

void InodeTable::InodeCodec::decode(std::string_view bytes, proto::InodeRecord& inode) {
  QFS_CHECK(inode.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
}

InodeTable::InodeTable(PartitionId partition_id, GroupStore& store, proto::PartitionHeader& header)
    : partition_id_(partition_id),
      header_(header),
      inodes_(store, keys::kInodeTag, kCachedInodeCount) {}

bool InodeTable::is_local_root(InodeId inode_id) const {
  return inode_id == kRootInodeId && partition_id_ == get_inode_partition(kRootInodeId);
}

const proto::InodeRecord* InodeTable::find_inode(InodeId inode_id,
                                                 proto::InodeRecord& buffer) const {
  const proto::InodeRecord* inode = inodes_.find(inode_id, buffer);
  if (inode != nullptr || !is_local_root(inode_id)) return inode;
  buffer = make_initial_root();
  return &buffer;
}

proto::InodeRecord* InodeTable::find_inode_for_update(InodeId inode_id) {
  proto::InodeRecord* inode = inodes_.find_for_update(inode_id);
  if (inode != nullptr || !is_local_root(inode_id)) return inode;
  return &inodes_.insert(inode_id, make_initial_root());
}

bool InodeTable::is_known_gone(FileHandle handle) const {
  proto::InodeRecord buffer;
  const proto::InodeRecord* inode = find_inode(handle.inode_id, buffer);
  if (inode == nullptr) {
    return get_inode_partition(handle.inode_id) == partition_id_ &&
           handle.inode_id < make_inode_id(partition_id_, header_.next_inode_counter());
  }
  return inode->attributes().generation() > handle.generation ||
         (inode->attributes().link_count() == 0 && inode->attributes().owner_client_id() == 0);
}

void InodeTable::scan_inodes(InodeId start_id, TimeSlice& time_slice,
                             const std::function<bool(const proto::InodeRecord&)>& visitor) const {
  if (start_id <= kRootInodeId && is_local_root(kRootInodeId)) {
    proto::InodeRecord buffer;
    if (!visitor(*find_inode(kRootInodeId, buffer))) return;
    start_id = kRootInodeId + 1;
  }
  inodes_.scan(start_id, time_slice,
               [&](InodeId, const proto::InodeRecord& inode) { return visitor(inode); });
}

proto::InodeRecord& InodeTable::create_inode(const proto::InodeAttributes& attributes,
                                             InodeId inode_id) {
  if (inode_id == 0) {
    inode_id = make_inode_id(partition_id_, header_.next_inode_counter());
    header_.set_next_inode_counter(header_.next_inode_counter() + 1);
  }
  proto::InodeRecord inode;
  *inode.mutable_attributes() = attributes;
  inode.mutable_attributes()->set_inode_id(inode_id);
  add_to_inode_count(inode, 1);
  return inodes_.insert(inode_id, std::move(inode));
}

void InodeTable::erase_inode(const proto::InodeRecord& inode) {
  add_to_inode_count(inode, -1);
  inodes_.erase(inode.attributes().inode_id());
}

void InodeTable::add_to_inode_count(const proto::InodeRecord& inode, int difference) {
  proto::PartitionStatistics& statistics = *header_.mutable_statistics();
  if (is_directory(inode)) {
    statistics.set_directory_count(statistics.directory_count() + difference);
  } else {
    statistics.set_file_count(statistics.file_count() + difference);
  }
}

}  // namespace quorumfs
