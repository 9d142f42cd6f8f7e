/* The restart rule of src/raft, for one entry and one election.
 *
 * The leader of term 1 replicates the entry. A candidate that lacks it campaigns in ELECTION_TERM,
 * with WITH_RIVAL against one that has it. OLD_DISK_COUNT voters may lose their term, vote and log
 * at any time and any number of times. An acknowledgement or a vote counts for ever once it is
 * sent, and no step is forced, which covers every delay, loss and partition.
 *
 * The other voters are interchangeable, so only their number in each state is stored. Their terms
 * only rise and their logs are fixed after term 1, so each phase of a poll can be one step.
 * REPLACED_COUNT of them never get the entry, and have been replaced before the first rollback. They
 * learn that from the cluster map, and answer no poll.
 * Entries of later leaders, learners, snapshots and timers are left to the simulations.
 */
#ifndef VOTER_COUNT
#define VOTER_COUNT 9
#endif
#ifndef OLD_DISK_COUNT
#define OLD_DISK_COUNT 2
#endif
#ifndef REPLACED_COUNT
#define REPLACED_COUNT 0
#endif
#ifndef ELECTION_TERM
#define ELECTION_TERM 3
#endif
/* get_poll_size() */
#ifndef POLL_SIZE
#define POLL_SIZE (VOTER_COUNT / 2 + 2)
#endif
#define QUORUM_SIZE (VOTER_COUNT / 2 + 1)
#ifdef ENTRY_REMOVES_VOTER
#define COMMIT_QUORUM_SIZE ((VOTER_COUNT - 1) / 2 + 1)
#else
#define COMMIT_QUORUM_SIZE QUORUM_SIZE
#endif

typedef Voter {
  byte term = 1;
  bool has_entry;
  bool has_voted;
  bool is_recovering;
  /* RecoveryPoll::Bounds */
  byte fenced_term;
  bool requires_entry;
  /* History, which a rollback does not erase. */
  bool was_rolled_back;
  bool sent_acknowledgement;
  bool sent_vote;
  bool sent_rival_vote
}
Voter voters[OLD_DISK_COUNT];

/* Intact voters by term. Those that have voted stay counted in ELECTION_TERM. */
byte lacking_counts[ELECTION_TERM + 1];
byte holding_counts[ELECTION_TERM + 1];
/* Of all terms, without the replaced ones. */
byte lacking_member_count = VOTER_COUNT - OLD_DISK_COUNT - REPLACED_COUNT;
byte voted_lacking_count;
byte voted_holding_count;

/* Distinct senders, of both kinds. */
byte acknowledgement_count;
byte vote_count;
byte rival_vote_count;
bool has_campaign_started;

/* Temporary values, which are 0 between steps. */
byte index;
byte response_count;
byte lacking_response_count;
hidden byte is_committed_entry_kept, has_one_leader_per_term, is_read_current, is_poll_unused;

inline clear_temporaries() {
  index = 0; response_count = 0; lacking_response_count = 0
}

inline count_once(was_sent, count) {
  count = count + !was_sent;
  was_sent = true
}

/* Counts the voters that have a term from min_term to max_term and are not recovering. */
inline count_active_voters(min_term, max_term) {
  for (index : min_term .. max_term) {
    response_count = response_count + lacking_counts[index] + holding_counts[index]
  }
  for (index : 0 .. OLD_DISK_COUNT - 1) {
    response_count = response_count + (!voters[index].is_recovering &&
        voters[index].term >= min_term && voters[index].term <= max_term)
  }
}

/* Counts the voters that can answer a poll with a term from min_term to max_term. One that was
 * rolled back may have answered with any term and without the entry. */
inline count_poll_responses(min_term, max_term) {
  for (index : min_term .. max_term) {
    response_count = response_count + lacking_counts[index] + holding_counts[index];
    lacking_response_count = lacking_response_count + lacking_counts[index]
  }
#ifndef WITHOUT_MAP_VERIFICATION
  if
  :: lacking_response_count > lacking_member_count ->
     response_count = response_count - lacking_response_count + lacking_member_count;
     lacking_response_count = lacking_member_count
  :: else
  fi;
#endif
  for (index : 0 .. OLD_DISK_COUNT - 1) {
    if
    :: index != voter_index && (voters[index].was_rolled_back ||
           (voters[index].term >= min_term && voters[index].term <= max_term)) ->
       response_count++;
       lacking_response_count = lacking_response_count +
           (voters[index].was_rolled_back || !voters[index].has_entry)
    :: else
    fi
  }
}

#define self voters[voter_index]

inline poll_terms(highest_term) {
  count_poll_responses(1, highest_term);
  if
  :: response_count >= POLL_SIZE ->
     self.fenced_term = highest_term + 1;
     self.term = self.fenced_term
  :: else
  fi;
  clear_temporaries()
}

inline poll_positions(finds_entry) {
#ifdef WITHOUT_FENCE
  count_poll_responses(1, ELECTION_TERM);
#else
  count_poll_responses(self.fenced_term, ELECTION_TERM);
#endif
  if
  :: (finds_entry -> response_count : lacking_response_count) >= POLL_SIZE ->
#ifndef WITHOUT_POSITION_BOUND
     self.requires_entry = finds_entry;
#endif
     self.is_recovering = false
  :: else
  fi;
  clear_temporaries()
}

