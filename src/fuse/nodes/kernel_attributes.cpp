#include "fuse/nodes/kernel_attributes.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace quorumfs {
namespace {

// More than other clients append during a network fault. FIONREAD returns only the low 32 bits.
constexpr uint64_t kInflationBytes = 1ULL << 40;

}  // namespace

void KernelAttributes::record_attributes(const FileAttributes& attributes, TimePoint request_time,
                                         TimePoint now) {
  has_reply_after_inflation_ = true;
  if (!owner_ids_.empty()) {
    // The results of overlapping requests arrive in any order. An update of a frozen file
    // starts a generation with the same version.
    if (request_time < response_time_ &&
        std::tie(attributes.handle.generation, attributes.version, attributes.ctime_ns,
                 request_time) <
            std::tie(latest_.handle.generation, latest_.version, latest_.ctime_ns, request_time_)) {
      return;
    }
    if (attributes.size != expected_size_ || attributes.mode != latest_.mode ||
        attributes.uid != latest_.uid || attributes.gid != latest_.gid) {
      record_change();
    }
  }
  write_replies_.erase(
      write_replies_.begin(),
      std::ranges::lower_bound(write_replies_, request_time, {}, &WriteReply::time));
  const uint64_t written_end_offset =
      write_replies_.empty() ? 0 : write_replies_.front().end_offset;
  const uint64_t old_size =
      std::exchange(expected_size_, std::max(attributes.size, written_end_offset));
  if (expected_size_ < old_size) {
    min_size_ = std::min(min_size_, expected_size_);
    constexpr Duration kMaxWriteDuration = 10s;
    if (now >= truncation_overlap_end_time_) size_before_truncation_ = 0;
    size_before_truncation_ = std::max(size_before_truncation_, old_size);
    truncation_overlap_end_time_ = now + kMaxWriteDuration;
  }
  latest_ = attributes;
  min_link_count_ = std::min(min_link_count_, attributes.link_count);
  add_possible_size(attributes.size);
  add_possible_size(expected_size_);
  request_time_ = std::max(request_time_, request_time);
  response_time_ = now;
  if (!may_have_owner(attributes.uid)) owner_ids_.push_back(attributes.uid);
}

bool KernelAttributes::record_write(uint64_t end_offset, TimePoint now) {
  record_inode_lock();
  // An asynchronous write does not raise the size if it was within it at its submission.
  const bool may_keep_size = (end_offset > expected_size_ || !is_confirmed(change_count_)) &&
                             end_offset <= size_before_truncation_ &&
                             now < truncation_overlap_end_time_;
  constexpr size_t kMaxWriteReplyCount = 16;
  while (!write_replies_.empty() && write_replies_.back().end_offset <= end_offset) {
    write_replies_.pop_back();
  }
  if (write_replies_.size() < kMaxWriteReplyCount) write_replies_.push_back({now, end_offset});
  write_replies_.back().time = now;
  if (may_keep_size) record_change();
  has_extending_write_ |= end_offset > expected_size_;
  expected_size_ = std::max(expected_size_, end_offset);
  last_write_end_offset_ = end_offset;
  if (!may_keep_size) {
    possible_sizes_.raise_sizes(end_offset);
    confirm_min_size(end_offset);
    return true;
  }
  add_possible_size(end_offset);
  return false;
}

void KernelAttributes::record_extending_writes() {
  if (std::exchange(has_extending_write_, false)) record_change();
}

void KernelAttributes::record_buffered_commit(const WriteResult& result, TimePoint now) {
  buffered_commit_ = result;
  buffered_commit_time_ = now;
}

bool KernelAttributes::lacks_buffered_commit(const FileAttributes& attributes,
                                             TimePoint request_time) const {
  // A restore can undo the commit, so the version alone does not decide.
  return request_time <= buffered_commit_time_ && attributes.version < buffered_commit_.version;
}

void KernelAttributes::record_end_of_file(uint64_t size) {
  add_possible_size(size);
  if (size >= expected_size_) return;
  record_change();
  min_size_ = std::min(min_size_, size);
}

void KernelAttributes::record_change() {
  min_size_ = get_min_size();
  ++change_count_;
}

void KernelAttributes::record_size_inflation(uint64_t size) {
  record_change();
  inflation_change_count_ = change_count_;
  has_reply_after_inflation_ = false;
  add_possible_size(size);
}

uint64_t KernelAttributes::get_inflated_size() const {
  return std::min<uint64_t>(expected_size_ + kInflationBytes, INT64_MAX);
}

bool KernelAttributes::is_inflated_offset(uint64_t offset) const {
  return inflation_change_count_ > 0 && offset > expected_size_ + kInflationBytes / 2;
}

void KernelAttributes::confirm_min_size(uint64_t size) {
  min_size_ = std::max(min_size_, std::min(size, expected_size_));
}

uint64_t KernelAttributes::get_min_size() const {
  return is_confirmed(change_count_) ? expected_size_ : std::min(min_size_, expected_size_);
}

void KernelAttributes::remove_replaced_sizes() {
  // A writer that was descheduled can have restored its end offset after a truncation.
  const bool may_have_write_size =
      last_write_end_offset_ > expected_size_ && possible_sizes_.has_size(last_write_end_offset_);
  possible_sizes_.remove_sizes(replaced_sequence_number_);
  if (may_have_write_size) add_possible_size(last_write_end_offset_);
}

void KernelAttributes::reset_possible_sizes() {
  truncation_overlap_end_time_ = {};
  possible_sizes_.remove_sizes(possible_sizes_.get_sequence_number());
  add_possible_size(latest_.size);
  confirm_min_size(latest_.size);
}

void KernelAttributes::record_unconditional_reply(pid_t thread_id, TimePoint now) {
  unconditional_reply_ = {.thread_id = thread_id, .time = now, .change_count = change_count_};
  owner_ids_ = {latest_.uid};
}

void KernelAttributes::confirm_changes(uint64_t change_count) {
  confirmed_count_ = std::max(confirmed_count_, change_count);
}

void KernelAttributes::confirm_link_count(uint32_t link_count) {
  min_link_count_ = std::min(link_count, latest_.link_count);
}

void KernelAttributes::record_link_removal() {
  if (min_link_count_ > 0) --min_link_count_;
}

std::optional<KernelAttributes::UnconditionalReply> KernelAttributes::take_outdated_reply() {
  if (!unconditional_reply_ || unconditional_reply_->change_count == change_count_) return {};
  return std::exchange(unconditional_reply_, std::nullopt);
}

bool KernelAttributes::may_have_owner(uid_t uid) const {
  return std::ranges::count(owner_ids_, uid) > 0;
}

}  // namespace quorumfs
