#pragma once

#include <functional>

#include "metadata/lease_migration/write_lease_table.h"
#include "metadata/sessions/claim_table.h"
#include "metadata/sessions/file_lock_table.h"
#include "metadata/sessions/read_lease_table.h"
#include "metadata/sessions/session_table.h"
#include "metadata/state/extent_map.h"
#include "metadata/state/inode_table.h"
#include "metadata/transactions/key_lock_table.h"

namespace quorumfs {

// Called with each inode whose contents or attributes a request has changed. It must not change
// the tables.
using FileChangeHandler = std::function<void(InodeId, const proto::MutationRequest&)>;

// The tables over one partition's store, which its operations share.
struct PartitionTables {
  static constexpr uint32_t kFormatVersion = 1;

  // Ends the process with an error message if the store has another format version.
  PartitionTables(PartitionId id, GroupStore& group_store);
  PartitionTables(const PartitionTables&) = delete;

  proto::PartitionStatistics& get_statistics() { return *header.mutable_statistics(); }
  void trim_caches();
  void flush_caches();

  const PartitionId partition_id;
  GroupStore& store;
  proto::PartitionHeader header;
  SessionTable sessions;
  InodeTable inodes;
  ExtentStore extents;
  ExtentMap extent_map;
  FileLockTable file_locks;
  KeyLockTable key_locks;
  RetainedFileTable retained_files;
  ClaimTable claims;
  ReadLeaseTable read_leases{store};
  WriteLeaseTable write_leases{store};
  // Empty except on the leader.
  FileChangeHandler file_change_handler;
};

// A replica that cannot interpret its store or log would diverge, so the process must stop.
[[noreturn]] void exit_on_unsupported_format(PartitionId partition_id, std::string_view problem);

}  // namespace quorumfs
