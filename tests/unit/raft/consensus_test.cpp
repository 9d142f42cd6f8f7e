// Rules whose violation needs an interleaving that random faults rarely produce.
#include "raft/consensus.h"

#include <gtest/gtest.h>

#include "support/known_issue.h"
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

TEST_F(ConsensusTest, PreVoteIsIgnoredUntilTheCandidateCanHaveTheVote) {
  const Message pre_vote = make_message(proto::RAFT_PRE_VOTE, 3, {2, 2});
  consensus_.handle_message(2, make_message(proto::RAFT_VOTE, 3, {2, 2}));
  ASSERT_TRUE(consensus_.take_write());
  consensus_.set_time(now_ += 100ms);
  consensus_.handle_message(3, pre_vote);
  consensus_.complete_write();
  consensus_.handle_message(3, pre_vote);
  const std::vector<OutgoingMessage> messages = take_messages();
  ASSERT_EQ(messages.size(), 1);
  EXPECT_EQ(messages[0].message.type(), proto::RAFT_VOTE_RESPONSE);

  consensus_.set_time(now_ += Options().heartbeat_interval);
  const Message response = exchange(3, pre_vote);
  EXPECT_EQ(response.type(), proto::RAFT_PRE_VOTE_RESPONSE);
  EXPECT_FALSE(response.is_rejected());
}

// Node 2 is the silent leader. Two campaigns in one term would split the votes.
TEST_F(ConsensusTest, VoterThatGrantsAPreVoteAbandonsItsTakeover) {
  exchange(2, make_message(proto::RAFT_APPEND, 2, {2, 2}));
  // Node 3 first answers once the leader no longer counts as live.
  const TimePoint first_response_time = now_ + Options().election_timeout * 2 / 3;
  std::deque<Message> requests;
  for (const TimePoint end_time = now_ + Options().election_timeout;
       requests.empty() || requests.front().type() != proto::RAFT_TAKEOVER;) {
    ASSERT_LT(now_, end_time);
    consensus_.set_time(now_ += 1ms);
    if (now_ >= first_response_time && !requests.empty()) {
      consensus_.handle_message(
          3, make_message(proto::RAFT_PING_RESPONSE, 2, {}, requests.front().sequence()));
      requests.pop_front();
    }
    for (const OutgoingMessage& outgoing : take_messages()) {
      if (outgoing.destination == 3) requests.push_back(outgoing.message);
    }
  }
  ASSERT_FALSE(exchange(3, make_message(proto::RAFT_PRE_VOTE, 2, {2, 2})).is_rejected());
  consensus_.handle_message(
      3, make_message(proto::RAFT_TAKEOVER_RESPONSE, 2, {2, 2}, requests.front().sequence()));
  consensus_.advance();
  EXPECT_EQ(consensus_.get_term(), 2);
}

TEST_F(ConsensusTest, EntryIsAcknowledgedOnlyOnceItIsDurable) {
  Message append = make_message(proto::RAFT_APPEND, 2, {2, 2});
  encode_entry({.term = 2}, *append.mutable_entries());
  consensus_.handle_message(2, append);
  EXPECT_EQ(take_messages().at(0).message.log_index(), 2);
  EXPECT_EQ(persist_and_take_message().log_index(), 3);
}

// Node 1 has committed its entry at index 2. Node 3 leads term 3 without that entry.
class ConflictTest : public ConsensusTest {
 protected:
  ConflictTest() {
    Message append = make_message(proto::RAFT_APPEND, 2, {2, 2});
    append.set_commit_index(2);
    exchange(2, append);
  }

  void expect_conflict(const Message& append) {
    const LogPosition last_position = consensus_.get_log().get_last_position();
    consensus_.handle_message(3, append);
    EXPECT_EQ(consensus_.get_conflict_index(), 2);
    EXPECT_FALSE(consensus_.needs_snapshot());
    consensus_.handle_message(3, make_message(proto::RAFT_VOTE, 4, {3, 9}));
    consensus_.set_time(now_ + 1min);
    consensus_.advance();
    while (consensus_.take_write()) consensus_.complete_write();
    EXPECT_TRUE(take_messages().empty());
    EXPECT_EQ(consensus_.get_log().get_last_position(), last_position);
  }

  static Message make_conflicting_append() {
    Message append = make_message(proto::RAFT_APPEND, 3, {1, 1});
    for (int i = 0; i < 3; ++i) encode_entry({.term = 3}, *append.mutable_entries());
    return append;
  }
};

TEST_F(ConflictTest, EntryThatReplacesCommittedOneStopsReplica) {
  expect_conflict(make_conflicting_append());
}

TEST_F(ConflictTest, EntryThatReplacesDiscardedOneStopsReplica) {
  Message append = make_message(proto::RAFT_APPEND, 2, {2, 2});
  encode_entry({.term = 2}, *append.mutable_entries());
  append.set_commit_index(3);
  exchange(2, append);
  consensus_.discard_log_prefix(3);
  expect_conflict(make_conflicting_append());
}

TEST_F(ConflictTest, SnapshotOfALaterLeaderStopsReplica) {
  proto::RaftState state;
  state.set_base_term(1);
  state.set_base_index(1);
  DurableState leader_state = DurableState::from_proto(state).value();
  for (const uint64_t term : {3, 3, 3, 4, 4}) leader_state.append({.term = term});
  const Log restarted_log = DurableState::from_proto(leader_state.to_proto(6)).value().get_log();
  Message append = make_message(proto::RAFT_APPEND, 4, restarted_log.get_base());
  append.set_offers_snapshot(true);
  append.set_term_start_index(5);
  *append.mutable_term_starts() = restarted_log.get_term_starts(6);
  expect_conflict(append);
}

