#pragma once

#include "maintenance/repair/segment_monitor.h"

namespace quorumfs {

// Tells which holders retain a segment of the partition, and sums the space that each one retains.
class RetentionTracker {
 public:
  // The sums of one marking pass.
  struct Usage {
    uint64_t retained_bytes = 0;
    std::map<uint64_t, proto::RetentionUsage::Holder> holders;
  };

  RetentionTracker(const LeaderContext& context, const SegmentMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  std::vector<uint64_t> list_holders(const proto::SegmentRecord& record,
                                     const proto::BackupRetention& retention) const;
  // Adds the segment to `usage` if holders retain it and no file refers to it.
  void add_segment_usage(SegmentId segment_id, Usage& usage) const;
  void publish_usage(const Usage& usage);
  const proto::RetentionUsage& get_usage() const { return usage_; }
  // Erases the scopes of the holders whose retention has ended.
  Task<Result<void>> erase_obsolete_scopes() const;

 private:
  const LeaderContext& context_;
  const SegmentMonitor& monitor_;
  proto::RetentionUsage usage_;
};

}  // namespace quorumfs
