/* One overlapped write on 14 shard nodes, and the settlement of its intent.
 * The product does not use this protocol; journal/overlapped-commit.md says why.
 *
 * The nodes are symmetric, so the model counts the nodes in each state. The partition's log is
 * assumed to be linearizable: `intent` changes in atomic steps. Any step may be delayed for ever,
 * which covers crashes, pauses and lost messages. */

#define SHARD_COUNT 14
#define DATA_SHARD_COUNT 10
#define WRITE_QUORUM 12

#ifndef ABORT_THRESHOLD
#define ABORT_THRESHOLD 5
#endif
#ifndef COMMIT_THRESHOLD
#define COMMIT_THRESHOLD 12
#endif
/* Disks that are wiped, rolled back or corrupted. */
#ifndef LOSS_LIMIT
#define LOSS_LIMIT 2
#endif

mtype = { ABSENT, PENDING, COMMITTED, ABORTED, WAITING, ACKNOWLEDGED, REFUSED };
mtype intent = ABSENT;
mtype client = WAITING;

/* Nodes by state. Index 1 counts those that have answered the current settlement attempt. */
byte empty_count[2];
byte holder_count[2];
byte lost_count[2];

byte loss_count;
/* Responses that the client may count: all of them, and those with an unchanged fence token. */
byte durable_response_count;
byte unfenced_response_count;
/* Responses to the current settlement attempt. */
byte held_report_count;
byte missing_report_count;

#define HOLDER_TOTAL (holder_count[0] + holder_count[1])

inline store_shard(index) {
  empty_count[index]--;
  holder_count[index]++;
  durable_response_count++
}

inline lose_shard(index) {
  holder_count[index]--;
  lost_count[index]++;
  loss_count++
}

inline report_state(unreported_count, reported_count, report_count) {
  unreported_count--;
  reported_count++;
  report_count++
}

inline rebuild_shard(node_count) {
  node_count--;
  holder_count[1]++;
  held_report_count++
}

#define MAY_REBUILD (intent == PENDING && HOLDER_TOTAL >= DATA_SHARD_COUNT && \
                     held_report_count >= DATA_SHARD_COUNT && held_report_count < WRITE_QUORUM)

active proctype run_protocol() {
  empty_count[0] = SHARD_COUNT;
end:
  do
  /* Shard nodes. A fence, like a restart, replaces the token. */
  :: d_step { empty_count[0] > 0 -> store_shard(0); unfenced_response_count++ }
  :: d_step { empty_count[1] > 0 -> store_shard(1);
#ifdef WITHOUT_FENCE
              unfenced_response_count++
#endif
            }
  :: d_step { loss_count < LOSS_LIMIT && holder_count[0] > 0 -> lose_shard(0) }
  :: d_step { loss_count < LOSS_LIMIT && holder_count[1] > 0 -> lose_shard(1) }

  /* The client: the intent, the overlapped acknowledgement, its confirmation, the sequential commit
   * and the refusal. */
  :: d_step { intent == ABSENT -> intent = PENDING }
  :: d_step { client == WAITING && intent != ABSENT && unfenced_response_count >= WRITE_QUORUM ->
              client = ACKNOWLEDGED }
  :: d_step { client == ACKNOWLEDGED && intent == PENDING -> intent = COMMITTED }
  :: d_step { durable_response_count >= WRITE_QUORUM && (intent == ABSENT || intent == PENDING) ->
              intent = COMMITTED }
  :: d_step { client == WAITING && intent == COMMITTED -> client = ACKNOWLEDGED }
#ifdef REFUSE_WITHOUT_ABORT
  :: d_step { client == WAITING && durable_response_count < WRITE_QUORUM -> client = REFUSED }
#else
  :: d_step { client == WAITING && intent != COMMITTED -> intent = ABORTED; client = REFUSED }
#endif

  /* The leader. A new attempt forgets the fences too, which only adds behaviours. */
  :: d_step { intent == PENDING && holder_count[0] > 0 ->
              report_state(holder_count[0], holder_count[1], held_report_count) }
  :: d_step { intent == PENDING && empty_count[0] > 0 ->
              report_state(empty_count[0], empty_count[1], missing_report_count) }
  :: d_step { intent == PENDING && lost_count[0] > 0 ->
              report_state(lost_count[0], lost_count[1], missing_report_count) }
  :: d_step { MAY_REBUILD && empty_count[1] > 0 -> rebuild_shard(empty_count[1]) }
  :: d_step { MAY_REBUILD && lost_count[1] > 0 -> rebuild_shard(lost_count[1]) }
  :: d_step { intent == PENDING && held_report_count >= COMMIT_THRESHOLD -> intent = COMMITTED }
  :: d_step { intent == PENDING && missing_report_count >= ABORT_THRESHOLD -> intent = ABORTED }
  :: d_step { intent == PENDING ->
              empty_count[0] = empty_count[0] + empty_count[1];
              holder_count[0] = HOLDER_TOTAL;
              lost_count[0] = lost_count[0] + lost_count[1];
              empty_count[1] = 0; holder_count[1] = 0; lost_count[1] = 0;
              held_report_count = 0; missing_report_count = 0 }
  od
}

#ifdef SILENT_COUNT
/* SILENT_COUNT nodes do not answer, of which `silent_holder_count` hold their shard. */
#define ANSWERING_HOLDER_COUNT (HOLDER_TOTAL - silent_holder_count)
#define ANSWERING_MISSING_COUNT (SHARD_COUNT - SILENT_COUNT - ANSWERING_HOLDER_COUNT)
#define IS_DECIDABLE (ANSWERING_MISSING_COUNT >= ABORT_THRESHOLD || \
  (ANSWERING_HOLDER_COUNT >= DATA_SHARD_COUNT && SHARD_COUNT - SILENT_COUNT >= COMMIT_THRESHOLD))
#endif

active proctype check_promises() {
  byte silent_holder_count;
  bool is_acknowledged_write_kept;
  bool is_refused_write_invisible;
  bool is_visible_write_durable;
  bool is_intent_decidable;
  d_step {
    is_acknowledged_write_kept = client != ACKNOWLEDGED || intent != ABORTED;
    is_refused_write_invisible = client != REFUSED || intent != COMMITTED;
    is_visible_write_durable = intent != COMMITTED || HOLDER_TOTAL + loss_count >= WRITE_QUORUM;
    assert(is_acknowledged_write_kept);
    assert(is_refused_write_invisible);
    assert(is_visible_write_durable);
#ifdef SILENT_COUNT
    for (silent_holder_count : 0 .. SILENT_COUNT) {
      is_intent_decidable = intent != PENDING || ANSWERING_HOLDER_COUNT < 0 ||
                            ANSWERING_MISSING_COUNT < 0 || IS_DECIDABLE;
#ifdef ONLY_READABLE_WRITES
      /* A sequential commit leaves such a write readable. */
      is_intent_decidable = is_intent_decidable || client != ACKNOWLEDGED ||
                            ANSWERING_HOLDER_COUNT < DATA_SHARD_COUNT;
#endif
      assert(is_intent_decidable)
    }
    skip
#endif
  }
}
