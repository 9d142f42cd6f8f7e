#include "raft/durable_state.h"

#include <gtest/gtest.h>

#include "support/result_assertions.h"

namespace quorumfs::raft {
namespace {

LogEntry make_entry(uint64_t term) {
  return {term, EntryKind::kCommand, Buffer::copy_from("data")};
}

LogEntry make_membership_entry(std::vector<NodeId> voter_ids) {
  return {1, EntryKind::kMembership,
          Buffer::copy_from(make_membership(voter_ids).SerializeAsString())};
}

TEST(LogEntryTest, TruncatedOrUnknownEntryIsRefused) {
  std::string encoded;
  encode_entry(make_entry(3), encoded);
  EXPECT_EQ(get_value(decode_entries(encoded)).at(0).data.get_view(), "data");
  for (size_t length = 1; length < encoded.size(); ++length) {
    EXPECT_TRUE(is_error(decode_entries(encoded.substr(0, length)), ErrorCode::kCorruption));
  }
  encoded[8] = 9;
  EXPECT_TRUE(is_error(decode_entries(encoded), ErrorCode::kCorruption));
}

TEST(LogTest, TruncationRestoresEarlierMembership) {
  Log log({}, {});
  log.append(make_membership_entry({1}));
  log.append(make_membership_entry({1, 2}));
  log.discard_prefix(1);
  EXPECT_EQ(log.get_memberships_from(1).size(), 2);
  EXPECT_TRUE(is_voter(log.get_membership(), 2));
  log.truncate(2);
  EXPECT_TRUE(is_voter(log.get_membership(), 1));
  EXPECT_FALSE(is_voter(log.get_membership(), 2));
}

TEST(LogTest, SuffixStartRespectsByteCount) {
  Log log({1, 10}, {});
  for (int i = 0; i < 5; ++i) log.append(make_entry(1));
  const size_t entry_bytes = get_encoded_size(make_entry(1));
  EXPECT_EQ(log.find_suffix_start(0), 15);
  EXPECT_EQ(log.find_suffix_start(2 * entry_bytes), 13);
  EXPECT_EQ(log.find_suffix_start(3 * entry_bytes - 1), 13);
  EXPECT_EQ(log.find_suffix_start(100 * entry_bytes), 10);
}

TEST(DurableStateTest, CompletionOfTruncatedWriteDoesNotCoverReplacement) {
  DurableState state = get_value(DurableState::from_proto({}));
  state.append(make_entry(1));
  state.append(make_entry(1));
  ASSERT_TRUE(state.take_write());
  state.truncate(2);
  state.append(make_entry(2));
  ASSERT_TRUE(state.take_write());
  state.complete_write();
  EXPECT_EQ(state.get_durable_index(), 1);
  state.complete_write();
  EXPECT_EQ(state.get_durable_index(), 2);
}

TEST(DurableStateTest, WriteThatLeavesGapIsRefused) {
  DurableState state = get_value(DurableState::from_proto({}));
  proto::RaftWrite write;
  write.set_first_index(2);
  encode_entry(make_entry(1), *write.mutable_entries());
  EXPECT_TRUE(is_error(state.replay_write(write), ErrorCode::kCorruption));
}

}  // namespace
}  // namespace quorumfs::raft
