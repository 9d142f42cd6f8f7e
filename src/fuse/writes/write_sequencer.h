#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <algorithm>
#include <list>
#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "common/stripe_geometry.h"
#include "fuse/caller/request_matching.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Orders the write requests that one thread sends to one file. The kernel sends all parts of a
// large AIO or io_uring write at once. They must be committed together, or at least in that order.
class WriteSequencer {
 public:
  // The requests that one commit covers.
  struct Group {
    Result<void> get_result() const {
      if (result) return *result;
      return make_error(ErrorCode::kOutcomeUnknown, "the first request of the write was cancelled");
    }
    auto get_state_fields() { return std::tie(result); }

    std::optional<Result<void>> result;
    Event finished;
  };

  struct Entry {
    pid_t thread_id = 0;
    uint64_t open_handle = 0;
    TransferRequest write;
    // Present once the handler of an earlier request commits this one too.
    std::shared_ptr<Group> group;
  };

  // A request's position in the order of arrival, until it is destroyed or joins a group.
  class Ticket {
   public:
    Ticket(WriteSequencer& sequencer, Entry entry)
        : sequencer_(sequencer), entry_(sequencer.add_entry(std::move(entry))) {}
    Ticket(const Ticket&) = delete;
    ~Ticket() { sequencer_.remove_entry(entry_); }

    // Returns the request's group once it has one, or null once the thread has no earlier ticket.
    Task<std::shared_ptr<Group>> wait_until_first() {
      co_await sequencer_.entries_changed_.wait_until([this] {
        return entry_->group || *std::ranges::find(sequencer_.entries_, entry_->thread_id,
                                                   &Entry::thread_id) == entry_;
      });
      co_return entry_->group;
    }

    // Returns the bytes of the thread's other requests.
    uint64_t get_later_length() const {
      uint64_t length = 0;
      for (const std::shared_ptr<Entry>& entry : sequencer_.entries_) {
        if (entry != entry_ && entry->thread_id == entry_->thread_id)
          length += entry->write.data.size();
      }
      return length;
    }

    // Returns the thread's later requests that continue this one from `end_offset`, up to
    // `max_length` in all.
    std::vector<std::shared_ptr<Entry>> find_adjacent_entries(
        uint64_t end_offset, uint64_t max_length = kMaxWriteLength) const {
      std::vector<std::shared_ptr<Entry>> entries;
      for (const std::shared_ptr<Entry>& entry : sequencer_.entries_) {
        if (entry->thread_id == entry_->thread_id && entry->open_handle == entry_->open_handle &&
            entry->write.file_flags == entry_->write.file_flags &&
            entry->write.offset == end_offset &&
            entry->write.get_end_offset() - entry_->write.offset <= max_length) {
          end_offset = entries.emplace_back(entry)->write.get_end_offset();
        }
      }
      return entries;
    }

    Task<bool> wait_for_adjacent_entry(uint64_t end_offset, Deadline deadline) {
      co_return co_await sequencer_.entries_changed_.wait_until(
          [&] { return !find_adjacent_entries(end_offset, UINT64_MAX).empty(); }, deadline);
    }

    void add_to_group(const std::shared_ptr<Entry>& entry, std::shared_ptr<Group> group) {
      entry->group = std::move(group);
      sequencer_.remove_entry(entry);
    }

    // The same for the thread's next requests, if they cover this range in order. Without
    // `end_offset`, it ends with the first request that is not full.
    void add_late_requests_to_group(uint64_t offset, std::optional<uint64_t> end_offset,
                                    std::shared_ptr<Group> group) {
      sequencer_.late_requests_[entry_->thread_id] = {entry_->open_handle, offset, end_offset,
                                                      std::move(group)};
    }

   private:
    WriteSequencer& sequencer_;
    const std::shared_ptr<Entry> entry_;
  };

  auto get_state_fields() { return std::tie(late_requests_); }
  // Call it after the state is decoded. The handlers of those groups have ended.
  void finish_decoded_groups() {
    for (const auto& [thread_id, requests] : late_requests_) requests.group->finished.set();
  }

 private:
  struct LateRequests {
    auto get_state_fields() { return std::tie(open_handle, next_offset, end_offset, group); }

    uint64_t open_handle = 0;
    uint64_t next_offset = 0;
    std::optional<uint64_t> end_offset;
    std::shared_ptr<Group> group;
  };

  std::shared_ptr<Entry> add_entry(Entry entry) {
    if (auto late = late_requests_.extract(entry.thread_id);
        late && late.mapped().open_handle == entry.open_handle &&
        late.mapped().next_offset == entry.write.offset) {
      entry.group = late.mapped().group;
      late.mapped().next_offset = entry.write.get_end_offset();
      const std::optional<uint64_t> end_offset = late.mapped().end_offset;
      if (end_offset ? entry.write.get_end_offset() < *end_offset
                     : may_have_next_part(entry.write, UIO_MAXIOV)) {
        late_requests_.insert(std::move(late));
      }
      return std::make_shared<Entry>(std::move(entry));
    }
    entries_changed_.notify_all();
    return entries_.emplace_back(std::make_shared<Entry>(std::move(entry)));
  }

  void remove_entry(const std::shared_ptr<Entry>& entry) {
    entries_.remove(entry);
    entries_changed_.notify_all();
  }

  std::list<std::shared_ptr<Entry>> entries_;
  std::map<pid_t, LateRequests> late_requests_;
  WaitQueue entries_changed_;
};

}  // namespace quorumfs
