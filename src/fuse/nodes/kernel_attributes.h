#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/types.h>

#include <optional>
#include <tuple>

#include "client/file_types.h"
#include "fuse/writes/possible_sizes.h"

namespace quorumfs {

// The attributes that the kernel's inode of one node should have, and whether it has them.
//
// The kernel discards a reply if it has updated the inode since it sent the request. So after any
// change of the size, mode or owner, its values are unknown until the change is confirmed.
class KernelAttributes {
 public:
  // A reply to SETATTR, LINK or CREATE. The kernel applies it whenever its caller next runs, even
  // over newer attributes.
  struct UnconditionalReply {
    auto get_state_fields() { return std::tie(thread_id, time, change_count); }

    pid_t thread_id = 0;
    TimePoint time;
    uint64_t change_count = 0;
  };

  // Records the result of a request that started at `request_time`, unless a newer one is recorded.
  void record_attributes(const FileAttributes& attributes, TimePoint request_time, TimePoint now);
  // Records a reply after which the kernel raises its size to `end_offset`.
  // Returns false if it may not, which counts as a change.
  bool record_write(uint64_t end_offset, TimePoint now);
  // The kernel raises its size only when such a write returns, after any page fault. So this counts
  // the writes that have extended the file since its last call as a change.
  void record_extending_writes();
  // Records the acknowledgement of buffered writes, whose replies came earlier.
  void record_buffered_commit(const WriteResult& result, TimePoint now);
  // Returns whether `attributes`, which were requested at `request_time`, precede such a commit.
  bool lacks_buffered_commit(const FileAttributes& attributes, TimePoint request_time) const;
  // Records a short page read, after which the kernel may reduce its size to `size`.
  void record_end_of_file(uint64_t size);
  // The kernel has stored at least `size`.
  void confirm_min_size(uint64_t size);
  void record_unconditional_reply(pid_t thread_id, TimePoint now);
  // Records a request under the inode's lock, which the caller of such a reply held until it had
  // applied it.
  void record_inode_lock() { unconditional_reply_.reset(); }
  void add_possible_size(uint64_t size) { possible_sizes_.add_size(size); }
  // The kernel has stored a size from after `sequence_number` of get_possible_sizes().
  void confirm_size(uint64_t sequence_number) { replaced_sequence_number_ = sequence_number; }
  // Call it while no write is being submitted: under the inode's lock, or without a writer.
  void remove_replaced_sizes();
  // Records a reply whose size the kernel stores under the inode's lock.
  void reset_possible_sizes();
  void record_change();
  // A change after which the kernel's size is far too large.
  void record_size_inflation(uint64_t size);
  uint64_t get_inflated_size() const;
  bool is_size_inflated() const { return !is_confirmed(inflation_change_count_); }
  // An append would leave its descriptor's offset at the inflated size.
  bool needs_size_inflation() const {
    return (!is_size_inflated() || has_reply_after_inflation_) && !has_appender_;
  }
  // Returns whether the kernel has taken the `offset` of an append from an inflated size.
  bool is_inflated_offset(uint64_t offset) const;
  bool has_appender() const { return has_appender_; }
  void set_has_appender(bool has_appender) { has_appender_ = has_appender; }
  // lseek(2) reads the kernel's size when its caller next runs after the reply.
  void record_seek(TimePoint now) { seek_time_ = now; }
  TimePoint get_seek_time() const { return seek_time_; }
  void confirm_changes(uint64_t change_count);
  // The kernel has stored `link_count` or a later one, or does so before it releases the inode's
  // lock.
  void confirm_link_count(uint32_t link_count);
  void record_link_removal();

  const FileAttributes& get_latest() const { return latest_; }
  // The size of get_latest(), raised by the writes that it may lack.
  uint64_t get_expected_size() const { return expected_size_; }
  // A lower bound of the kernel's size, once it has applied the replies to this mount's own calls.
  uint64_t get_min_size() const;
  const WriteResult& get_buffered_commit() const { return buffered_commit_; }
  // A lower bound of the kernel's link count after the recorded removals.
  uint32_t get_min_link_count() const { return min_link_count_; }
  uint64_t get_change_count() const { return change_count_; }
  bool is_confirmed(uint64_t change_count) const { return confirmed_count_ >= change_count; }
  // Returns the last unconditional reply, if a change has followed it.
  std::optional<UnconditionalReply> take_outdated_reply();
  // Returns whether the kernel may have checked the next SETATTR against the owner `uid`.
  bool may_have_owner(uid_t uid) const;
  const PossibleSizes& get_possible_sizes() const { return possible_sizes_; }
  auto get_state_fields() {
    return std::tie(latest_, request_time_, response_time_, expected_size_, write_replies_,
                    size_before_truncation_, truncation_overlap_end_time_, possible_sizes_,
                    replaced_sequence_number_, last_write_end_offset_, min_link_count_,
                    change_count_, confirmed_count_, unconditional_reply_, owner_ids_, min_size_,
                    inflation_change_count_, has_appender_, seek_time_, has_extending_write_);
  }

 private:
  struct WriteReply {
    auto get_state_fields() { return std::tie(time, end_offset); }

    TimePoint time;
    uint64_t end_offset = 0;
  };

  FileAttributes latest_;
  // `latest_` includes every change that was acknowledged before the first.
  TimePoint request_time_;
  TimePoint response_time_;
  uint64_t expected_size_ = 0;
  // Those that `latest_` may lack, by ascending time and descending end offset.
  absl::InlinedVector<WriteReply, 1> write_replies_;
  // The kernel applies or discards a reply whenever its caller next runs.
  // Until that time, a write in progress may have been submitted within this former size.
  uint64_t size_before_truncation_ = 0;
  TimePoint truncation_overlap_end_time_;
  PossibleSizes possible_sizes_;
  uint64_t replaced_sequence_number_ = 0;
  uint64_t last_write_end_offset_ = 0;
  uint32_t min_link_count_ = UINT32_MAX;
  uint64_t change_count_ = 0;
  uint64_t confirmed_count_ = 0;
  std::optional<UnconditionalReply> unconditional_reply_;
  // Since the last unconditional reply.
  absl::InlinedVector<uid_t, 2> owner_ids_;
  // Valid while a change is not confirmed.
  uint64_t min_size_ = UINT64_MAX;
  uint64_t inflation_change_count_ = 0;
  // Any reply with attributes can restore the size, although only a refresh confirms that.
  bool has_reply_after_inflation_ = false;
  // Since the file last had no writer, it was opened with O_APPEND or has had an append.
  bool has_appender_ = true;
  TimePoint seek_time_;
  bool has_extending_write_ = false;
  // The last one. A takeover waits for all buffered writes and all queries.
  WriteResult buffered_commit_;
  TimePoint buffered_commit_time_;
};

}  // namespace quorumfs
