#pragma once

#include <absl/container/btree_set.h>

#include <functional>

#include "protocol/fragment_layout.h"

namespace quorumfs {

// Which of a node's disks hold each fragment. It is built at startup and kept in memory, at about
// 20 bytes per fragment, so that a lookup waits for no disk. An entry stays until the deletion of
// its fragment is checkpointed, because a crash could undo the deletion.
class FragmentDirectory {
 public:
  using EntryHandler = std::function<void(FragmentKey key, bool is_present)>;

  // `handler` receives the additions and removals of one disk. A store adds a fragment again at its
  // first change after each checkpoint.
  void set_entry_handler(size_t disk_index, EntryHandler handler) {
    handler_disk_index_ = disk_index;
    entry_handler_ = std::move(handler);
  }

  void add_entry(FragmentKey key, size_t disk_index) {
    entries_.emplace(key, disk_index);
    if (disk_index == handler_disk_index_) entry_handler_(key, /*is_present=*/true);
  }
  void remove_entry(FragmentKey key, size_t disk_index) {
    entries_.erase({key, disk_index});
    if (disk_index == handler_disk_index_) entry_handler_(key, /*is_present=*/false);
  }
  bool has_entry(FragmentKey key, size_t disk_index) const {
    return entries_.contains({key, disk_index});
  }

  // Calls `visitor(key, disk_index)` for the entries from `first`, in order, until it returns
  // false.
  template <typename Visitor>
  void visit_entries(FragmentKey first, Visitor visitor) const {
    for (auto entry = entries_.lower_bound({first, 0}); entry != entries_.end(); ++entry) {
      if (!visitor(FragmentKey{entry->segment_id, entry->shard_index}, entry->disk_index)) return;
    }
  }

 private:
  struct Entry {
    Entry(FragmentKey key, size_t index)
        : segment_id(key.segment_id), shard_index(key.shard_index), disk_index(index) {}
    auto operator<=>(const Entry&) const = default;

    SegmentId segment_id;
    uint8_t shard_index;
    uint32_t disk_index;
  };

  absl::btree_set<Entry> entries_;
  size_t handler_disk_index_ = SIZE_MAX;
  EntryHandler entry_handler_;
};

}  // namespace quorumfs
