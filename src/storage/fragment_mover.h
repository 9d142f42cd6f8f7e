#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <list>
#include <optional>

#include "storage/disk_set.h"

namespace quorumfs {

// Moves fragments from the fast disk to the data disks, least recently written first: after
// `fast_retention`, and while the fast disk is fuller than `fast_fill_percent`. A move stores no
// state of its own. An interrupted one leaves a copy on both disks, which the next one completes.
class FragmentMover {
 public:
  // Must be created before `disks` opens the fast disk. The arguments must outlive the mover.
  // `conflict_handler` receives a segment whose copies on the two disks differ.
  FragmentMover(Runtime& runtime, DiskSet& disks, const StorageOptions& options,
                std::function<void(SegmentId)> conflict_handler);

  // Requires that the disks are open.
  void start();

 private:
  struct Candidate {
    FragmentKey key;
    TimePoint write_time;
    TimePoint next_attempt_time = TimePoint::min();
  };
  struct Move {
    StorageDisk& source_disk;
    StorageDisk& target_disk;
    FragmentPointer source;
    FragmentPointer target;
    uint64_t source_drop_count = 0;
  };

  void record_change(FragmentKey key, bool is_present);
  void set_next_attempt_time(FragmentKey key, TimePoint time);
  // Returns 0 up to `fast_fill_percent`, and 1 once the fast disk is full.
  double get_fill_pressure() const;
  std::optional<FragmentKey> choose_fragment() const;
  Task<void> run_worker();
  Result<StorageDisk*> choose_target_disk(const Fragment& source);
  Task<Result<void>> move_fragment(FragmentKey key);
  Task<Result<void>> copy_ranges(const Move& move, RangeSet ranges, uint64_t& copied_bytes);
  Task<Result<void>> compare_ranges(const Move& move, RangeSet ranges);
  Task<Result<void>> write_piece(const Move& move, DataPiece piece, uint64_t& copied_bytes);
  Deadline get_deadline() const;

  Runtime& runtime_;
  DiskSet& disks_;
  const StorageOptions& options_;
  const Duration poll_interval_;
  std::function<void(SegmentId)> conflict_handler_;
  // The fast disk's entries of the FragmentDirectory, by `write_time`.
  std::list<Candidate> candidates_;
  absl::btree_map<FragmentKey, std::list<Candidate>::iterator> candidate_positions_;
  // By disk index. Concurrent moves to one disk would seek between their files.
  std::deque<Semaphore> disk_mutexes_;
  prometheus::Counter& moved_bytes_counter_;
  prometheus::Counter& failed_move_counter_;
  TaskScope tasks_;
};

}  // namespace quorumfs
