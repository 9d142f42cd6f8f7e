#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/data/data_path.h"
#include "client/data/open_segment.h"
#include "client/file_types.h"
#include "protocol/routing/group_client.h"
#include "protocol/write_lease_methods.h"

namespace quorumfs {

// The holder's side of one write lease (docs/design/write-leases.md). Its writes are acknowledged
// in offset order. A write that fails after it was sent ends the lease, so each file offset belongs
// to one write.
class WriteLease {
  struct Write;

 public:
  // What the leases of one client share.
  struct Context {
    Runtime& runtime;
    GroupClient& group_client;
    DataPath& data_path;
    // Each limits the renewals in flight that no operation waits for.
    std::map<PartitionId, Semaphore>& renewal_slots;
    // Of the writes that were acknowledged on their tokens, by a renewal, and by a release.
    prometheus::Counter& leased_write_counter;
    prometheus::Counter& renewal_fallback_counter;
    prometheus::Counter& release_fallback_counter;
  };

  // One write at the end of the file. Destroying it before it has a result ends the lease, unless
  // nothing was sent.
  class Append {
   public:
    // Requires can_append().
    Append(std::shared_ptr<WriteLease> lease, uint64_t length);
    Append(const Append&) = delete;
    ~Append();

    LeasedStripe& get_stripe();
    // Call it once the stripe is durable at `extent`.
    void record_extent(proto::Extent extent);
    // Call it once the stripe is durable or has failed. Returns nullopt if the lease never applies
    // the write. It ends the lease at `release_time` at the latest. With `waits_for_settlement`, it
    // waits beyond `deadline`. Errors: kOutcomeUnknown.
    Task<Result<std::optional<WriteResult>>> wait_for_result(TimePoint release_time,
                                                             Deadline deadline,
                                                             bool waits_for_settlement);

   private:
    bool is_acknowledged() const;
    bool may_apply() const;

    const std::shared_ptr<WriteLease> lease_;
    const std::shared_ptr<Write> write_;
  };

  // Fixes the tokens that the client knows now, so call it before sending the request.
  explicit WriteLease(const Context& context);

  uint64_t get_lease_id() const { return lease_id_; }
  InodeId get_inode_id() const { return inode_id_; }
  proto::WriteLease make_request() const { return make_lease_message(segments_); }
  // `attributes` are those at the grant. The request went to `granting_partition_id`.
  void record_grant(const proto::InodeAttributes& attributes, PartitionId granting_partition_id);
  // The lease is released soon after the last copy of `claim` is destroyed.
  void record_claim(const FileClaim& claim) { claim_ = claim; }
  // Call it after record_grant(). Renews the lease, and returns once it has ended in the partition.
  Task<void> run_commits();

  // `offset` may be kAppendOffset.
  bool can_append(uint64_t offset, uint64_t length) const;
  // Whether the lease is granted, and no write that was not acknowledged has returned.
  bool is_active() const { return inode_id_ != 0 && !release_started_.is_set(); }
  // Whether a durable write with a header waits for a renewal, and so would the next one.
  bool has_blocked_write() const;
  Duration get_age() const { return runtime_.get_time() - request_time_; }
  bool has_ended() const { return has_ended_; }
  // Whether recovery has dropped acknowledged writes, because too many nodes had lost them.
  bool has_lost_writes() const { return has_final_size_ && committed_size_ < acknowledged_.size; }
  bool has_writes() const { return has_writes_; }
  // Adds the acknowledged writes to `attributes`, which the partition returned during this lease.
  void add_acknowledged_writes(proto::InodeAttributes& attributes) const;
  uint64_t get_acknowledged_size() const { return acknowledged_.size; }
  // Waits until the writes that are acknowledged now are committed. Returns false at `deadline`.
  Task<bool> commit_acknowledged_writes(Deadline deadline);

  // No write is acknowledged on its tokens afterwards. It may precede record_grant().
  void start_release();
  // The same, once no WriteLeaseHold exists.
  void request_release();
  bool is_release_requested() const { return is_release_deferred_ || release_started_.is_set(); }
  // Returns false at `deadline`.
  Task<bool> wait_until_ended(Deadline deadline);

 private:
  friend class WriteLeaseHold;

  // The file after a write.
  struct FileState {
    uint64_t size = 0;
    uint64_t version = 0;
    int64_t mtime_ns = 0;
  };

  struct Write {
    LeasedStripe stripe;
    FileState file_state;
    // Present once the stripe is durable.
    std::optional<proto::Extent> extent;
  };

  struct Segment {
    std::shared_ptr<const OpenSegment> segment;
    FenceTokens tokens;
    uint64_t start_offset = 0;
  };

  using CommitMethod = decltype(kCommitLeasedWrites);

  static const Segment* find_segment(const std::vector<Segment>& segments, SegmentId segment_id);
  // Returns the segments for a request that commits the first `committed_count` of `writes_`.
  std::vector<Segment> list_current_segments(size_t committed_count) const;
  proto::WriteLease make_lease_message(const std::vector<Segment>& segments) const;
  // It has the writes up to the first that is not durable.
  proto::CommitLeasedWritesRequest make_commit_request() const;

  bool has_token_quorum(const Write& write) const;
  void acknowledge_durable_writes();
  void record_committed_size(uint64_t size, prometheus::Counter& fallback_counter);

  bool is_commit_due() const;
  bool is_renewal_due() const;
  Task<void> run_renewals();
  Task<void> send_renewal();
  Task<void> send_release(CommitMethod method, Deadline deadline);

  const Context& context_;
  Runtime& runtime_ = context_.runtime;
  const uint64_t lease_id_ = runtime_.get_random() | 1;
  const TimePoint request_time_ = runtime_.get_time();
  // 0 before the grant.
  InodeId inode_id_ = 0;
  std::optional<FileClaim::weak_type> claim_;

  // The uncommitted writes, in offset order. The first `acknowledged_count_` are acknowledged.
  std::deque<std::shared_ptr<Write>> writes_;
  size_t acknowledged_count_ = 0;
  FileState acknowledged_;
  uint64_t committed_size_ = 0;
  // A reader waits for the commit up to this size.
  uint64_t requested_size_ = 0;
  bool has_writes_ = false;
  bool has_large_writes_ = false;
  TimePoint last_write_time_ = runtime_.get_time();
  // The partition's wall time minus this client's monotonic time.
  Duration wall_time_offset_{0};

  // Only the tokens that both the latest confirmed request and all later ones have.
  std::vector<Segment> segments_ = list_current_segments(0);
  uint64_t renewal_sequence_ = 0;
  // When the latest confirmed request was sent, and the leader that knows this client's connection.
  TimePoint renewal_time_ = runtime_.get_time();
  std::optional<NodeId> leader_id_;

  size_t hold_count_ = 0;
  bool is_release_deferred_ = false;
  Event release_started_;
  bool needs_final_size_ = false;
  TimePoint next_forwarding_time_;
  bool has_ended_ = false;
  bool has_final_size_ = false;
  bool is_inode_absent_ = false;
  // See proto::CommitLeasedWritesRequest.
  uint64_t incomplete_offset_ = UINT64_MAX;
  // Notified when a write is acknowledged or committed, and at the end of the lease.
  WaitQueue progress_;
  WaitQueue renewal_wakeup_;
};

}  // namespace quorumfs
