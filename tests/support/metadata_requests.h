// Builders of metadata requests. The mutations have no session header.
#pragma once

#include <sys/stat.h>

#include <string>

#include "common/ids.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

inline constexpr SegmentId kTestSegmentId = make_segment_id(0, 1, 1);

// Returns an extent that covers a whole stripe.
inline proto::Extent make_extent(uint32_t length, uint64_t fragment_offset = 0,
                                 SegmentId segment_id = kTestSegmentId, uint64_t file_offset = 0) {
  proto::Extent extent;
  extent.set_file_offset(file_offset);
  extent.set_length(length);
  extent.set_stripe_length(length);
  extent.set_segment_id(segment_id);
  extent.set_fragment_offset(fragment_offset);
  return extent;
}

inline proto::MutationRequest make_write(const proto::InodeAttributes& file, uint64_t offset,
                                         const proto::Extent& extent) {
  proto::MutationRequest request;
  proto::CommitWrite& commit = *request.mutable_commit_write();
  commit.set_inode_id(file.inode_id());
  commit.set_generation(file.generation());
  commit.set_offset(offset);
  *commit.add_extents() = extent;
  return request;
}

inline proto::MutationRequest make_append(const proto::InodeAttributes& file,
                                          const proto::Extent& extent) {
  proto::MutationRequest request = make_write(file, 0, extent);
  request.mutable_commit_write()->set_is_append(true);
  return request;
}

inline proto::MutationRequest make_create(
    InodeId directory_id, const std::string& name, uint32_t mode = S_IFREG | 0644,
    proto::ExistingFileAction action = proto::EXISTING_FILE_FAIL) {
  proto::MutationRequest request;
  proto::CreateInode& create = *request.mutable_create_inode();
  create.set_directory_id(directory_id);
  create.set_name(name);
  create.set_mode(mode);
  create.set_existing_file_action(action);
  return request;
}

inline proto::MutationRequest make_mkdir(InodeId directory_id, const std::string& name) {
  return make_create(directory_id, name, S_IFDIR | 0755);
}

inline proto::MutationRequest make_remove(InodeId directory_id, const std::string& name,
                                          bool is_directory = false) {
  proto::MutationRequest request;
  request.mutable_remove_entry()->set_directory_id(directory_id);
  request.mutable_remove_entry()->set_name(name);
  request.mutable_remove_entry()->set_is_directory(is_directory);
  return request;
}

inline proto::MutationRequest make_rename(InodeId source_id, const std::string& source_name,
                                          InodeId target_id, const std::string& target_name,
                                          bool must_not_replace = false) {
  proto::MutationRequest request;
  proto::RenameEntry& rename = *request.mutable_rename_entry();
  rename.set_source_directory_id(source_id);
  rename.set_source_name(source_name);
  rename.set_target_directory_id(target_id);
  rename.set_target_name(target_name);
  rename.set_must_not_replace(must_not_replace);
  return request;
}

inline proto::MutationRequest make_link(InodeId directory_id, const std::string& name,
                                        InodeId inode_id) {
  proto::MutationRequest request;
  request.mutable_link_inode()->set_directory_id(directory_id);
  request.mutable_link_inode()->set_name(name);
  request.mutable_link_inode()->set_inode_id(inode_id);
  return request;
}

inline proto::MutationRequest make_truncate(InodeId inode_id, uint64_t size) {
  proto::MutationRequest request;
  request.mutable_set_attributes()->set_inode_id(inode_id);
  request.mutable_set_attributes()->set_size(size);
  return request;
}

inline proto::MutationRequest make_chmod(InodeId inode_id, uint32_t mode) {
  proto::MutationRequest request;
  request.mutable_set_attributes()->set_inode_id(inode_id);
  request.mutable_set_attributes()->set_mode(mode);
  return request;
}

inline proto::MutationRequest make_lock(InodeId inode_id, proto::LockType type, uint64_t begin = 0,
                                        uint64_t end = UINT64_MAX, uint64_t owner = 1) {
  proto::MutationRequest request;
  request.mutable_set_file_lock()->set_inode_id(inode_id);
  proto::FileLock& lock = *request.mutable_set_file_lock()->mutable_lock();
  lock.set_type(type);
  lock.set_begin(begin);
  lock.set_end(end);
  lock.set_owner(owner);
  return request;
}

inline proto::MutationRequest make_abort() {
  proto::MutationRequest request;
  request.mutable_abort_mutation();
  return request;
}

inline proto::MutationRequest add_session(proto::MutationRequest request, uint64_t client_id,
                                          uint64_t sequence, uint64_t lowest_unresolved_sequence,
                                          Epoch epoch = 1) {
  proto::SessionHeader& session = *request.mutable_session();
  session.set_client_id(client_id);
  session.set_sequence(sequence);
  session.set_lowest_unresolved_sequence(lowest_unresolved_sequence);
  session.set_epoch(epoch);
  return request;
}

inline proto::LookupRequest make_lookup(InodeId directory_id, const std::string& name,
                                        uint64_t lease_client_id = 0) {
  proto::LookupRequest request;
  request.set_directory_id(directory_id);
  request.set_name(name);
  if (lease_client_id != 0) request.mutable_read_leases()->set_client_id(lease_client_id);
  return request;
}

inline proto::ReadExtentsRequest make_extent_query(const proto::InodeAttributes& file,
                                                   uint64_t offset = 0,
                                                   uint64_t length = UINT64_MAX) {
  proto::ReadExtentsRequest request;
  proto::ExtentQuery& query = *request.add_queries();
  query.set_inode_id(file.inode_id());
  query.set_generation(file.generation());
  query.set_offset(offset);
  query.set_length(length);
  return request;
}

}  // namespace quorumfs
