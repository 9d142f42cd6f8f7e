#include "raft/log.h"

#include <algorithm>

namespace quorumfs::raft {

Log::Log(LogPosition base, Membership base_membership, const TermStarts& term_starts)
    : base_(base) {
  for (const proto::TermStart& start : term_starts)
    term_starts_.push_back({start.term(), start.index()});
  memberships_.push_back({base.index, std::move(base_membership)});
}

uint64_t Log::get_term(uint64_t index) const {
  return index == base_.index ? base_.term : get_entry(index).term;
}

const LogEntry& Log::get_entry(uint64_t index) const {
  QFS_CHECK(index > base_.index && index <= get_last_index());
  return entries_[index - base_.index - 1].entry;
}

bool Log::contains(LogPosition position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_term(position.index) == position.term;
}

uint64_t Log::get_end_offset(uint64_t index) const {
  return index <= base_.index ? base_offset_ : entries_[index - base_.index - 1].end_offset;
}

uint64_t Log::get_bytes_after(uint64_t index) const {
  return get_end_offset(get_last_index()) - get_end_offset(index);
}

uint64_t Log::find_suffix_start(uint64_t byte_count) const {
  if (get_bytes_after(base_.index) <= byte_count) return base_.index;
  const uint64_t offset = entries_.back().end_offset - byte_count;
  const auto slot = std::ranges::lower_bound(entries_, offset, {}, &Slot::end_offset);
  return base_.index + 1 + (slot - entries_.begin());
}

std::vector<Membership> Log::get_memberships_from(uint64_t index) const {
  std::vector<Membership> result;
  for (const IndexedMembership& item : memberships_) {
    if (item.index <= index) result.clear();
    result.push_back(item.membership);
  }
  return result;
}

Log::TermStarts Log::get_term_starts(uint64_t index) const {
  TermStarts term_starts;
  for (const LogPosition& position : term_starts_) {
    if (position.index > index) break;
    proto::TermStart& start = *term_starts.Add();
    start.set_term(position.term);
    start.set_index(position.index);
  }
  return term_starts;
}

void Log::append(LogEntry entry) {
  if (entry.term != get_last_position().term) {
    term_starts_.push_back({entry.term, get_last_index() + 1});
  }
  if (entry.kind == EntryKind::kMembership) {
    Membership membership;
    QFS_CHECK(membership.ParseFromArray(entry.data.data(), static_cast<int>(entry.data.size())));
    memberships_.push_back({get_last_index() + 1, std::move(membership)});
  }
  const uint64_t end_offset = get_end_offset(get_last_index()) + get_encoded_size(entry);
  entries_.push_back({std::move(entry), end_offset});
}

void Log::truncate(uint64_t first_index) {
  QFS_CHECK(first_index > base_.index);
  while (get_last_index() >= first_index) entries_.pop_back();
  while (memberships_.back().index >= first_index) memberships_.pop_back();
  while (!term_starts_.empty() && term_starts_.back().index >= first_index) term_starts_.pop_back();
}

void Log::discard_prefix(uint64_t index) {
  if (index <= base_.index) return;
  const LogPosition new_base{get_term(index), index};
  base_offset_ = get_end_offset(index);
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(index - base_.index));
  base_ = new_base;
  while (memberships_.size() > 1 && memberships_[1].index <= index) {
    memberships_.erase(memberships_.begin());
  }
}

void Log::discard_term_starts(uint64_t replicated_index) {
  while (term_starts_.size() > kMinTermStartCount && term_starts_[1].index <= replicated_index) {
    term_starts_.pop_front();
  }
}

uint64_t Log::encode_entries(uint64_t first_index, uint64_t max_bytes, std::string& output) const {
  output.reserve(std::min(max_bytes, get_bytes_after(first_index - 1)));
  uint64_t index = first_index;
  for (; index <= get_last_index() && output.size() < max_bytes; ++index) {
    encode_entry(get_entry(index), output);
  }
  return index - 1;
}

}  // namespace quorumfs::raft
