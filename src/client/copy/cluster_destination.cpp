#include "client/copy/cluster_destination.h"

#include "client/immutable/writer_registry.h"
#include "client/path_resolution.h"
#include "cluster/namespace_repair_state.h"
#include "common/log.h"
#include "common/posix_acl.h"
#include "protocol/claim_timing.h"
#include "protocol/writer_timing.h"

namespace quorumfs {
namespace {

constexpr Duration kRepairWaitTimeout = 10min;
constexpr Duration kRepairPollInterval = 1s;
constexpr Duration kFreezeRetryInterval = 200ms;

InodeTemplate make_inode_template(const CopiedMetadata& metadata, InodeTemplate default_inode) {
  const FileAttributes& attributes = metadata.attributes;
  default_inode.mode &= attributes.mode;
  if (!metadata.is_preserved) return default_inode;
  // Until its ACL is copied, a copy may have inherited another, or lack an entry that denies
  // access.
  return {.mode = attributes.mode & (S_IFMT | S_ISVTX | S_IRWXU),
          .uid = attributes.uid,
          .gid = attributes.gid,
          .device_number = attributes.device_number};
}

// An empty result removes the ACL that the copy may have inherited.
std::optional<std::string> find_copied_acl(Client& client, const CopiedMetadata& metadata,
                                           const char* name) {
  const auto found = metadata.extended_attributes.find(name);
  if (found != metadata.extended_attributes.end()) return found->second;
  if (metadata.attributes.is_symlink() || !client.get_cluster_view().check_feature(kAclFeature))
    return std::nullopt;
  return "";
}

}  // namespace

Task<Result<void>> ClusterDestination::authorize_change() const {
  if (!options_.authorize_change) co_return {};
  co_return co_await options_.authorize_change();
}

Task<Result<InodeId>> ClusterDestination::replace_entry(const DestinationEntry& entry,
                                                        EntryCreator create,
                                                        InodeInitializer initialize) {
  std::string name = entry.name;
  QFS_CO_RETURN_IF_ERROR(co_await authorize_change());
  Result<FileAttributes> inode = co_await create(name);
  if (has_error(inode, ErrorCode::kAlreadyExists) && options_.replaces_in_place) {
    QFS_CO_RETURN_IF_ERROR(co_await authorize_change());
    QFS_CO_RETURN_IF_ERROR(
        add_path_to_error(entry.path, co_await client_.remove_file(entry.directory_id, name)));
    QFS_CO_RETURN_IF_ERROR(co_await authorize_change());
    inode = co_await create(name);
  } else if (has_error(inode, ErrorCode::kAlreadyExists) && !options_.creates_exclusively) {
    QFS_CO_RETURN_IF_ERROR(add_path_to_error(entry.path, check_temporary_entries_allowed(client_)));
    name = fmt::format(".quorumfs-put-{:016x}", client_.get_runtime().get_random());
    inode = co_await create(name);
  }
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(entry.path, inode));
  Result<void> result;
  if (options_.register_inode)
    result = co_await options_.register_inode(entry, inode->handle.inode_id);
  if (result && initialize) result = co_await initialize(inode->handle);
  if (result && name != entry.name) {
    result = co_await rename_temporary_entry(client_, name, entry, RenameMode::kReplace);
    if (has_error(result, ErrorCode::kOutcomeUnknown)) {
      // The lookup waits until the rename is settled.
      const auto current = co_await client_.look_up_entry(entry.directory_id, entry.name);
      if (current && current->handle.inode_id == inode->handle.inode_id) result = {};
      if (!current) result.error().message += "; the complete copy may have replaced the old file";
    }
  }
  // After kFileGone the inode is deleted, or another client has recreated it.
  if (!result && result.error().code != ErrorCode::kFileGone) {
    Result<void> removal = co_await authorize_change();
    if (removal)
      removal = co_await client_.remove_file(entry.directory_id, name, inode->handle.inode_id);
    if (!removal && removal.error().code != ErrorCode::kNotFound) {
      result.error().message += fmt::format("; the partial file {} could not be removed", name);
    }
  }
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(entry.path, result));
  co_return inode->handle.inode_id;
}

Result<void> check_temporary_entries_allowed(Client& client) {
  return check_no_repair_pending(client.get_cluster_view().get_map()->namespace_repair());
}

