// Compares RangeSet with a bit set, on random sequences of operations.
#include "common/range_set.h"

#include <rapidcheck.h>

#include <bitset>

#include "proto/common.pb.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr uint64_t kOffsetCount = 48;
using Model = std::bitset<kOffsetCount>;

struct ModelledSet {
  RangeSet ranges;
  Model model;
};

// Includes empty and reversed ranges.
Range generate_range() {
  const auto generator = rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, kOffsetCount + 1));
  const uint64_t begin = *generator;
  return {begin, *rc::gen::arbitrary<bool>() ? *generator : std::min(begin + 2, kOffsetCount)};
}

Model to_model(Range range) {
  Model model;
  for (uint64_t offset = range.begin; offset < range.end; ++offset) model.set(offset);
  return model;
}

// Also asserts that the representation is canonical.
Model to_model(const RangeSet& ranges) {
  Model model;
  std::optional<uint64_t> previous_end;
  for (const Range& range : ranges) {
    RC_ASSERT(range.begin < range.end && (!previous_end || *previous_end < range.begin));
    previous_end = range.end;
    model |= to_model(range);
  }
  return model;
}

ModelledSet generate_set() {
  ModelledSet set;
  for (const bool is_addition : *rc::gen::arbitrary<std::vector<bool>>()) {
    const Range range = generate_range();
    if (is_addition) {
      set.ranges.add(range);
      set.model |= to_model(range);
    } else {
      set.ranges.remove(range);
      set.model &= ~to_model(range);
    }
    RC_ASSERT(to_model(set.ranges) == set.model);
  }
  return set;
}

TEST(RangeSetTest, QueriesMatchModel) {
  EXPECT_TRUE(rc::check([] {
    const auto [ranges, model] = generate_set();
    const Range range = generate_range();
    RC_ASSERT(ranges.contains(range) == (to_model(range) & ~model).none());
    RC_ASSERT(to_model(ranges.get_intersection(range)) == (model & to_model(range)));
    RC_ASSERT(ranges.get_total_length() == model.count());
    RC_ASSERT(ranges.empty() == model.none());
  }));
}

TEST(RangeSetTest, SetOperationsMatchModel) {
  EXPECT_TRUE(rc::check([] {
    const ModelledSet left = generate_set();
    const ModelledSet right = generate_set();
    RC_ASSERT(to_model(left.ranges.get_intersection(right.ranges)) == (left.model & right.model));
    RC_ASSERT(to_model(left.ranges.get_difference(right.ranges)) == (left.model & ~right.model));
    RC_ASSERT((left.ranges == right.ranges) == (left.model == right.model));
    RangeSet result = left.ranges;
    result.add(right.ranges);
    RC_ASSERT(to_model(result) == (left.model | right.model));
    result.remove(left.ranges);
    RC_ASSERT(to_model(result) == (right.model & ~left.model));
  }));
}

TEST(RangeSetTest, ProtoConversionPreservesSet) {
  EXPECT_TRUE(rc::check([] {
    const auto [ranges, model] = generate_set();
    RC_ASSERT(to_model(get_value(RangeSet::from_proto(ranges.to_proto()))) == model);
  }));
}

TEST(RangeSetTest, UnsortedOrUnpairedBoundsAreRefused) {
  for (const auto& bounds : std::vector<std::vector<uint64_t>>{{1}, {2, 1}, {0, 5, 4, 6}}) {
    proto::RangeList list;
    list.mutable_bounds()->Add(bounds.begin(), bounds.end());
    EXPECT_TRUE(is_error(RangeSet::from_proto(list), ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace quorumfs
