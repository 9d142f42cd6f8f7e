#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/client_options.h"
#include "client/file_types.h"
#include "client/metadata_session.h"
#include "client/sessions/read_lease_set.h"

namespace quorumfs {

// The directories on which a client has read leases, and their entries. Leaders recall them before
// every change, except for start_attribute_change(). It returns values only while their leases
// last.
class MetadataCache {
 public:
  MetadataCache(RpcClient& rpc_client, SessionSet& session_set, const ClusterView& cluster_view,
                MetadataSession& session, const ClientOptions& options);

  // Like MetadataSession::send_query(). It renews the partition's leases, and caches the response
  // as far as it is leased.
  template <typename Request, typename Response>
  Task<Result<Response>> send_query(PartitionId partition_id, GroupMethod<Request, Response> method,
                                    Request request, Deadline deadline) {
    Ticket ticket{.directory_change_count = directory_change_count_};
    if (options_.use_read_leases) {
      ticket.lease_ticket = leases_.prepare_request(partition_id, *request.mutable_read_leases());
    }
    Result<Response> response =
        co_await session_.send_query(partition_id, method, request, deadline);
    if (response && leases_.record_response(ticket.lease_ticket, response->read_leases())) {
      evict_if_full();
      insert_response(ticket, request, *response);
    }
    co_return response;
  }

  // Returns the `start_index` of an operation that starts now; see ReadLeaseSet.
  EventIndex start_operation() { return leases_.allocate_event_index(); }
  Task<std::optional<InodeId>> find_entry(InodeId directory_id, const std::string& name,
                                          EventIndex start_index);
  // A `handle.generation` of 0 selects the current generation.
  Task<std::optional<FileAttributes>> find_attributes(FileHandle handle, EventIndex start_index);

  // These set `attributes.lease_expiry` of a leased directory, as the result of an attribute
  // request and of a lookup. They do nothing without ClientOptions::pins_directories.
  void pin_attributes(FileAttributes& attributes, EventIndex start_index,
                      TimePoint max_expiry_time = kNoDeadline);
  void pin_entry(InodeId directory_id, const std::string& name, FileAttributes& attributes,
                 EventIndex start_index);

  // Leases do not cover a directory's timestamps, size and link count. These two report that this
  // client has changed its entries.
  void set_modification_time(InodeId directory_id, int64_t time_ns);
  void erase_directory_attributes(InodeId directory_id);
  // These two enclose each SetAttributes of this client, for which its lease may not be recalled.
  void start_attribute_change(InodeId inode_id);
  void end_attribute_change(InodeId inode_id, bool may_be_directory);

  // Ends all present and future leases.
  void release_leases() { leases_.release_leases(); }

 private:
  using EntryKey = std::pair<InodeId, std::string>;

  struct Ticket {
    ReadLeaseSet::Ticket lease_ticket;
    uint64_t directory_change_count = 0;
  };
  struct CachedInode {
    std::vector<EntryKey> entry_keys;
    std::optional<FileAttributes> attributes;
    // Bounds the age of the attributes of a directory that its lease does not cover.
    TimePoint attribute_expiry_time = kNoDeadline;
    // When this client last changed the directory's entries.
    EventIndex modification_index = 0;
  };
  struct CachedPartition {
    absl::flat_hash_map<EntryKey, InodeId> entries;
    absl::flat_hash_map<InodeId, std::unique_ptr<CachedInode>> inodes;
  };

  CachedInode* find_inode(PartitionId partition_id, InodeId inode_id) const;
  // Returns null unless the inode's attributes may be used now.
  const CachedInode* find_leased_inode(FileHandle handle, EventIndex start_index) const;
  std::optional<InodeId> find_leased_entry(InodeId directory_id, const std::string& name,
                                           EventIndex start_index) const;
  bool is_leased(PartitionId partition_id, EventIndex start_index) const;

  void insert_response(const Ticket& ticket, const proto::LookupRequest& request,
                       const proto::LookupResponse& response);
  void insert_response(const Ticket& ticket, const proto::GetAttributesRequest& request,
                       const proto::GetAttributesResponse& response);
  // Returns null unless `status` grants a lease on the inode.
  CachedInode* insert_inode(const proto::ReadLeaseStatus& status, InodeId inode_id);
  void insert_attributes(const Ticket& ticket, const proto::ReadLeaseStatus& status,
                         const proto::InodeAttributes& attributes);
  void invalidate_inodes(PartitionId partition_id, std::optional<InodeId> inode_id);
  void evict_if_full();

  Runtime& runtime_;
  MetadataSession& session_;
  const ClientOptions& options_;
  absl::flat_hash_map<PartitionId, CachedPartition> partitions_;
  // An estimate, since the cache was last emptied.
  size_t inserted_bytes_ = 0;
  uint64_t directory_change_count_ = 0;
  absl::btree_multiset<InodeId> changing_inode_ids_;
  ReadLeaseSet leases_;
};

}  // namespace quorumfs