Task<Result<void>> rename_temporary_entry(Client& client, std::string temporary_name,
                                          DestinationEntry entry, RenameMode mode) {
  Runtime& runtime = client.get_runtime();
  const Deadline deadline = runtime.get_time() + kRepairWaitTimeout;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const Result<void> result = co_await client.rename_entry(entry.directory_id, temporary_name,
                                                             entry.directory_id, entry.name, mode);
    if (!has_error(result, ErrorCode::kBusy) || runtime.get_time() >= deadline) co_return result;
    if (is_first_attempt) {
      QFS_LOG_ERROR("Waiting to rename the copy to {}: {}", entry.path, result.error().message);
    }
    co_await runtime.sleep_for(kRepairPollInterval);
  }
}

Task<Result<void>> ClusterDestination::write_chunk(FileHandle handle, uint64_t offset,
                                                   Buffer chunk) {
  const auto write_bytes = [&](uint64_t part_offset, Buffer bytes) -> Task<Result<WriteResult>> {
    QFS_CO_RETURN_IF_ERROR(co_await authorize_change());
    co_return co_await client_.write_file(handle, part_offset, std::move(bytes));
  };
  co_return co_await writer_.write_chunk(write_bytes, offset, std::move(chunk));
}

Task<Result<void>> ClusterDestination::apply_metadata(FileHandle handle,
                                                      const CopiedMetadata& metadata,
                                                      Duration freeze_timeout) {
  if (!metadata.is_preserved) co_return {};
  if (options_.removes_other_attributes) {
    QFS_CO_ASSIGN_OR_RETURN(const auto names, co_await client_.list_extended_attributes(handle));
    // The old and the new values together could exceed the inode's limit.
    for (const std::string& name : names) {
      // Without its ACL, the mask would apply to the owning group.
      if (is_acl_name(name)) continue;
      QFS_CO_RETURN_IF_ERROR(co_await authorize_change());
      QFS_CO_RETURN_IF_ERROR(co_await client_.set_extended_attribute(handle, name, std::nullopt));
    }
  }
  for (const auto& [name, value] : metadata.extended_attributes) {
    if (is_acl_name(name)) continue;
    QFS_CO_RETURN_IF_ERROR(co_await authorize_change());
    QFS_CO_RETURN_IF_ERROR(co_await client_.set_extended_attribute(handle, name, value));
  }
  const FileAttributes& attributes = metadata.attributes;
  AttributeChanges changes{.mode = attributes.mode,
                           .uid = attributes.uid,
                           .gid = attributes.gid,
                           .atime_ns = attributes.atime_ns,
                           .mtime_ns = attributes.mtime_ns,
                           .access_acl = find_copied_acl(client_, metadata, kAccessAclName),
                           .default_acl = find_copied_acl(client_, metadata, kDefaultAclName)};
  if (options_.preserves_flags && (attributes.is_directory() || attributes.is_regular_file())) {
    changes.is_buffered = attributes.is_buffered;
    if (client_.get_cluster_view().check_feature(kWriteOnceFeature)) {
      changes.is_write_once = attributes.is_write_once;
      changes.allows_unlinked_writes = attributes.allows_unlinked_writes;
    }
  }
  QFS_CO_RETURN_IF_ERROR(co_await authorize_change());
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes copy,
                          co_await client_.set_attributes(handle, changes));
  if (!options_.preserves_flags || !attributes.is_frozen || !copy.needs_writer_registration())
    co_return {};
  Runtime& runtime = client_.get_runtime();
  WriterRegistry& writers = client_.get_writer_registry();
  const Deadline deadline = runtime.get_time() + freeze_timeout;
  while (true) {
    QFS_CO_RETURN_IF_ERROR(co_await authorize_change());
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes file, co_await writers.freeze_idle_file(handle));
    if (!file.needs_writer_registration() || runtime.get_time() >= deadline) co_return {};
    // A write has registered this client if another one has set the attribute during the copy.
    writers.add_writer(handle, Registration::kPossible);
    writers.remove_writer(handle);
    co_await runtime.sleep_for(kFreezeRetryInterval);
  }
}

