#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "io/runtime/sync.h"
#include "protocol/fragment_layout.h"
#include "storage/pending_data.h"

namespace quorumfs {

// A fragment as a checkpoint found it. A worker thread reads it.
struct FragmentSnapshot {
  FragmentKey key;
  RangeSet ranges;
  RangeSet file_blocks;
  // The blocks that have a row in the index before this checkpoint.
  RangeSet indexed_partial_blocks;
  std::vector<DataPiece> pending_pieces;
};

// Complete blocks that go to the file without passing through the journal.
struct DirectWrite {
  RangeSet blocks;
  std::vector<DataPiece> pieces;
};

// A journal record that makes a restart look for `blocks` in the file.
struct DirectWriteIntent {
  Range blocks;
  uint64_t sequence = 0;
};

// The state of one fragment on one disk. Each byte of get_ranges() is in the pending data, in one
// of get_file_blocks(), or else in a partial block in the index. It performs no I/O.
class Fragment {
 public:
  explicit Fragment(FragmentKey key) : key_(key) {}

  FragmentKey get_key() const { return key_; }
  // Includes the bytes that are not durable yet.
  const RangeSet& get_ranges() const { return ranges_; }
  const RangeSet& get_file_blocks() const { return file_blocks_; }
  const PendingData& get_pending_data() const { return pending_data_; }
  // An operation that suspends compares this value to detect that ranges were dropped meanwhile.
  uint64_t get_drop_count() const { return drop_count_; }

  bool is_loaded() const { return is_loaded_; }
  void load_stored_ranges(RangeSet ranges);

  // The range must not overlap get_ranges().
  void add_pending_bytes(const DataPiece& piece);
  // Records that `blocks` are durable in the file.
  void add_file_blocks(const RangeSet& blocks);
  // Forgets all bytes of `blocks`, and cancels the queued direct write.
  void drop_blocks(Range blocks);

  // Records that `range` is not durable before the journal record `sequence`.
  void add_journal_dependency(Range range, uint64_t sequence, uint64_t durable_sequence);
  // Returns the last journal record that any bytes depend on, or 0.
  uint64_t get_last_journal_dependency() const;
  RangeSet get_durable_ranges(uint64_t durable_sequence) const;

  // Returns the blocks overlapping the non-empty `range` that are pending in their entirety.
  // `range` itself must be pending.
  Range get_pending_blocks(Range range) const;
  // Queues the pending `blocks`. `unjournaled_range`, their part that the journal does not hold,
  // is not durable before add_file_blocks() or finish_checkpoint().
  void queue_direct_write(Range blocks, Range unjournaled_range);
  const RangeSet& get_queued_blocks() const { return queued_write_.blocks; }
  DirectWrite take_direct_write();
  const RangeSet& get_unjournaled_ranges() const { return unjournaled_ranges_; }
  // Notified when get_unjournaled_ranges() shrinks.
  WaitQueue& get_progress_queue() { return progress_; }

  FragmentSnapshot start_checkpoint();
  // Records that `snapshot`, from the last start_checkpoint(), is durable in the file and index.
  void finish_checkpoint(const FragmentSnapshot& snapshot);

  // Set by the FragmentCache.
  bool is_recently_used = false;
  // Set by the FragmentStore.
  bool is_dirty = false;
  bool is_direct_writer_running = false;
  bool is_file_being_removed = false;
  DirectWriteIntent last_intent;
  // Those of get_file_blocks() whose reads keep failing. They stay until a rebuild replaces them.
  RangeSet unreadable_blocks;
  // The end of the file's blocks after the first direct write. Later pages can hold dropped blocks
  // only if get_drop_count() is not 0.
  std::optional<uint64_t> initial_file_end;

 private:
  struct JournalDependency {
    Range range;
    uint64_t sequence = 0;
  };

  void release_pending_bytes(const RangeSet& ranges);

  FragmentKey key_;
  bool is_loaded_ = false;
  RangeSet ranges_;
  RangeSet file_blocks_;
  RangeSet indexed_partial_blocks_;
  PendingData pending_data_;
  std::vector<JournalDependency> journal_dependencies_;
  DirectWrite queued_write_;
  RangeSet unjournaled_ranges_;
  RangeSet dropped_during_checkpoint_;
  uint64_t drop_count_ = 0;
  WaitQueue progress_;
};

// The FragmentCache keeps a fragment while anything else holds a pointer to it.
using FragmentPointer = std::shared_ptr<Fragment>;

}  // namespace quorumfs
