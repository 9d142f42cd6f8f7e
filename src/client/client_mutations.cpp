// Client's operations that change the namespace or an inode's attributes.
#include <absl/cleanup/cleanup.h>

#include "client/attribute_conversion.h"
#include "client/client_components.h"
#include "client/entry_requests.h"
#include "common/posix_acl.h"

namespace quorumfs {
namespace {

constexpr uint32_t kPermissionMask = 07777;

// Returns the directories whose entries `request` can change.
std::vector<InodeId> list_parent_directories(const proto::MutationRequest& request) {
  switch (request.operation_case()) {
    case proto::MutationRequest::kCreateInode:
      return {request.create_inode().directory_id()};
    case proto::MutationRequest::kRemoveEntry:
      return {request.remove_entry().directory_id()};
    case proto::MutationRequest::kLinkInode:
      return {request.link_inode().directory_id()};
    case proto::MutationRequest::kRenameEntry:
      return {request.rename_entry().source_directory_id(),
              request.rename_entry().target_directory_id()};
    default:
      return {};
  }
}

// A rename between two names of one inode changes nothing, and has the response of one that does.
bool may_be_rename_to_same_inode(const proto::MutationRequest& request,
                                 const proto::MutationResponse& response) {
  const proto::RenameEntry& rename = request.rename_entry();
  return request.has_rename_entry() &&
         (response.attributes().link_count() > 1 ||
          (rename.source_directory_id() == rename.target_directory_id() &&
           rename.source_name() == rename.target_name()));
}

void update_parent_directories(MetadataCache& cache, const proto::MutationRequest& request,
                               const proto::MutationResponse& response) {
  if (request.has_create_inode() && (!response.is_created() || request.create_inode().is_unnamed()))
    return;
  for (const InodeId directory_id : list_parent_directories(request)) {
    // A subdirectory also changes the link count.
    if (S_ISDIR(response.attributes().mode()) || may_be_rename_to_same_inode(request, response)) {
      cache.erase_directory_attributes(directory_id);
    } else {
      cache.set_modification_time(directory_id, response.attributes().ctime_ns());
    }
  }
}

void record_ended_generations(GoneFileTable& gone_files, const proto::MutationResponse& response) {
  for (const proto::InodeAttributes* inode :
       {&response.attributes(), &response.replaced_attributes()}) {
    if (S_ISREG(inode->mode()) && inode->link_count() == 0 && inode->owner_client_id() == 0) {
      gone_files.record_file_gone({inode->inode_id(), inode->generation()});
    }
  }
}

proto::MutationRequest make_create_request(InodeId directory_id, std::string name,
                                           uint32_t file_type, const InodeTemplate& inode) {
  proto::MutationRequest request;
  proto::CreateInode& create = *request.mutable_create_inode();
  create.set_directory_id(directory_id);
  create.set_name(std::move(name));
  create.set_mode(file_type | (inode.mode & kPermissionMask & ~inode.umask));
  create.set_umasked_permissions(inode.mode & inode.umask);
  create.set_uid(inode.uid);
  create.set_gid(inode.gid);
  create.set_device(inode.device_number);
  create.set_clears_set_id_bits(inode.clears_set_id_bits);
  return request;
}

proto::ExistingFileAction get_existing_file_action(CreateMode mode) {
  switch (mode) {
    case CreateMode::kOpenExisting:
      return proto::EXISTING_FILE_OPEN;
    case CreateMode::kTruncate:
      return proto::EXISTING_FILE_TRUNCATE;
    case CreateMode::kRecreate:
      return proto::EXISTING_FILE_RECREATE;
    case CreateMode::kExclusive:
    case CreateMode::kUnnamed:
      break;
  }
  return proto::EXISTING_FILE_FAIL;
}

template <typename Response>
Task<Result<void>> discard_response(Task<Result<Response>> mutation) {
  QFS_CO_RETURN_IF_ERROR(co_await mutation);
  co_return Result<void>{};
}

}  // namespace

Task<Result<proto::MutationResponse>> Client::Components::apply_mutation(
    proto::MutationRequest request) {
  const Deadline deadline = get_operation_deadline();
  ChangeGuard guard;
  if (const LockManager::ChangeCheck& check = lock_manager.get_change_check()) {
    QFS_CO_ASSIGN_OR_RETURN(guard,
                            co_await check(get_mutation_partition(request), deadline, deadline));
  }
  const InodeId changed_id = request.set_attributes().inode_id();
  bool may_be_directory = true;
  if (changed_id != 0) cache.start_attribute_change(changed_id);
  const absl::Cleanup end_change = [&] {
    if (changed_id != 0) cache.end_attribute_change(changed_id, may_be_directory);
  };
  Result<proto::MutationResponse> response =
      co_await lock_manager.send_mutation(request, deadline, {});
  may_be_directory = !response || S_ISDIR(response->attributes().mode());
  if (response) {
    update_parent_directories(cache, request, *response);
    record_ended_generations(writer.get_gone_files(), *response);
    published_trees.erase_attributes(response->attributes().inode_id());
    published_trees.erase_attributes(response->replaced_attributes().inode_id());
  }
  co_return response;
}

Task<Result<FileAttributes>> Client::Components::mutate_inode(proto::MutationRequest request) {
  QFS_CO_ASSIGN_OR_RETURN(const proto::MutationResponse response,
                          co_await apply_mutation(std::move(request)));
  co_return to_file_attributes(response.attributes());
}

Task<Result<FileAttributes>> Client::create_file(InodeId directory_id, std::string name,
                                                 CreateMode mode, InodeTemplate inode) {
  prepare_for_writes();
  proto::MutationRequest request =
      make_create_request(directory_id, std::move(name), S_IFREG, inode);
  request.mutable_create_inode()->set_existing_file_action(get_existing_file_action(mode));
  request.mutable_create_inode()->set_registers_writer(inode.registers_writer);
  request.mutable_create_inode()->set_is_unnamed(mode == CreateMode::kUnnamed);
  QFS_CO_ASSIGN_OR_RETURN(const proto::MutationResponse response,
                          co_await components_->apply_mutation(std::move(request)));
  FileAttributes file = to_file_attributes(response.attributes());
  if (inode.registers_writer && file.needs_writer_registration()) {
    // A later release would freeze the file after the first write of this open.
    if (!co_await components_->writer_registry.wait_for_release(file.handle)) {
      co_return make_error(ErrorCode::kOutcomeUnknown,
                           "the last close of inode_id={} is unfinished", file.handle.inode_id);
    }
    components_->writer_registry.add_writer(
        file.handle, response.is_created() ? Registration::kConfirmed : Registration::kPossible);
  }
  co_return file;
}

Task<Result<FileAttributes>> Client::create_directory(InodeId directory_id, std::string name,
                                                      InodeTemplate inode) {
  return components_->mutate_inode(
      make_create_request(directory_id, std::move(name), S_IFDIR, inode));
}

Task<Result<FileAttributes>> Client::create_symlink(InodeId directory_id, std::string name,
                                                    std::string target, InodeTemplate inode) {
  inode.mode = 0777;
  proto::MutationRequest request =
      make_create_request(directory_id, std::move(name), S_IFLNK, inode);
  request.mutable_create_inode()->set_symlink_target(std::move(target));
  return components_->mutate_inode(std::move(request));
}

Task<Result<FileAttributes>> Client::create_special_file(InodeId directory_id, std::string name,
                                                         InodeTemplate inode) {
  return components_->mutate_inode(
      make_create_request(directory_id, std::move(name), inode.mode & S_IFMT, inode));
}

Task<Result<FileAttributes>> Client::create_hard_link(InodeId inode_id, InodeId directory_id,
                                                      std::string name) {
  proto::MutationRequest request;
  request.mutable_link_inode()->set_inode_id(inode_id);
  request.mutable_link_inode()->set_directory_id(directory_id);
  request.mutable_link_inode()->set_name(std::move(name));
  return components_->mutate_inode(std::move(request));
}

Task<Result<void>> Client::remove_file(InodeId directory_id, std::string name,
                                       InodeId expected_inode_id, InodeId kept_inode_id) {
  proto::MutationRequest request = make_remove_request(directory_id, std::move(name), false);
  request.mutable_remove_entry()->set_expected_inode_id(expected_inode_id);
  request.mutable_remove_entry()->set_kept_inode_id(kept_inode_id);
  return discard_response(components_->apply_mutation(std::move(request)));
}

Task<Result<std::vector<uint32_t>>> Client::remove_files(InodeId directory_id,
                                                         std::vector<std::string> names) {
  QFS_CO_RETURN_IF_ERROR(get_cluster_view().check_feature(kBatchRemovalFeature));
  proto::MutationRequest request;
  request.mutable_remove_entries()->set_directory_id(directory_id);
  for (std::string& name : names) request.mutable_remove_entries()->add_names(std::move(name));
  QFS_CO_ASSIGN_OR_RETURN(const proto::MutationResponse response,
                          co_await components_->apply_mutation(std::move(request)));
  components_->cache.erase_directory_attributes(directory_id);
  co_return std::vector(response.skipped_indexes().begin(), response.skipped_indexes().end());
}

Task<Result<void>> Client::remove_directory(InodeId directory_id, std::string name) {
  return discard_response(
      components_->apply_mutation(make_remove_request(directory_id, std::move(name), true)));
}

Task<Result<void>> Client::rename_entry(InodeId old_directory_id, std::string old_name,
                                        InodeId new_directory_id, std::string new_name,
                                        RenameMode mode) {
  return discard_response(components_->apply_mutation(make_rename_request(
      old_directory_id, std::move(old_name), new_directory_id, std::move(new_name), mode)));
}

Task<Result<FileAttributes>> Client::set_attributes(FileHandle handle, AttributeChanges changes) {
  proto::MutationRequest request;
  proto::SetAttributes& change = *request.mutable_set_attributes();
  change.set_inode_id(handle.inode_id);
  change.set_generation(handle.generation);
  if (changes.mode) change.set_mode(*changes.mode & kPermissionMask);
  if (changes.uid) change.set_uid(*changes.uid);
  if (changes.gid) change.set_gid(*changes.gid);
  if (changes.size) change.set_size(*changes.size);
  if (changes.is_buffered) change.set_is_buffered(*changes.is_buffered);
  if (changes.is_write_once) change.set_is_write_once(*changes.is_write_once);
  if (changes.allows_unlinked_writes)
    change.set_allows_unlinked_writes(*changes.allows_unlinked_writes);
  if (changes.access_acl) change.set_access_acl(*changes.access_acl);
  if (changes.default_acl) change.set_default_acl(*changes.default_acl);
  change.set_clears_set_group_id_bit(changes.clears_set_group_id_bit);
  change.set_sets_immutable(changes.sets_immutable);
  change.set_sets_removing(changes.sets_removing);
  change.set_clears_set_id_bits(changes.clears_set_id_bits);
  if (changes.required_uid) change.set_required_uid(*changes.required_uid);
  if (changes.required_gid) change.set_required_gid(*changes.required_gid);
  change.set_sets_atime_to_now(changes.atime_ns == kCurrentTime);
  change.set_sets_mtime_to_now(changes.mtime_ns == kCurrentTime);
  if (changes.atime_ns && !change.sets_atime_to_now()) change.set_atime_ns(*changes.atime_ns);
  if (changes.mtime_ns && !change.sets_mtime_to_now()) change.set_mtime_ns(*changes.mtime_ns);
  return components_->mutate_inode(std::move(request));
}

Task<Result<FileAttributes>> Client::allocate_range(FileHandle handle, uint64_t offset,
                                                    uint64_t length, AllocationMode mode) {
  proto::MutationRequest request;
  proto::AllocateRange& allocate = *request.mutable_allocate_range();
  allocate.set_inode_id(handle.inode_id);
  allocate.set_generation(handle.generation);
  allocate.set_offset(offset);
  allocate.set_length(length);
  allocate.set_keeps_size(mode.keeps_size);
  allocate.set_clears_range(mode.clears_range);
  allocate.set_clears_set_id_bits(mode.clears_set_id_bits);
  allocate.set_clears_set_group_id_bit(mode.clears_set_group_id_bit);
  return components_->mutate_inode(std::move(request));
}

Task<Result<void>> Client::set_extended_attribute(FileHandle handle, std::string name,
                                                  std::optional<std::string> value,
                                                  ExtendedAttributeMode mode) {
  if (is_acl_name(name)) {
    AttributeChanges changes;
    (name == kAccessAclName ? changes.access_acl : changes.default_acl) = value.value_or("");
    return discard_response(set_attributes(handle, std::move(changes)));
  }
  proto::MutationRequest request;
  proto::SetExtendedAttribute& change = *request.mutable_set_extended_attribute();
  change.set_inode_id(handle.inode_id);
  change.set_generation(handle.generation);
  change.set_name(std::move(name));
  if (value) change.set_value(std::move(*value));
  change.set_must_create(mode == ExtendedAttributeMode::kCreate);
  change.set_must_replace(mode == ExtendedAttributeMode::kReplace);
  return discard_response(components_->apply_mutation(std::move(request)));
}

}  // namespace quorumfs
