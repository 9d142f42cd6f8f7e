#pragma once

#include <deque>
#include <vector>

#include "raft/log_entry.h"
#include "raft/membership.h"

namespace quorumfs::raft {

// The entries that a replica has in memory, and the memberships that they define. Entries up to
// the base have been discarded; they are committed and applied.
class Log {
 public:
  using TermStarts = google::protobuf::RepeatedPtrField<proto::TermStart>;

  static constexpr size_t kMinTermStartCount = 256;

  Log(LogPosition base, Membership base_membership, const TermStarts& term_starts = {});

  LogPosition get_base() const { return base_; }
  uint64_t get_last_index() const { return base_.index + entries_.size(); }
  LogPosition get_last_position() const { return {get_term(get_last_index()), get_last_index()}; }
  // Requires base index <= `index` <= last index.
  uint64_t get_term(uint64_t index) const;
  // Requires base index < `index` <= last index.
  const LogEntry& get_entry(uint64_t index) const;
  bool contains(LogPosition position) const;
  // Returns the encoded size of the entries after `index`.
  uint64_t get_bytes_after(uint64_t index) const;
  // Returns the lowest index, not below the base, with at most `byte_count` bytes after it.
  uint64_t find_suffix_start(uint64_t byte_count) const;

  // Returns the first entries of the last terms up to `index`, also if they have been discarded.
  TermStarts get_term_starts(uint64_t index) const;

  // A membership takes effect when it is appended.
  const Membership& get_membership() const { return memberships_.back().membership; }
  uint64_t get_membership_index() const { return memberships_.back().index; }
  // Returns the membership in effect at `index`, followed by all later ones.
  std::vector<Membership> get_memberships_from(uint64_t index) const;

  void append(LogEntry entry);
  // Removes the entries from `first_index` on.
  void truncate(uint64_t first_index);
  // Removes the entries up to `index`.
  void discard_prefix(uint64_t index);
  // Forgets the terms that end before `replicated_index`, which every member has, except for the
  // last kMinTermStartCount. A member that returns needs the later ones to detect a conflict.
  void discard_term_starts(uint64_t replicated_index);

  // Encodes the entries from `first_index` until `output` reaches `max_bytes`, and returns the
  // index of the last one.
  uint64_t encode_entries(uint64_t first_index, uint64_t max_bytes, std::string& output) const;

 private:
  struct Slot {
    LogEntry entry;
    // The encoded size of all entries up to this one, discarded ones included.
    uint64_t end_offset;
  };
  struct IndexedMembership {
    uint64_t index;
    Membership membership;
  };

  uint64_t get_end_offset(uint64_t index) const;

  LogPosition base_;
  uint64_t base_offset_ = 0;
  std::deque<Slot> entries_;
  std::deque<LogPosition> term_starts_;
  // The first one is in effect at the base.
  std::vector<IndexedMembership> memberships_;
};

}  // namespace quorumfs::raft
