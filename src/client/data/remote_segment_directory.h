#pragma once

#include <optional>

#include "client/data/segment_damage_reporter.h"
#include "client/data/segment_directory.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// The SegmentDirectory of a real cluster. Its arguments must outlive it.
class RemoteSegmentDirectory final : public SegmentDirectory {
 public:
  RemoteSegmentDirectory(Runtime& runtime, GroupClient& group_client, ClusterView& cluster_view);

  // Asks a random partition, and further ones while none has answered, so that a partition
  // without a leader delays no write.
  Task<Result<SegmentId>> open_segment(SegmentNodes nodes, Epoch min_epoch,
                                       Deadline deadline) override;
  Task<Result<std::vector<proto::SegmentLayout>>> fetch_layouts(std::vector<SegmentId> segment_ids,
                                                                Deadline deadline) override;
  void report_damage(SegmentId segment_id, bool has_checksum_mismatch) override;
  Task<void> wait_for_mismatch_reports(Deadline deadline) override {
    return damage_reporter_.wait_for_rewrite_reports(deadline);
  }
  Task<Result<proto::WriteAdmission>> fetch_write_admission(PartitionId owner,
                                                            Deadline deadline) override;

 private:
  Runtime& runtime_;
  GroupClient& group_client_;
  ClusterView& cluster_view_;
  SegmentDamageReporter damage_reporter_;
};

}  // namespace quorumfs
