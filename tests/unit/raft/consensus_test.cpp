// Rules whose violation needs an interleaving that random faults rarely produce.
#include "raft/consensus.h"

#include <gtest/gtest.h>

#include "support/result_assertions.h"

namespace quorumfs::raft {
namespace {

// Node 1 of three, in term 2, with an uncommitted entry of that term at index 2.
class ConsensusTest : public testing::Test {
 protected:
  explicit ConsensusTest(StartMode mode = StartMode::kFounding)
      : consensus_(1, {}, make_state(), mode, 1, now_) {}

  static DurableState make_state() {
    proto::RaftState state;
    state.set_term(2);
    state.set_base_term(1);
    state.set_base_index(1);
    *state.mutable_base_membership() = make_membership(std::vector<NodeId>{1, 2, 3});
    encode_entry({.term = 2}, *state.mutable_entries());
    return get_value(DurableState::from_proto(state));
  }

  static Message make_message(proto::RaftMessageType type, uint64_t term, LogPosition position = {},
                              uint64_t sequence = 1) {
    Message message;
    message.set_type(type);
    message.set_term(term);
    message.set_sequence(sequence);
    set_log_position(message, position);
    return message;
  }

  std::vector<OutgoingMessage> take_messages() {
    consensus_.advance();
    std::vector<OutgoingMessage> messages;
    consensus_.take_messages(messages);
    return messages;
  }

  // Completes all writes, and returns the first message that follows.
  Message persist_and_take_message() {
    consensus_.advance();
    while (consensus_.take_write()) consensus_.complete_write();
    return take_messages().at(0).message;
  }

  Message expire_timer() {
    consensus_.set_time(now_ = consensus_.get_next_deadline());
    return persist_and_take_message();
  }

  Message exchange(NodeId sender_id, const Message& message) {
    consensus_.handle_message(sender_id, message);
    return persist_and_take_message();
  }

  void become_leader() {
    const Message pre_vote = expire_timer();
    const Message vote =
        exchange(2, make_message(proto::RAFT_PRE_VOTE_RESPONSE, 2, {}, pre_vote.sequence()));
    exchange(2, make_message(proto::RAFT_VOTE_RESPONSE, 3, {}, vote.sequence()));
    ASSERT_EQ(consensus_.get_role(), Role::kLeader);
  }

  void acknowledge(uint64_t index) {
    Message response = make_message(proto::RAFT_APPEND_RESPONSE, 3, {0, index});
    response.set_incarnation(7);
    consensus_.handle_message(2, response);
    consensus_.advance();
  }

  TimePoint now_{1h};
  Consensus consensus_;
};

TEST_F(ConsensusTest, EntryOfEarlierTermIsNotCommittedByCountingReplicas) {
  become_leader();
  acknowledge(2);
  EXPECT_EQ(consensus_.get_commit_index(), 1);
  EXPECT_FALSE(consensus_.get_leader()->change_membership(4, MemberRole::kLearner));
  acknowledge(3);
  EXPECT_EQ(consensus_.get_commit_index(), 3);
}

TEST_F(ConsensusTest, VoteIsSentOnlyOnceItIsDurable) {
  consensus_.handle_message(2, make_message(proto::RAFT_VOTE, 3, {2, 2}));
  EXPECT_TRUE(take_messages().empty());
  EXPECT_EQ(consensus_.take_write().value().voted_for(), 2);
  EXPECT_TRUE(take_messages().empty());
  consensus_.complete_write();
  EXPECT_FALSE(take_messages().at(0).message.is_rejected());
  EXPECT_TRUE(exchange(3, make_message(proto::RAFT_VOTE, 3, {2, 2})).is_rejected());
}

TEST_F(ConsensusTest, EntryIsAcknowledgedOnlyOnceItIsDurable) {
  Message append = make_message(proto::RAFT_APPEND, 2, {2, 2});
  encode_entry({.term = 2}, *append.mutable_entries());
  consensus_.handle_message(2, append);
  EXPECT_EQ(take_messages().at(0).message.log_index(), 2);
  EXPECT_EQ(persist_and_take_message().log_index(), 3);
}

class RestartTest : public ConsensusTest {
 protected:
  RestartTest() : ConsensusTest(StartMode::kRestart) {}

  void answer_poll(const Message& poll, uint64_t term, LogPosition position) {
    for (const NodeId node_id : {2, 3}) {
      consensus_.handle_message(node_id, make_message(proto::RAFT_RECOVERY_POLL_RESPONSE, term,
                                                      position, poll.sequence()));
    }
  }
};

TEST_F(RestartTest, ReplicaVotesOnlyAboveFencedTermAndPolledPosition) {
  const Message first_poll = expire_timer();
  answer_poll(first_poll, 5, {5, 8});
  const Message second_poll = persist_and_take_message();
  EXPECT_EQ(second_poll.term(), 6);
  EXPECT_TRUE(exchange(2, make_message(proto::RAFT_VOTE, 6, {5, 9})).is_rejected());
  answer_poll(second_poll, 6, {5, 9});
  consensus_.advance();
  ASSERT_FALSE(consensus_.is_recovering());
  EXPECT_TRUE(exchange(2, make_message(proto::RAFT_VOTE, 6, {5, 9})).is_rejected());
  EXPECT_TRUE(exchange(2, make_message(proto::RAFT_VOTE, 7, {5, 8})).is_rejected());
  EXPECT_FALSE(exchange(2, make_message(proto::RAFT_VOTE, 7, {5, 9})).is_rejected());
}

}  // namespace
}  // namespace quorumfs::raft