Task<Result<InodeId>> ClusterDestination::store_file(DestinationEntry entry,
                                                     CopiedMetadata metadata,
                                                     ContentsWriter write_contents) {
  if (options_.keeps_equal_files) {
    const auto file = co_await client_.look_up_entry(entry.directory_id, entry.name);
    if (file && file->is_regular_file() && file->size == metadata.attributes.size &&
        file->mtime_ns == metadata.attributes.mtime_ns) {
      co_return file->handle.inode_id;
    }
  }
  InodeTemplate inode = make_inode_template(metadata, options_.default_inode);
  inode.registers_writer = true;
  std::optional<FileHandle> write_once_file;
  const auto create = [&](const std::string& name) -> Task<Result<FileAttributes>> {
    Result<FileAttributes> file =
        co_await client_.create_file(entry.directory_id, name, CreateMode::kExclusive, inode);
    if (file && file->needs_writer_registration()) write_once_file = file->handle;
    co_return file;
  };
  const auto initialize = [&](FileHandle handle) -> Task<Result<void>> {
    FileClaim writer_claim;
    if (!write_once_file)
      writer_claim = client_.claim_file({handle.inode_id, kWriterClaimGeneration});
    uint64_t written_end = 0;
    const auto store_chunk = [&](uint64_t offset, Buffer chunk) {
      written_end = std::max(written_end, offset + chunk.size());
      return write_chunk(handle, offset, std::move(chunk));
    };
    QFS_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await write_contents(store_chunk));
    if (size > written_end) {
      QFS_CO_RETURN_IF_ERROR(co_await authorize_change());
      QFS_CO_RETURN_IF_ERROR(co_await client_.set_attributes(handle, {.size = size}));
    }
    if (options_.check_written_file)
      QFS_CO_RETURN_IF_ERROR(co_await options_.check_written_file(handle.inode_id));
    // The claim prevents a freeze until its release is reported.
    const Duration freeze_timeout = writer_claim ? kUnclaimedFileRetention : 0s;
    writer_claim.reset();
    co_return co_await apply_metadata(handle, metadata, freeze_timeout);
  };
  Result<InodeId> result = co_await replace_entry(entry, create, initialize);
  if (write_once_file) {
    WriterRegistry& writers = client_.get_writer_registry();
    if (!result) writers.record_failed_write(*write_once_file);
    writers.remove_writer(*write_once_file);
    co_await writers.wait_for_release(*write_once_file);
  }
  co_return result;
}

Task<Result<InodeId>> ClusterDestination::store_special_file(DestinationEntry entry,
                                                             CopiedMetadata metadata) {
  const InodeTemplate inode = make_inode_template(metadata, options_.default_inode);
  const auto create = [&](const std::string& name) {
    if (!metadata.attributes.is_symlink())
      return client_.create_special_file(entry.directory_id, name, inode);
    return client_.create_symlink(entry.directory_id, name, metadata.attributes.symlink_target,
                                  inode);
  };
  const auto initialize = [&](FileHandle handle) { return apply_metadata(handle, metadata); };
  co_return co_await replace_entry(entry, create, initialize);
}

Task<Result<void>> ClusterDestination::store_hard_link(DestinationEntry entry,
                                                       std::string target_path, InodeId target_id) {
  if (options_.keeps_equal_files) {
    const auto file = co_await client_.look_up_entry(entry.directory_id, entry.name);
    if (file && file->handle.inode_id == target_id) co_return {};
  }
  const auto create = [&](const std::string& name) {
    return client_.create_hard_link(target_id, entry.directory_id, name);
  };
  QFS_CO_RETURN_IF_ERROR(co_await replace_entry(entry, create, nullptr));
  co_return {};
}

Task<Result<InodeId>> ClusterDestination::create_directory(DestinationEntry entry,
                                                           CopiedMetadata metadata) {
  QFS_CO_RETURN_IF_ERROR(co_await authorize_change());
  Result<FileAttributes> directory = co_await client_.create_directory(
      entry.directory_id, entry.name, make_inode_template(metadata, options_.default_inode));
  if (has_error(directory, ErrorCode::kAlreadyExists) && !options_.creates_exclusively) {
    directory = co_await client_.look_up_entry(entry.directory_id, entry.name);
  }
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(entry.path, directory));
  if (!directory->is_directory()) {
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", entry.path);
  }
  if (options_.register_inode)
    QFS_CO_RETURN_IF_ERROR(co_await options_.register_inode(entry, directory->handle.inode_id));
  co_return directory->handle.inode_id;
}

Task<Result<void>> ClusterDestination::finish_directory(std::string path, InodeId directory_id,
                                                        CopiedMetadata metadata) {
  co_return add_path_to_error(path, co_await apply_metadata({directory_id, 0}, metadata));
}

}  // namespace quorumfs
