#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/data/open_segment.h"
#include "client/file_types.h"
#include "metadata/write_lease_methods.h"
#include "replication/group_client.h"

namespace quorumfs {

// The holder's side of one write lease (docs/design/write-leases.md). Its segments and tokens never
// change, and it has one write in flight at a time. A write that its tokens cannot acknowledge ends
// the lease, so each file offset belongs to one write.
class WriteLease {
 public:
  // The write in flight. Destroying it after its stripe was sent, and before it has a result, ends
  // the lease.
  class Append {
   public:
    Append(std::shared_ptr<WriteLease> lease, uint64_t length);
    Append(const Append&) = delete;
    ~Append();

    LeasedStripe& get_stripe() { return stripe_; }
    // Call it once the stripe is durable at `extent`. Returns a result if recovery is certain to
    // commit the write.
    std::optional<WriteResult> try_acknowledge(proto::Extent extent);
    // Ends the lease. Returns a result if the write was committed, and nullopt if it never will be.
    // Errors: kOutcomeUnknown.
    Task<Result<std::optional<WriteResult>>> settle_write(Deadline deadline);

   private:
    WriteResult make_result() const;

    const std::shared_ptr<WriteLease> lease_;
    const uint64_t end_offset_;
    LeasedStripe stripe_;
  };

  // Fixes the tokens that `segments` have now, so call it before sending the request.
  WriteLease(Runtime& runtime, GroupClient& group_client, InodeId inode_id,
             const std::vector<std::shared_ptr<const OpenSegment>>& segments);

  uint64_t get_lease_id() const { return lease_id_; }
  proto::WriteLease make_request() const;
  // `result` is that of the write whose commit got the lease.
  void record_grant(const WriteResult& result);
  // Commits the acknowledged writes in batches. Returns once the lease has ended in the partition.
  Task<void> run_commits();

  // Returns whether an Append at `offset`, which may be kAppendOffset, can start before the caller
  // suspends. One caller may wait briefly for the write in flight.
  Task<bool> wait_until_appendable(uint64_t offset);
  // No write is acknowledged on its tokens afterwards. It may precede record_grant().
  void start_release();

 private:
  struct Segment {
    std::shared_ptr<const OpenSegment> segment;
    FenceTokens tokens;
    // The end of the segment when the latest write started.
    uint64_t start_offset = 0;
  };

  bool is_valid() const { return !is_releasing_ && runtime_.get_time() < expiry_time_; }
  bool has_token_quorum(SegmentId segment_id, const FenceTokens& tokens) const;
  Task<Result<proto::CommitLeasedWritesResponse>> send_commit(bool ends_lease);

  Runtime& runtime_;
  GroupClient& group_client_;
  const InodeId inode_id_;
  const uint64_t lease_id_;
  std::vector<Segment> segments_;
  TimePoint expiry_time_;
  // Of the latest acknowledged write. Absent before the grant.
  std::optional<WriteResult> last_result_;
  TimePoint last_write_time_;
  // Of the acknowledged writes. During the release, an unacknowledged one may follow them.
  std::vector<proto::Extent> uncommitted_extents_;
  bool is_write_in_flight_ = false;
  bool is_releasing_ = false;
  bool needs_final_size_ = false;
  std::optional<uint64_t> final_size_;
  WaitQueue write_finished_;
  WaitQueue commit_wakeup_;
  Event released_;
};

}  // namespace quorumfs