/* The leader's empty entry is the modelled entry or a later one. If it were an earlier one, both
 * the entry and the campaign would follow the restart, and the voter would have forgotten neither. */
inline recover_with_leader() {
#ifdef RECOVERY_BY_HEARTBEAT
  count_active_voters(1, 1);
#else
  response_count = acknowledgement_count - self.sent_acknowledgement;
#endif
  if
  :: response_count >= COMMIT_QUORUM_SIZE -> self.requires_entry = true; self.is_recovering = false
  :: else
  fi;
  clear_temporaries()
}

#ifdef VOTE_IN_FENCED_TERM
#define is_term_allowed true
#else
#define is_term_allowed (self.fenced_term < ELECTION_TERM)
#endif
#define may_vote (has_campaign_started && !self.is_recovering && !self.has_voted && \
                  self.term == ELECTION_TERM && is_term_allowed)

proctype run_voter_with_old_disk(byte voter_index) {
end:
  do
  :: d_step { self.term < ELECTION_TERM -> self.term++ }
  :: d_step { self.term == 1 && !self.is_recovering ->
       self.has_entry = true;
       count_once(self.sent_acknowledgement, acknowledgement_count) }
  :: d_step { may_vote && !self.has_entry && !self.requires_entry ->
       self.has_voted = true;
       count_once(self.sent_vote, vote_count) }
#ifdef WITH_RIVAL
  :: d_step { may_vote ->
       self.has_voted = true;
       count_once(self.sent_rival_vote, rival_vote_count) }
#endif
  :: d_step {
       self.term = 1; self.has_entry = false; self.has_voted = false;
       self.fenced_term = 0; self.requires_entry = false;
       self.is_recovering = true; self.was_rolled_back = true }
  :: d_step { self.is_recovering && self.term == 1 -> recover_with_leader() }
  /* The responses raise the voter's own term to the highest of theirs. */
  :: d_step { self.is_recovering && self.fenced_term == 0 && self.term < ELECTION_TERM ->
       poll_terms(self.term) }
  :: d_step { self.is_recovering && self.fenced_term != 0 -> poll_positions(false) }
  :: d_step { self.is_recovering && self.fenced_term != 0 -> poll_positions(true) }
  od
}

proctype raise_intact_terms(byte term) {
end:
  do
  :: d_step { lacking_counts[term] > 0 -> lacking_counts[term]--; lacking_counts[term + 1]++ }
  :: d_step { holding_counts[term] > 0 -> holding_counts[term]--; holding_counts[term + 1]++ }
  od
}

proctype run_intact_voters() {
end:
  do
  :: d_step { lacking_counts[1] > 0 && lacking_member_count > 0 ->
       lacking_counts[1]--; lacking_member_count--; holding_counts[1]++; acknowledgement_count++ }
  :: d_step { has_campaign_started && voted_lacking_count < lacking_counts[ELECTION_TERM] ->
       voted_lacking_count++; vote_count++ }
#ifdef WITH_RIVAL
  :: d_step { has_campaign_started && voted_lacking_count < lacking_counts[ELECTION_TERM] ->
       voted_lacking_count++; rival_vote_count++ }
  :: d_step { has_campaign_started && voted_holding_count < holding_counts[ELECTION_TERM] ->
       voted_holding_count++; rival_vote_count++ }
#endif
  od
}

/* A campaign needs pre-votes from a quorum that has reached the previous term. The voters with old
 * disks may have granted theirs before a rollback. */
proctype start_campaign() {
end:
  d_step {
#ifndef WITHOUT_PRE_VOTE
    OLD_DISK_COUNT + lacking_counts[ELECTION_TERM - 1] + holding_counts[ELECTION_TERM - 1] +
        lacking_counts[ELECTION_TERM] + holding_counts[ELECTION_TERM] >= QUORUM_SIZE ->
#endif
    has_campaign_started = true
  }
}

proctype check_election() {
end:
  do
  :: d_step { vote_count >= QUORUM_SIZE ->
#if defined(WITH_RIVAL)
       has_one_leader_per_term = rival_vote_count < QUORUM_SIZE;
       assert(has_one_leader_per_term)
#elif defined(EXPECT_NO_VOTE_AFTER_POLL)
       is_poll_unused = !voters[0].has_voted || voters[0].fenced_term == 0;
       assert(is_poll_unused)
#else
       is_committed_entry_kept = acknowledgement_count < COMMIT_QUORUM_SIZE;
       assert(is_committed_entry_kept);
       /* No quorum confirms a read of the old leader. */
       count_active_voters(1, 1);
       is_read_current = response_count < COMMIT_QUORUM_SIZE;
       assert(is_read_current);
       clear_temporaries()
#endif
     }
  od
}

init {
  atomic {
    lacking_counts[1] = VOTER_COUNT - OLD_DISK_COUNT;
    run start_campaign();
    for (index : 0 .. OLD_DISK_COUNT - 1) { run run_voter_with_old_disk(index) }
    for (index : 1 .. ELECTION_TERM - 1) { run raise_intact_terms(index) }
    run run_intact_voters();
    run check_election();
    clear_temporaries()
  }
}
