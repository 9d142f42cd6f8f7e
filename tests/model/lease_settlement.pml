/* Several appends under one write lease: hedged copies, renewals that change its segments, recall,
 * revocation, another client's append and a delete. docs/design/write-leases.md describes the
 * protocol. The #ifdef branches select flawed variants.
 *
 * It takes a result of lease_fence.pml as given: after a segment's fence no stripe gets a quorum of
 * the lease's tokens, and recovery finds every stripe that got one. Recovery may find or drop any
 * other stripe that was sent. The log is linearizable, and any step may be delayed for ever. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#ifndef RENEWAL_COUNT
#define RENEWAL_COUNT 2
#endif
#define FOR_EACH_WRITE for (index : 0 .. WRITE_COUNT - 1)
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* Members of a set of segments. */
#define ACTIVE_SEGMENT 1
#define STANDBY_SEGMENT 2
#define BOTH_SEGMENTS 3
#ifdef COUNT_ANY_SEGMENT
#define COUNTED_SEGMENTS BOTH_SEGMENTS
#else
#define COUNTED_SEGMENTS holder_segments
#endif
#ifdef RECOVER_ONE_SEGMENT
#define SCANNED_SEGMENTS (stored_segments & ACTIVE_SEGMENT)
#else
#define SCANNED_SEGMENTS stored_segments
#endif
#ifdef FENCE_ONE_SEGMENT
#define IS_FENCE_COMPLETE (leader_fenced_segments != 0)
#else
#define IS_FENCE_COMPLETE (leader_fenced_segments == stored_segments)
#endif

mtype = { ACTIVE, REVOKED, ENDED, AWAITING_GRANT, HOLDING, STOPPED };
mtype = { PENDING, ACKNOWLEDGED, REFUSED };

/* Replicated state. Each write has length 1, so its index is its file offset. Once the lease has
 * ended, `committed_count` is its final size. */
mtype lease = ACTIVE;
byte committed_count;
byte file_size;
byte apply_counts[WRITE_COUNT];
byte applied_offsets[WRITE_COUNT];
bool is_deleted;
byte stored_segments = ACTIVE_SEGMENT;
byte stored_renewal_index;
/* The stripes of this many writes lie below the start offsets. */
byte skipped_count;

/* Storage nodes: the segments in which a write has a quorum of responses from before the fence. */
byte quorum_segments[WRITE_COUNT];
byte fenced_segments;

/* The leader's memory. */
byte leader_fenced_segments;
byte recovered_count;
bool is_scan_complete;

/* The holder. It has returned the results of the writes below `finished_count`. */
mtype holder = AWAITING_GRANT;
bool is_final_size_known;
byte holder_segments = ACTIVE_SEGMENT;
byte confirmed_count;
byte started_count;
byte finished_count;
mtype results[WRITE_COUNT] = PENDING;
byte returned_offsets[WRITE_COUNT];

/* Each request may arrive any number of times, in any order. */
typedef Renewal {
  byte write_count;
  byte segments;
  byte start_offset;
  bool is_renewed
};
Renewal renewals[RENEWAL_COUNT];
byte renewal_count;
/* Bit N is the release that covers the first N writes. */
byte release_requests;
#define CONTAINS(messages, bit) ((messages) >> (bit) & 1)
#define ADD(messages, bit) messages = messages | 1 << (bit)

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

inline commit_writes(end_index) {
  do
  :: committed_count < end_index -> apply_write(committed_count); committed_count++
  :: else -> break
  od
}

inline finish_write(result, offset) {
  results[finished_count] = result;
  returned_offsets[finished_count] = offset;
  finished_count++
}

/* A request has the acknowledged writes, and any number of durable ones after them. */
inline select_covered_writes() {
  select (covered_count : finished_count .. started_count)
}

/* The holder has given up waiting for any earlier renewal. */
inline send_renewal() {
  select_covered_writes();
#ifdef RENEW_WITHOUT_COMMIT
  covered_count = 0;
#endif
  select (segment : ACTIVE_SEGMENT .. BOTH_SEGMENTS);
  renewals[renewal_count].write_count = covered_count;
  renewals[renewal_count].segments = segment;
#ifdef START_OFFSET_PASSES_WRITE
  renewals[renewal_count].start_offset = started_count;
#else
  renewals[renewal_count].start_offset = covered_count;
#endif
#if defined(ADD_SEGMENT_AT_SEND)
  holder_segments = segment;
#elif !defined(REMOVE_SEGMENT_AT_CONFIRMATION)
  holder_segments = holder_segments & segment;
#endif
  renewal_count++
}

