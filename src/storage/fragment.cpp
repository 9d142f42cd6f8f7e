#include "storage/fragment.h"

#include <algorithm>

namespace quorumfs {

void Fragment::load_stored_ranges(RangeSet ranges) {
  QFS_CHECK(!is_loaded_);
  is_loaded_ = true;
  file_blocks_ = get_complete_blocks(ranges);
  indexed_partial_blocks_ = get_partial_blocks(ranges);
  ranges_ = std::move(ranges);
}

void Fragment::add_pending_bytes(const DataPiece& piece) {
  ranges_.add(piece.get_range());
  pending_data_.add_piece(piece);
}

void Fragment::add_file_blocks(const RangeSet& blocks) {
  ranges_.add(blocks);
  file_blocks_.add(blocks);
  release_pending_bytes(blocks);
}

void Fragment::drop_blocks(Range blocks) {
  ++drop_count_;
  ranges_.remove(blocks);
  file_blocks_.remove(blocks);
  unreadable_blocks.remove(blocks);
  dropped_during_checkpoint_.add(blocks);
  queued_write_ = {};
  last_intent = {};
  release_pending_bytes(RangeSet(blocks));
}

void Fragment::release_pending_bytes(const RangeSet& ranges) {
  for (const Range& range : ranges) pending_data_.remove_range(range);
  unjournaled_ranges_.remove(ranges);
  progress_.notify_all();
}

void Fragment::add_journal_dependency(Range range, uint64_t sequence, uint64_t durable_sequence) {
  journal_dependencies_.erase(journal_dependencies_.begin(),
                              std::ranges::upper_bound(journal_dependencies_, durable_sequence, {},
                                                       &JournalDependency::sequence));
  journal_dependencies_.push_back({range, sequence});
}

uint64_t Fragment::get_last_journal_dependency() const {
  return journal_dependencies_.empty() ? 0 : journal_dependencies_.back().sequence;
}

RangeSet Fragment::get_durable_ranges(uint64_t durable_sequence) const {
  RangeSet durable_ranges = ranges_.get_difference(unjournaled_ranges_);
  for (const JournalDependency& dependency : journal_dependencies_) {
    if (dependency.sequence > durable_sequence) durable_ranges.remove(dependency.range);
  }
  return durable_ranges;
}

Range Fragment::get_pending_blocks(Range range) const {
  const RangeSet blocks = get_complete_blocks(
      get_piece_ranges(pending_data_.get_pieces(get_overlapping_blocks(range))));
  return blocks.empty() ? Range{} : *blocks.begin();
}

void Fragment::queue_direct_write(Range blocks, Range unjournaled_range) {
  queued_write_.blocks.add(blocks);
  std::ranges::move(pending_data_.get_pieces(blocks), std::back_inserter(queued_write_.pieces));
  unjournaled_ranges_.add(unjournaled_range);
}

DirectWrite Fragment::take_direct_write() {
  sort_pieces(queued_write_.pieces);
  return std::exchange(queued_write_, {});
}

FragmentSnapshot Fragment::start_checkpoint() {
  dropped_during_checkpoint_ = {};
  return {key_, ranges_, file_blocks_, indexed_partial_blocks_,
          pending_data_.get_pieces(kWholeFragment)};
}

void Fragment::finish_checkpoint(const FragmentSnapshot& snapshot) {
  indexed_partial_blocks_ = get_partial_blocks(snapshot.ranges);
  file_blocks_.add(get_complete_blocks(snapshot.ranges).get_difference(dropped_during_checkpoint_));
  release_pending_bytes(
      get_piece_ranges(snapshot.pending_pieces).get_difference(dropped_during_checkpoint_));
}

}  // namespace quorumfs
