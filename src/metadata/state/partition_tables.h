#pragma once

#include <functional>

#include "common/feature_version.h"
#include "metadata/lease_migration/write_lease_table.h"
#include "metadata/sessions/claim_table.h"
#include "metadata/sessions/file_lock_table.h"
#include "metadata/sessions/read_lease_table.h"
#include "metadata/sessions/session_table.h"
#include "metadata/sessions/watcher_record_table.h"
#include "metadata/snapshots/snapshot_catalog.h"
#include "metadata/state/extent_map.h"
#include "metadata/state/inode_table.h"
#include "metadata/state/log_revision.h"
#include "metadata/transactions/key_lock_table.h"
#include "metadata/volumes/quota_table.h"
#include "metadata/volumes/usage_table.h"
#include "metadata/volumes/volume_catalog.h"

namespace quorumfs {

// Called with each inode whose contents or attributes a request has changed. It must not change
// the tables.
using FileChangeHandler = std::function<void(InodeId, const proto::MutationRequest&)>;

// The tables over one partition's store, which its operations share.
struct PartitionTables {
  // Ends the process with an error message if the store's format version is above `max_version`.
  PartitionTables(PartitionId id, GroupStore& group_store,
                  FeatureVersion max_version = kMaxFeatureVersion);
  PartitionTables(const PartitionTables&) = delete;

  proto::PartitionStatistics& get_statistics() { return *header.mutable_statistics(); }
  void trim_caches();
  void flush_caches();

  // The only tests of a feature that apply logic may use. Errors: kNotSupported.
  bool has_feature(Feature feature) const { return header.format_version() >= feature.version; }
  Result<void> check_feature(Feature feature) const {
    return quorumfs::check_feature(feature, header.format_version());
  }
  // Ends the process with an error message if `version` is above `max_format_version`.
  void raise_format_version(FeatureVersion version);

  const PartitionId partition_id;
  const FeatureVersion max_format_version;
  GroupStore& store;
  proto::PartitionHeader header;
  // Of the command that is being applied.
  LogRevision log_revision = LogRevision::kCurrent;
  SnapshotTable snapshots{store, header};
  SessionTable sessions;
  InodeTable inodes;
  ExtentStore extents;
  ExtentMap extent_map;
  FileLockTable file_locks;
  KeyLockTable key_locks;
  RetainedFileTable retained_files;
  ClaimTable claims;
  ReadLeaseTable read_leases{store};
  WatcherRecordTable watcher_records{store};
  WriteLeaseTable write_leases{store};
  UsageTable usage{store, header};
  QuotaTable quotas{store};
  VolumeCatalog catalog{store};
  SnapshotCatalog snapshot_catalog{store};
  // Empty except on the leader.
  FileChangeHandler file_change_handler;
};

// A replica that cannot interpret its store or log would diverge, so the process must stop.
[[noreturn]] void exit_on_unsupported_format(PartitionId partition_id, std::string_view problem);

}  // namespace quorumfs
