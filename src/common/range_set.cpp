#include "common/range_set.h"

#include <algorithm>

#include "proto/common.pb.h"

namespace quorumfs {

Result<RangeSet> RangeSet::from_proto(const proto::RangeList& list) {
  if (list.bounds_size() % 2 != 0 || !std::ranges::is_sorted(list.bounds())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "range list of {} bounds is not a sorted sequence of pairs",
                      list.bounds_size());
  }
  RangeSet set;
  for (int i = 0; i < list.bounds_size(); i += 2) set.add({list.bounds(i), list.bounds(i + 1)});
  return set;
}

proto::RangeList RangeSet::to_proto() const {
  proto::RangeList list;
  for (const Range& range : ranges_) {
    list.add_bounds(range.begin);
    list.add_bounds(range.end);
  }
  return list;
}

void RangeSet::add(Range range) {
  if (range.begin >= range.end) return;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::upper_bound(first, ranges_.end(), range.end, {}, &Range::begin);
  if (first == last) {
    ranges_.insert(first, range);
    return;
  }
  *first = {std::min(range.begin, first->begin), std::max(range.end, (last - 1)->end)};
  ranges_.erase(first + 1, last);
}

void RangeSet::add(const RangeSet& other) {
  for (const Range& range : other) add(range);
}

void RangeSet::remove(Range range) {
  if (range.begin >= range.end) return;
  const auto first = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::lower_bound(first, ranges_.end(), range.end, {}, &Range::begin);
  if (first == last) return;
  const Range head{first->begin, range.begin};
  const Range tail{range.end, (last - 1)->end};
  ranges_.erase(first, last);
  add(head);
  add(tail);
}

void RangeSet::remove(const RangeSet& other) { *this = get_difference(other); }

bool RangeSet::contains(Range range) const {
  if (range.begin >= range.end) return true;
  const auto candidate = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  return candidate != ranges_.end() && candidate->begin <= range.begin &&
         range.end <= candidate->end;
}

RangeSet RangeSet::get_intersection(Range range) const {
  RangeSet intersection;
  for (auto current = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
       current != ranges_.end() && current->begin < range.end; ++current) {
    intersection.add({std::max(range.begin, current->begin), std::min(range.end, current->end)});
  }
  return intersection;
}

RangeSet RangeSet::get_intersection(const RangeSet& other) const {
  RangeSet intersection;
  for (const Range& range : other) intersection.add(get_intersection(range));
  return intersection;
}

RangeSet RangeSet::get_difference(const RangeSet& other) const {
  RangeSet difference;
  for (const Range& range : ranges_) {
    uint64_t begin = range.begin;
    for (const Range& removed : other.get_intersection(range)) {
      difference.add({begin, removed.begin});
      begin = removed.end;
    }
    difference.add({begin, range.end});
  }
  return difference;
}

uint64_t RangeSet::get_total_length() const {
  uint64_t total_length = 0;
  for (const Range& range : ranges_) total_length += range.get_length();
  return total_length;
}

}  // namespace quorumfs