inline send_release() {
  select_covered_writes();
#ifdef RELEASE_WITHOUT_COMMIT
  ADD(release_requests, 0);
#else
  ADD(release_requests, covered_count);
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
  :: finished_count < confirmed_count || is_final_size_known && finished_count < committed_count ->
     finish_write(ACKNOWLEDGED, finished_count)
  /* A write beyond the final size is refused, or committed without a lease. */
  :: is_final_size_known && finished_count >= committed_count ->
     if
     :: holder = STOPPED; finish_write(REFUSED, 0)
     :: !is_deleted -> apply_write(finished_count); finish_write(ACKNOWLEDGED, file_size - 1)
     fi
  :: else
#ifdef REFUSE_BEFORE_SETTLEMENT
  :: lease == REVOKED && finished_count >= committed_count ->
     holder = STOPPED;
     finish_write(REFUSED, 0)
#endif
#ifdef WITHOUT_FINAL_SIZE
  :: is_final_size_known && !is_deleted ->
     apply_write(finished_count);
     finish_write(ACKNOWLEDGED, file_size - 1)
#endif
  fi
}

inline run_holder_step() {
  if
  :: holder == AWAITING_GRANT -> holder = HOLDING
  :: holder == HOLDING && started_count < WRITE_COUNT ->
     is_started_after_end[started_count] = lease == ENDED || is_deleted;
     started_count++
  :: finished_count < started_count -> run_write_step()
  :: holder == HOLDING && renewal_count < RENEWAL_COUNT -> send_renewal()
  :: holder == HOLDING && renewal_count > 0 && renewals[renewal_count - 1].is_renewed ->
     holder_segments = renewals[renewal_count - 1].segments;
     confirmed_count = renewals[renewal_count - 1].write_count
  /* After a recall, at close, or in order to refuse a write. */
  :: !is_final_size_known -> send_release()
  :: lease == ENDED ->
#ifndef KEEP_SUCCESSOR_OFFSETS
     holder = STOPPED;
#endif
     is_final_size_known = true
  fi
}

inline run_segment_step() {
  if
  :: segment = ACTIVE_SEGMENT
  :: segment = STANDBY_SEGMENT
  fi;
  select (index : 0 .. WRITE_COUNT - 1);
  if
  :: index < started_count && (fenced_segments & segment) == 0 ->
     quorum_segments[index] = quorum_segments[index] | segment
  :: lease == REVOKED && (stored_segments & segment) != 0 ->
     fenced_segments = fenced_segments | segment;
     leader_fenced_segments = leader_fenced_segments | segment
  :: else
  fi
}

#if defined(RENEW_DURING_REVOCATION)
#define ACCEPTS_RENEWAL (lease != ENDED)
#elif defined(RENEW_AFTER_SETTLEMENT)
#define ACCEPTS_RENEWAL (lease != REVOKED)
#else
#define ACCEPTS_RENEWAL (lease == ACTIVE)
#endif
#ifdef IGNORE_RENEWAL_SEQUENCE
#define IS_LATEST_RENEWAL true
#else
#define IS_LATEST_RENEWAL (index >= stored_renewal_index)
#endif

inline apply_renewal() {
  select (index : 0 .. RENEWAL_COUNT - 1);
  if
  :: index < renewal_count && ACCEPTS_RENEWAL && IS_LATEST_RENEWAL ->
     commit_writes(renewals[index].write_count);
     stored_segments = renewals[index].segments;
     skipped_count = renewals[index].start_offset;
     stored_renewal_index = index;
     renewals[index].is_renewed = true
  :: else
  fi
}

inline apply_release() {
  select (covered_count : 0 .. WRITE_COUNT);
  if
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
     :: quorum_segments[recovered_count] == BOTH_SEGMENTS -> apply_write(recovered_count)
     :: else
     fi;
     commit_writes(recovered_count + 1);
#endif
     recovered_count++
  :: (recovered_count == started_count || recovered_count < skipped_count ||
      (quorum_segments[recovered_count] & SCANNED_SEGMENTS) == 0) ->
     is_scan_complete = true
  fi
}

inline clear_leader_memory() {
  leader_fenced_segments = 0;
  recovered_count = 0;
  is_scan_complete = false
}

inline run_leader_step() {
  if
  :: apply_renewal()
  :: apply_release()
  :: lease == ACTIVE -> lease = REVOKED
  :: lease == REVOKED && IS_FENCE_COMPLETE && !is_scan_complete -> scan_next_sequence()
  :: lease == REVOKED && is_scan_complete -> commit_writes(recovered_count); lease = ENDED
  :: lease == ENDED -> is_deleted = true
  /* Another client's append. */
  :: lease == ENDED && !is_deleted && file_size == committed_count -> file_size++
  /* A leader change. */
  :: clear_leader_memory()
#ifdef DELETE_BEFORE_FENCE
  :: lease == REVOKED -> is_deleted = true
#endif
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
                                  lease != ENDED);
    is_offset_correct = (results[index] != ACKNOWLEDGED || apply_counts[index] == 0 ||
                         applied_offsets[index] == returned_offsets[index]);
    assert(is_write_applied_once);
    assert(is_refused_write_invisible);
    assert(is_acknowledged_write_kept);
    assert(is_offset_correct)
  }
}

active proctype run_protocol() {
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
