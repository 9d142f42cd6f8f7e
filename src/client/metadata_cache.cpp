#include "client/metadata_cache.h"

#include "client/attribute_conversion.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxCacheBytes = 32 << 20;

}  // namespace

MetadataCache::MetadataCache(RpcClient& rpc_client, SessionSet& session_set,
                             const ClusterView& cluster_view, MetadataSession& session,
                             const ClientOptions& options)
    : runtime_(rpc_client.get_runtime()),
      session_(session),
      options_(options),
      leases_(rpc_client, session_set, cluster_view, session.get_client_id(),
              options.pins_directories, std::bind_front(&MetadataCache::invalidate_inodes, this)) {}

MetadataCache::CachedInode* MetadataCache::find_inode(PartitionId partition_id,
                                                      InodeId inode_id) const {
  const auto partition = partitions_.find(partition_id);
  if (partition == partitions_.end()) return nullptr;
  const auto inode = partition->second.inodes.find(inode_id);
  return inode == partition->second.inodes.end() ? nullptr : inode->second.get();
}

// A mutation with an unknown outcome must be settled before this client's next operation.
bool MetadataCache::is_leased(PartitionId partition_id, EventIndex start_index) const {
  return runtime_.get_time() < leases_.get_expiry_time(partition_id, start_index) &&
         session_.is_settled(partition_id);
}

const MetadataCache::CachedInode* MetadataCache::find_leased_inode(FileHandle handle,
                                                                   EventIndex start_index) const {
  const PartitionId partition_id = get_inode_partition(handle.inode_id);
  const CachedInode* inode = find_inode(partition_id, handle.inode_id);
  if (inode == nullptr || !inode->attributes || !is_leased(partition_id, start_index) ||
      runtime_.get_time() >= inode->attribute_expiry_time) {
    return nullptr;
  }
  return handle.generation == 0 || handle == inode->attributes->handle ? inode : nullptr;
}

std::optional<InodeId> MetadataCache::find_leased_entry(InodeId directory_id,
                                                        const std::string& name,
                                                        EventIndex start_index) const {
  const auto partition = partitions_.find(get_inode_partition(directory_id));
  if (partition == partitions_.end()) return std::nullopt;
  const auto& entries = partition->second.entries;
  const auto entry = entries.find(EntryKey(directory_id, name));
  if (entry == entries.end() || !is_leased(partition->first, start_index)) {
    return std::nullopt;
  }
  return entry->second;
}

Task<std::optional<InodeId>> MetadataCache::find_entry(InodeId directory_id,
                                                       const std::string& name,
                                                       EventIndex start_index) {
  const std::optional<InodeId> inode_id = find_leased_entry(directory_id, name, start_index);
  if (inode_id || !find_leased_entry(directory_id, name, kUnconfirmed)) co_return inode_id;
  co_await leases_.confirm_leases(start_index);
  co_return find_leased_entry(directory_id, name, start_index);
}

Task<std::optional<FileAttributes>> MetadataCache::find_attributes(FileHandle handle,
                                                                   EventIndex start_index) {
  const CachedInode* inode = find_leased_inode(handle, start_index);
  if (inode == nullptr && find_leased_inode(handle, kUnconfirmed) != nullptr) {
    co_await leases_.confirm_leases(start_index);
    inode = find_leased_inode(handle, start_index);
  }
  co_return inode != nullptr ? inode->attributes : std::nullopt;
}

void MetadataCache::pin_attributes(FileAttributes& attributes, EventIndex start_index,
                                   TimePoint max_expiry_time) {
  attributes.lease_expiry = {};
  if (!options_.pins_directories || !attributes.is_directory()) return;
  const CachedInode* inode = find_leased_inode(attributes.handle, start_index);
  if (inode == nullptr) return;
  // The argument may be from a response that is older than the lease.
  attributes = *inode->attributes;
  const InodeId inode_id = attributes.handle.inode_id;
  const TimePoint expiry_time = leases_.get_expiry_time(get_inode_partition(inode_id), start_index);
  attributes.lease_expiry = leases_.pin_directory(
      inode_id, std::min({expiry_time, inode->attribute_expiry_time, max_expiry_time}));
}

void MetadataCache::pin_entry(InodeId directory_id, const std::string& name,
                              FileAttributes& attributes, EventIndex start_index) {
  if (!options_.pins_directories || !attributes.is_directory()) return;
  const bool is_entry_leased =
      find_leased_entry(directory_id, name, start_index) == attributes.handle.inode_id;
  pin_attributes(attributes, start_index,
                 is_entry_leased
                     ? leases_.get_expiry_time(get_inode_partition(directory_id), start_index)
                     : TimePoint());
}

