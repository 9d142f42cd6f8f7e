/* Several appends under one write lease: hedged copies, batches, the two-round fallback, recall,
 * revocation, another client's append and a delete. journal/write-lease-model.md describes the
 * protocol and the flawed variants, which the #ifdef branches select.
 *
 * It takes a result of lease_fence.pml as given: after a segment's fence no stripe gets a quorum of
 * the lease's tokens, and recovery finds every stripe that got one. Recovery may find or drop any
 * other stripe that was sent. The log is linearizable, and any step may be delayed for ever. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#define FOR_EACH_WRITE for (index : 0 .. WRITE_COUNT - 1)
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* Members of a set of segments. */
#define ACTIVE_SEGMENT 1
#define STANDBY_SEGMENT 2
#define OTHER_SEGMENT 4
#define LEASE_SEGMENTS (ACTIVE_SEGMENT | STANDBY_SEGMENT)
#ifdef COUNT_ANY_SEGMENT
#define COUNTED_SEGMENTS (LEASE_SEGMENTS | OTHER_SEGMENT)
#else
#define COUNTED_SEGMENTS LEASE_SEGMENTS
#endif
#ifdef RECOVER_ONE_SEGMENT
#define SCANNED_SEGMENTS ACTIVE_SEGMENT
#else
#define SCANNED_SEGMENTS LEASE_SEGMENTS
#endif
#ifdef FENCE_ONE_SEGMENT
#define IS_FENCE_COMPLETE (leader_fenced_segments != 0)
#else
#define IS_FENCE_COMPLETE (leader_fenced_segments == LEASE_SEGMENTS)
#endif

mtype = { ACTIVE, REVOKED, ENDED, AWAITING_GRANT, HOLDING, STOPPED };
mtype = { PENDING, ACKNOWLEDGED, REFUSED };

/* Replicated state. Each write has length 1, and its index is its sequence number. Once the lease
 * has ended, `committed_count` is the final sequence in the holder's session. */
mtype lease = ACTIVE;
byte committed_count;
byte file_size;
byte apply_counts[WRITE_COUNT];
byte applied_offsets[WRITE_COUNT];
bool is_deleted;
/* An open reader or another link can reach the contents after the delete. */
bool is_still_reachable;

/* Storage nodes: the segments in which a write has a quorum of responses from before the fence. */
byte quorum_segments[WRITE_COUNT];
byte fenced_segments;

/* The leader's memory. */
byte leader_fenced_segments;
byte recovered_count;
bool is_scan_complete;

/* The holder. It has returned the results of the writes below `finished_count`. */
mtype holder = AWAITING_GRANT;
bool is_final_sequence_known;
byte started_count;
byte finished_count;
mtype results[WRITE_COUNT] = PENDING;
byte returned_offsets[WRITE_COUNT];

/* Sets of messages, each of which may arrive any number of times. Bit N is the message that covers
 * the first N writes. A commit is a batch, or a fallback together with the batch before it. */
byte commit_requests;
byte commit_responses;
byte release_requests;
#define CONTAINS(messages, write_count) ((messages) >> (write_count) & 1)
#define ADD(messages, write_count) messages = messages | 1 << (write_count)

/* History for L1. */
bool is_started_after_end[WRITE_COUNT];
bool is_later_write_fenced = true;

byte covered_count;
byte segment;
byte index;

inline apply_write(sequence) {
  apply_counts[sequence]++;
  applied_offsets[sequence] = file_size;
  file_size++
}

inline commit_writes(write_count) {
  do
  :: committed_count < write_count -> apply_write(committed_count); committed_count++
  :: else -> break
  od
}

inline finish_write(result, offset) {
  results[finished_count] = result;
  returned_offsets[finished_count] = offset;
  finished_count++
}

inline send_release() {
#ifdef RELEASE_WITHOUT_COMMIT
  ADD(release_requests, 0);
#else
  ADD(release_requests, finished_count);
#endif
  if
#ifdef ACKNOWLEDGE_DURING_RELEASE
  :: holder == HOLDING && started_count == WRITE_COUNT
#endif
#ifdef FORGET_EARLY_RECALL
  :: holder == AWAITING_GRANT
#endif
  :: else -> holder = STOPPED
  fi
}

/* Steps of the oldest unfinished write. */
inline run_write_step() {
  if
  :: holder == HOLDING && (quorum_segments[finished_count] & COUNTED_SEGMENTS) != 0 ->
     is_later_write_fenced = !is_started_after_end[finished_count];
     finish_write(ACKNOWLEDGED, finished_count)
  /* The fallback, for a copy that is durable in any segment and with any tokens. */
  :: ADD(commit_requests, finished_count + 1)
  :: (CONTAINS(commit_responses, finished_count + 1) ||
      is_final_sequence_known && finished_count < committed_count) ->
     finish_write(ACKNOWLEDGED, finished_count)
  /* A write beyond the final sequence is refused, or repeated without a lease. */
  :: is_final_sequence_known && finished_count >= committed_count ->
     if
     :: holder = STOPPED; finish_write(REFUSED, 0)
     :: !is_deleted -> apply_write(finished_count); finish_write(ACKNOWLEDGED, file_size - 1)
     fi
#ifdef REFUSE_BEFORE_SETTLEMENT
  :: lease == REVOKED && finished_count >= committed_count ->
     holder = STOPPED;
     finish_write(REFUSED, 0)
#endif
#ifdef WITHOUT_FINAL_SEQUENCE
  :: is_final_sequence_known && !is_deleted ->
     apply_write(finished_count);
     finish_write(ACKNOWLEDGED, file_size - 1)
#endif
  fi
}