TEST_F(ConflictTest, SnapshotAfterMoreThan256TermsStopsReplica) {
  Log leader_log({1, 1}, Membership());
  const uint64_t last_term = 3 + 4 * Log::kMinTermStartCount;
  for (uint64_t term = 3; term <= last_term; ++term) leader_log.append({.term = term});
  leader_log.discard_prefix(leader_log.get_last_index());
  leader_log.discard_term_starts(/*replicated_index=*/1);
  Message append = make_message(proto::RAFT_APPEND, last_term, leader_log.get_last_position());
  append.set_offers_snapshot(true);
  append.set_term_start_index(leader_log.get_last_index());
  *append.mutable_term_starts() = leader_log.get_term_starts(leader_log.get_last_index());
  expect_conflict(append);
}

TEST_F(ConflictTest, OldTermsAreForgottenOnlyOnceEveryMemberHasThem) {
  const uint64_t last_term = 2 * Log::kMinTermStartCount;
  Message append = make_message(proto::RAFT_APPEND, last_term, {2, 2});
  for (uint64_t term = 3; term <= last_term; ++term) {
    encode_entry({.term = term}, *append.mutable_entries());
  }
  const uint64_t last_index = last_term;
  append.set_commit_index(last_index);
  const auto count_term_starts = [&](uint64_t replicated_index) {
    append.set_replicated_index(replicated_index);
    consensus_.handle_message(2, append);
    consensus_.advance();
    consensus_.discard_log_prefix(last_index);
    return consensus_.get_log().get_term_starts(last_index).size();
  };
  EXPECT_EQ(count_term_starts(0), last_term - 1);
  EXPECT_EQ(count_term_starts(last_index), Log::kMinTermStartCount);
}

TEST_F(ConflictTest, HeartbeatAfterReplacedEntryStopsReplica) {
  expect_conflict(make_message(proto::RAFT_APPEND, 3, {3, 2}));
}

TEST_F(ConflictTest, OfferOfSnapshotWithoutCommittedEntryStopsReplica) {
  Message append = make_message(proto::RAFT_APPEND, 3, {3, 9});
  append.set_offers_snapshot(true);
  append.set_term_start_index(2);
  expect_conflict(append);
}

TEST_F(ConflictTest, OtherEntryOfTheSameTermStopsReplica) {
  // The leader has resumed from an old snapshot of its memory, together with a quorum.
  Message append = make_message(proto::RAFT_APPEND, 2, {1, 1});
  encode_entry({.term = 2, .data = Buffer::copy_from("other")}, *append.mutable_entries());
  consensus_.handle_message(2, append);
  check_known_issue(consensus_.get_conflict_index() == 2,
                    "entries are compared only by their terms; conflict_index",
                    consensus_.get_conflict_index());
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
  const uint64_t fenced_term = second_poll.term();
  EXPECT_GT(fenced_term, 5);
  EXPECT_TRUE(exchange(2, make_message(proto::RAFT_VOTE, fenced_term, {5, 9})).is_rejected());
  answer_poll(second_poll, fenced_term, {5, 9});
  consensus_.advance();
  ASSERT_FALSE(consensus_.is_recovering());
  EXPECT_TRUE(exchange(2, make_message(proto::RAFT_VOTE, fenced_term, {5, 9})).is_rejected());
  EXPECT_TRUE(exchange(2, make_message(proto::RAFT_VOTE, fenced_term + 1, {5, 8})).is_rejected());
  EXPECT_FALSE(exchange(2, make_message(proto::RAFT_VOTE, fenced_term + 1, {5, 9})).is_rejected());
}

TEST_F(RestartTest, TwoStartsFromTheSameStateFenceDifferentTerms) {
  answer_poll(expire_timer(), 5, {5, 8});
  const uint64_t first_term = persist_and_take_message().term();
  std::destroy_at(&consensus_);
  std::construct_at(&consensus_, 1, Options(), make_state(), StartMode::kRestart, /*seed=*/2, now_);
  answer_poll(expire_timer(), 5, {5, 8});
  EXPECT_NE(persist_and_take_message().term(), first_term);
}

TEST_F(RestartTest, PositionOfResponderThatIsNoVoterIsNotRequired) {
  answer_poll(expire_timer(), 5, {5, 8});
  const Message poll = persist_and_take_message();
  const uint64_t fenced_term = poll.term();
  consensus_.handle_message(
      4, make_message(proto::RAFT_RECOVERY_POLL_RESPONSE, fenced_term, {5, 9}, poll.sequence()));
  answer_poll(poll, fenced_term, {5, 8});
  consensus_.advance();
  EXPECT_FALSE(exchange(2, make_message(proto::RAFT_VOTE, fenced_term + 1, {5, 8})).is_rejected());
}

TEST_F(RestartTest, PositionOfVoterThatLacksItsPromotionIsNotRequired) {
  answer_poll(expire_timer(), 5, {5, 8});
  const Message poll = persist_and_take_message();
  const uint64_t fenced_term = poll.term();
  answer_poll(poll, fenced_term, {5, 8});
  Message response =
      make_message(proto::RAFT_RECOVERY_POLL_RESPONSE, fenced_term, {5, 10}, poll.sequence());
  *response.add_memberships() = consensus_.get_log().get_membership();
  consensus_.handle_message(4, response);
  set_log_position(response, {5, 9});
  *response.mutable_memberships(0) = assign_role(response.memberships(0), 3, MemberRole::kLearner);
  consensus_.handle_message(3, response);
  consensus_.advance();
  EXPECT_FALSE(exchange(2, make_message(proto::RAFT_VOTE, fenced_term + 1, {5, 8})).is_rejected());
}

}  // namespace
}  // namespace quorumfs::raft
