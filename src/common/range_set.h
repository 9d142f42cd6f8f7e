#pragma once

#include <cstdint>
#include <vector>

#include "common/result.h"

namespace quorumfs {

namespace proto {
class RangeList;
}

// The half-open interval [begin, end).
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t get_length() const { return end - begin; }
  bool operator==(const Range&) const = default;
};

// A set of offsets, kept as sorted ranges that neither overlap nor touch.
class RangeSet {
 public:
  RangeSet() = default;
  explicit RangeSet(Range range) { add(range); }

  // Errors: kInvalidArgument if the bounds are not sorted pairs.
  static Result<RangeSet> from_proto(const proto::RangeList& list);
  proto::RangeList to_proto() const;

  void add(Range range);
  void add(const RangeSet& other);
  void remove(Range range);
  void remove(const RangeSet& other);

  bool contains(Range range) const;
  RangeSet get_intersection(const RangeSet& other) const;
  RangeSet get_intersection(Range range) const;
  // Returns the offsets that are in this set and not in `other`.
  RangeSet get_difference(const RangeSet& other) const;
  uint64_t get_total_length() const;

  const std::vector<Range>& get_ranges() const { return ranges_; }
  auto begin() const { return ranges_.begin(); }
  auto end() const { return ranges_.end(); }
  bool empty() const { return ranges_.empty(); }
  bool operator==(const RangeSet&) const = default;

 private:
  std::vector<Range> ranges_;
};

}  // namespace quorumfs
