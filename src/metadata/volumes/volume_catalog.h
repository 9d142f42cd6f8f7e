#pragma once

#include <map>

#include "common/result.h"
#include "proto/partition.pb.h"
#include "protocol/volume_methods.h"
#include "replication/group_store.h"

namespace quorumfs {

// The records of all volumes, which only kCatalogPartitionId stores. They are also in memory. The
// root volume's exists without a row until its first change.
class VolumeCatalog {
 public:
  explicit VolumeCatalog(GroupStore& store);

  // The two halves of an UPDATE_CATALOG step of `request`. Errors: kNotFound, kNoSpace, kBusy.
  Result<void> prepare_step(const proto::MutationRequest& request,
                            const proto::CatalogChange& change) const;
  void commit_step(const proto::MutationRequest& request, const proto::CatalogChange& change);
  // Idempotent.
  void apply_change(const proto::CatalogChange& change);

  const std::map<VolumeId, proto::VolumeRecord>& get_records() const { return records_; }
  std::vector<const proto::VolumeRecord*> select_records(
      const proto::ListVolumesRequest& request) const;
  // Grows with each change. Not part of the replicated state.
  uint64_t get_change_count() const { return change_count_; }

 private:
  Result<void> check_quota_change(const proto::SetQuota& request) const;
  void save_record(const proto::VolumeRecord& record);

  GroupStore& store_;
  std::map<VolumeId, proto::VolumeRecord> records_{{kRootVolumeId, {}}};
  uint64_t change_count_ = 0;
};

}  // namespace quorumfs