void MetadataCache::set_modification_time(InodeId directory_id, int64_t time_ns) {
  CachedInode* inode = find_inode(get_inode_partition(directory_id), directory_id);
  if (inode == nullptr || !inode->attributes) return;
  FileAttributes& attributes = *inode->attributes;
  // The partition may have stored a later time for this change.
  if (time_ns < attributes.ctime_ns) return erase_directory_attributes(directory_id);
  attributes.mtime_ns = attributes.ctime_ns = time_ns;
  inode->modification_index = leases_.allocate_event_index();
}

void MetadataCache::erase_directory_attributes(InodeId directory_id) {
  ++directory_change_count_;
  if (CachedInode* inode = find_inode(get_inode_partition(directory_id), directory_id)) {
    inode->attributes.reset();
  }
}

void MetadataCache::start_attribute_change(InodeId inode_id) {
  changing_inode_ids_.insert(inode_id);
  if (CachedInode* inode = find_inode(get_inode_partition(inode_id), inode_id))
    inode->attributes.reset();
}

void MetadataCache::end_attribute_change(InodeId inode_id, bool may_be_directory) {
  changing_inode_ids_.erase(changing_inode_ids_.find(inode_id));
  if (may_be_directory) erase_directory_attributes(inode_id);
}

void MetadataCache::insert_response(const Ticket& ticket, const proto::LookupRequest& request,
                                    const proto::LookupResponse& response) {
  const proto::ReadLeaseStatus& status = response.read_leases();
  const proto::DirectoryEntry& entry = response.entry();
  CachedInode* inode = insert_inode(status, entry.inode_id());
  if (inode == nullptr) return;
  EntryKey key(request.directory_id(), request.name());
  if (partitions_[status.partition_id()].entries.emplace(key, entry.inode_id()).second) {
    inserted_bytes_ += 2 * (sizeof key + key.second.size());
    inode->entry_keys.push_back(std::move(key));
  }
  if (entry.has_attributes()) insert_attributes(ticket, status, entry.attributes());
}

void MetadataCache::insert_response(const Ticket& ticket, const proto::GetAttributesRequest&,
                                    const proto::GetAttributesResponse& response) {
  for (const proto::InodeAttributes& attributes : response.attributes()) {
    insert_attributes(ticket, response.read_leases(), attributes);
  }
}

MetadataCache::CachedInode* MetadataCache::insert_inode(const proto::ReadLeaseStatus& status,
                                                        InodeId inode_id) {
  if (!is_lease_granted(status, inode_id)) return nullptr;
  std::unique_ptr<CachedInode>& inode = partitions_[status.partition_id()].inodes[inode_id];
  if (inode == nullptr) {
    inode = std::make_unique<CachedInode>();
    inserted_bytes_ += sizeof(CachedInode);
  }
  return inode.get();
}

void MetadataCache::insert_attributes(const Ticket& ticket, const proto::ReadLeaseStatus& status,
                                      const proto::InodeAttributes& attributes) {
  CachedInode* inode = insert_inode(status, attributes.inode_id());
  if (inode == nullptr || ticket.directory_change_count != directory_change_count_ ||
      changing_inode_ids_.contains(attributes.inode_id())) {
    return;
  }
  const auto previous = std::exchange(inode->attributes, to_file_attributes(attributes));
  inode->attribute_expiry_time =
      std::min(leases_.get_expiry_time(status.partition_id(), kUnconfirmed),
               ticket.lease_ticket.time + status.directory_duration_ms() * 1ms);
  // The response may be older than one of this client's own changes to the directory.
  if (previous && previous->ctime_ns > attributes.ctime_ns() &&
      inode->modification_index > ticket.lease_ticket.event_index) {
    inode->attributes->mtime_ns = inode->attributes->ctime_ns = previous->ctime_ns;
  }
}

void MetadataCache::invalidate_inodes(PartitionId partition_id, std::optional<InodeId> inode_id) {
  CachedPartition& partition = partitions_[partition_id];
  if (!inode_id) {
    partition = {};
  } else if (const auto inode = partition.inodes.extract(*inode_id)) {
    for (const EntryKey& key : inode.mapped()->entry_keys) partition.entries.erase(key);
  }
}

void MetadataCache::evict_if_full() {
  if (inserted_bytes_ < kMaxCacheBytes) return;
  partitions_.clear();
  inserted_bytes_ = 0;
}

}  // namespace quorumfs
