#include "common/state_codec.h"

#include <gtest/gtest.h>

#include <map>

namespace quorumfs {
namespace {

struct OldState {
  auto get_state_fields() { return std::tie(number, names, ranges, time); }

  int number = 0;
  std::map<FileHandle, std::string> names;
  RangeSet ranges;
  std::optional<TimePoint> time;
};

struct NewState : OldState {
  auto get_state_fields() { return std::tie(number, names, ranges, time, added_number); }

  int added_number = 7;
};

std::string encode_state(const auto& state) {
  StateEncoder encoder;
  encoder.encode_values(state);
  return encoder.get_bytes();
}

OldState make_old_state() {
  return {-1, {{{UINT64_MAX, 2}, "name"}}, RangeSet({3, 300}), TimePoint::min()};
}

TEST(StateCodecTest, AppendedMemberKeepsItsDefault) {
  OldState expected = make_old_state();
  std::vector<NewState> decoded;
  ASSERT_TRUE(StateDecoder(encode_state(std::vector(2, expected))).decode_values(decoded));
  EXPECT_TRUE(decoded.at(1).OldState::get_state_fields() == expected.get_state_fields());
  EXPECT_EQ(decoded.at(1).added_number, 7);
}

TEST(StateCodecTest, FieldCountIsThatOfTheEncodedState) {
  const std::string bytes = encode_state(make_old_state());
  StateDecoder decoder(bytes);
  EXPECT_EQ(decoder.peek_field_count(), 4);
  NewState decoded;
  EXPECT_TRUE(decoder.decode_values(decoded));
}

TEST(StateCodecTest, StateOfALaterReleaseIsRefused) {
  OldState decoded;
  EXPECT_FALSE(StateDecoder(encode_state(NewState())).decode_values(decoded));
}

TEST(StateCodecTest, EveryTruncationIsRefused) {
  const std::string bytes = encode_state(make_old_state());
  for (size_t length = 0; length < bytes.size(); ++length) {
    OldState decoded;
    EXPECT_FALSE(StateDecoder(bytes.substr(0, length)).decode_values(decoded))
        << "length=" << length;
  }
}

}  // namespace
}  // namespace quorumfs