inline run_holder_step() {
  if
  :: holder == AWAITING_GRANT -> holder = HOLDING
  :: holder == HOLDING && started_count < WRITE_COUNT ->
     is_started_after_end[started_count] = lease == ENDED;
     started_count++
  :: finished_count < started_count -> run_write_step()
  :: holder == HOLDING && finished_count > 0 -> ADD(commit_requests, finished_count)
  /* After a recall, at close, or in order to refuse a write. */
  :: holder != STOPPED -> send_release()
  :: lease == ENDED ->
#ifndef KEEP_SUCCESSOR_OFFSETS
     holder = STOPPED;
#endif
     is_final_sequence_known = true
  fi
}

inline run_segment_step() {
  if
  :: segment = ACTIVE_SEGMENT
  :: segment = STANDBY_SEGMENT
  :: segment = OTHER_SEGMENT
  fi;
  select (index : 0 .. WRITE_COUNT - 1);
  if
  :: index < started_count && (fenced_segments & segment) == 0 ->
     quorum_segments[index] = quorum_segments[index] | segment & COUNTED_SEGMENTS
  :: lease == REVOKED && segment != OTHER_SEGMENT ->
     fenced_segments = fenced_segments | segment;
     leader_fenced_segments = leader_fenced_segments | segment
  :: else
  fi
}

inline apply_request() {
  select (covered_count : 0 .. WRITE_COUNT);
  if
  :: CONTAINS(commit_requests, covered_count) && lease == ACTIVE ->
     commit_writes(covered_count);
     ADD(commit_responses, covered_count)
#ifdef FALLBACK_DURING_REVOCATION
  :: CONTAINS(commit_requests, covered_count) && lease == REVOKED ->
     commit_writes(covered_count);
     ADD(commit_responses, covered_count)
#endif
#ifdef FALLBACK_AFTER_SETTLEMENT
  :: CONTAINS(commit_requests, covered_count) && lease == ENDED -> commit_writes(covered_count)
#endif
  :: CONTAINS(release_requests, covered_count) && lease != ENDED ->
     commit_writes(covered_count);
     lease = ENDED
  :: else
  fi
}

inline scan_next_sequence() {
  recovered_count = MAX(recovered_count, committed_count);
  if
  :: recovered_count < started_count ->
#ifdef COMMIT_EVERY_COPY
     if
     :: quorum_segments[recovered_count] == LEASE_SEGMENTS -> apply_write(recovered_count)
     :: else
     fi;
     commit_writes(recovered_count + 1);
#endif
     recovered_count++
  :: (recovered_count == started_count ||
      (quorum_segments[recovered_count] & SCANNED_SEGMENTS) == 0) ->
     is_scan_complete = true
  fi
}

inline clear_leader_memory() {
  leader_fenced_segments = 0;
  recovered_count = 0;
  is_scan_complete = false
}

#if defined(DELETE_BEFORE_FENCE)
#define MAY_DISCARD_TAIL (!is_still_reachable)
#elif defined(DISCARD_REACHABLE_TAIL)
#define MAY_DISCARD_TAIL IS_FENCE_COMPLETE
#else
#define MAY_DISCARD_TAIL (IS_FENCE_COMPLETE && !is_still_reachable)
#endif

inline run_leader_step() {
  if
  :: apply_request()
  :: lease == ACTIVE -> lease = REVOKED
  :: lease == REVOKED && IS_FENCE_COMPLETE && !is_scan_complete -> scan_next_sequence()
  :: lease == REVOKED && is_scan_complete -> commit_writes(recovered_count); lease = ENDED
  :: lease == ENDED || lease == REVOKED && MAY_DISCARD_TAIL -> is_deleted = true; lease = ENDED
  /* Another client's append. */
  :: lease == ENDED && !is_deleted && file_size == committed_count -> file_size++
  /* A leader change. */
  :: clear_leader_memory()
#ifdef APPEND_WITHOUT_RECALL
  :: lease == ACTIVE && file_size == committed_count -> file_size++
#endif
#ifdef EXPIRE_WITHOUT_FENCE
  :: lease == ACTIVE && started_count == committed_count -> lease = ENDED
#endif
#ifdef SETTLE_TWICE
  :: lease == ENDED && is_scan_complete -> commit_writes(recovered_count)
#endif
  fi
}

hidden byte is_write_applied_once;
hidden byte is_refused_write_invisible;
hidden byte is_acknowledged_write_kept;
hidden byte is_offset_correct;

inline check_invariants() {
  assert(is_later_write_fenced);
  FOR_EACH_WRITE {
    /* L5 and L3. */
    is_write_applied_once = apply_counts[index] <= 1;
    is_refused_write_invisible = results[index] != REFUSED || apply_counts[index] == 0;
    /* L2. A read of the tail waits for the end of the lease, and then sees what has applied. */
    is_acknowledged_write_kept = (results[index] != ACKNOWLEDGED || apply_counts[index] > 0 ||
                                  lease != ENDED || is_deleted && !is_still_reachable);
    is_offset_correct = (results[index] != ACKNOWLEDGED || apply_counts[index] == 0 ||
                         applied_offsets[index] == returned_offsets[index]);
    assert(is_write_applied_once);
    assert(is_refused_write_invisible);
    assert(is_acknowledged_write_kept);
    assert(is_offset_correct)
  }
}

active proctype run_protocol() {
  if
  :: is_still_reachable = true
  :: is_still_reachable = false
  fi;
  do
  :: atomic {
       if
       :: run_holder_step()
       :: run_segment_step()
       :: run_leader_step()
       fi;
       skip;
       d_step { check_invariants(); index = 0; segment = 0; covered_count = 0 }
     }
  od
}
