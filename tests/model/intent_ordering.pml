/* Two overlapped appends to one file, with hedged copies, a reader, a delete and reclamation.
 * The product does not use this protocol; journal/overlapped-commit.md says why.
 *
 * Each d_step that changes the partition is one log entry. The shard nodes are abstracted by what
 * intent_settlement.pml verifies: a settlement commits only a durable first copy, and aborts only
 * if the client cannot count a quorum for it. */

#define WRITER_COUNT 2
#define NONE 255

mtype = { NO_RESULT, TENTATIVE, COMMITTED, FAILED, IDLE, WAITING, ACKNOWLEDGED, REFUSED };

typedef Write {
  mtype client = IDLE;
  /* The stored result of the write's sequence. */
  mtype result = NO_RESULT;
  byte tentative_offset = NONE;
  byte committed_offset = NONE;
  byte acknowledged_offset = NONE;
  /* Index 0 is the first copy, which the intent names, and index 1 a hedged copy. */
  bool is_durable[2];
  bool committed_copy;
  bool has_unfenced_quorum;
  bool is_fenced;
  bool is_abort_sent;
  bool is_commit_sent;
  bool is_started_after_delete
}

Write writes[WRITER_COUNT];
byte file_size;
bool is_deleted;
/* All copies are in segments of one epoch. */
bool is_segment_closed;
bool is_segment_reclaimed;

#define SELF writes[index]
#define HAS_RESULT(value) (writes[0].result == value || writes[1].result == value)
#define HAS_INTENT HAS_RESULT(TENTATIVE)
#ifdef WITHOUT_INODE_LOCK
#define IS_UNLOCKED true
#else
#define IS_UNLOCKED !HAS_INTENT
#endif

inline apply_write(copy) {
  SELF.result = COMMITTED;
  SELF.committed_copy = copy;
  SELF.committed_offset = file_size;
  file_size++
}

inline commit_copy(copy) {
  SELF.is_commit_sent = true;
  if
  :: is_deleted || is_segment_closed -> SELF.result = FAILED
  :: else -> apply_write(copy)
  fi
}

#define MAY_COMMIT(copy) (SELF.is_durable[copy] && \
  (SELF.client == WAITING || SELF.client == REFUSED) && \
  (SELF.result == TENTATIVE || (SELF.result == NO_RESULT && IS_UNLOCKED)))

proctype run_write(byte index) {
  d_step { SELF.client = WAITING; SELF.is_started_after_delete = is_deleted }
end:
  do
  :: d_step { !SELF.is_durable[0] ->
              SELF.is_durable[0] = true; SELF.has_unfenced_quorum = !SELF.is_fenced }
  :: d_step { !SELF.is_durable[1] -> SELF.is_durable[1] = true }
  /* The intent may arrive at any time, also after the client has finished. */
  :: d_step { SELF.result == NO_RESULT && IS_UNLOCKED ->
              if
              :: is_deleted || is_segment_closed -> SELF.result = FAILED
              :: else -> SELF.result = TENTATIVE; SELF.tentative_offset = file_size
              fi }
#ifdef HEDGE_COUNTS_FOR_INTENT
#define HAS_QUORUM (SELF.has_unfenced_quorum || SELF.is_durable[1])
#else
#define HAS_QUORUM SELF.has_unfenced_quorum
#endif
  :: d_step { SELF.client == WAITING && SELF.tentative_offset != NONE && HAS_QUORUM &&
              !SELF.is_abort_sent && !SELF.is_commit_sent ->
              SELF.client = ACKNOWLEDGED; SELF.acknowledged_offset = SELF.tentative_offset }
  :: d_step { SELF.client == ACKNOWLEDGED && SELF.result == TENTATIVE -> apply_write(0) }
  :: d_step { MAY_COMMIT(0) -> commit_copy(0) }
  :: d_step { MAY_COMMIT(1) -> commit_copy(1) }
  :: d_step { SELF.client == WAITING && (SELF.result == NO_RESULT || SELF.result == TENTATIVE) ->
              SELF.is_abort_sent = true; SELF.result = FAILED }
  :: d_step { SELF.client == WAITING && SELF.result == COMMITTED ->
              SELF.client = ACKNOWLEDGED; SELF.acknowledged_offset = SELF.committed_offset }
  :: d_step { SELF.client == WAITING && SELF.result == FAILED -> SELF.client = REFUSED }
  /* The settlement. */
  :: d_step { SELF.result == TENTATIVE -> SELF.is_fenced = true }
  :: d_step { SELF.result == TENTATIVE && SELF.is_durable[0] -> apply_write(0) }
  :: d_step { SELF.result == TENTATIVE && SELF.is_fenced && !SELF.has_unfenced_quorum ->
              SELF.result = FAILED }
  od
}

proctype delete_file() {
  byte index;
  d_step {
    is_deleted = true;
    for (index : 0 .. WRITER_COUNT - 1) {
      SELF.result = (SELF.result == TENTATIVE -> FAILED : SELF.result)
    }
    skip
  }
}

proctype reclaim_segment() {
end_close:
#ifdef CLOSE_DESPITE_INTENT
  is_segment_closed = true;
#else
  d_step { !HAS_INTENT -> is_segment_closed = true }
#endif
end_sweep:
  d_step { is_deleted || !HAS_RESULT(COMMITTED) -> is_segment_reclaimed = true }
}

/* The read waits only for the intent that it finds at its barrier. */
proctype read_file() {
  bool was_acknowledged;
  bool is_waiting;
  bool is_acknowledged_write_read;
  was_acknowledged = writes[0].client == ACKNOWLEDGED;
#ifndef READ_DESPITE_INTENT
  is_waiting = writes[0].result == TENTATIVE;
#endif
end:
  d_step {
    !is_waiting || writes[0].result != TENTATIVE ->
    is_acknowledged_write_read = !was_acknowledged || is_deleted || writes[0].result == COMMITTED;
    assert(is_acknowledged_write_read)
  }
}

proctype check_promises(byte index) {
  bool is_acknowledged_write_kept;
  bool is_refused_write_invisible;
  bool is_offset_correct;
  bool is_visible_write_stored;
  bool is_delete_final;
  d_step {
    is_acknowledged_write_kept = SELF.client != ACKNOWLEDGED || SELF.result != FAILED || is_deleted;
    is_refused_write_invisible = SELF.client != REFUSED || SELF.result == FAILED;
    is_offset_correct = SELF.client != ACKNOWLEDGED || SELF.result != COMMITTED ||
                        SELF.acknowledged_offset == SELF.committed_offset;
    is_visible_write_stored = SELF.result != COMMITTED || is_deleted ||
                              (SELF.is_durable[SELF.committed_copy] && !is_segment_reclaimed);
    is_delete_final = !SELF.is_started_after_delete || SELF.client != ACKNOWLEDGED;
    assert(is_acknowledged_write_kept);
    assert(is_refused_write_invisible);
    assert(is_offset_correct);
    assert(is_visible_write_stored);
    assert(is_delete_final)
  }
}

/* The writers are symmetric, so the checks of the first suffice. */
init {
  atomic {
    run run_write(0);
    run run_write(1);
    run delete_file();
    run reclaim_segment();
    run check_promises(0);
    run read_file()
  }
}
