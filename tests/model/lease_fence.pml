/* One leased write on the nodes of one segment: tokens, renewals, the fence and the decision in
 * recovery. docs/design/write-leases.md describes the protocol. The #ifdef branches select flawed
 * variants.
 *
 * The partition's log is assumed to be linearizable. Any step may be delayed for ever, which covers
 * crashes, pauses, silent nodes and lost messages. Renewals and leader changes are unbounded. */

#include "stripe_geometry.pml"

/* Limits the total of restarts without a loss, power losses and fences for other leases. */
#ifndef TOKEN_CHANGE_LIMIT
#define TOKEN_CHANGE_LIMIT 1
#endif
#ifndef DROP_THRESHOLD
#define DROP_THRESHOLD (FAULT_LIMIT + 1)
#endif

/* Flags of a node: its shard. */
#define DURABLE 1
/* The lease stores no incarnation of it. */
#define WITHOUT_INCARNATION 2
/* Its incarnation is the one that the lease stores, or that the renewal in flight carries. */
#define STORED_INCARNATION 4
#define PROPOSED_INCARNATION 8
/* Its token is the one that the holder last sent to the partition. */
#define LEASE_TOKEN 16
/* The holder awaits the response to the renewal that first carried that token. */
#define UNCONFIRMED 32
/* It has responded with that token, or with an earlier one. */
#define RESPONDED 64
#define RESPONDED_WITH_OLD_TOKEN 128
/* Its response to the current leader's fence. */
#define REPORTED 256
#define REPORTED_SHARD 512
#define REPORTED_CONTINUOUS_ABSENCE 1024
/* Intermediate states of flawed variants. */
#define TOKEN_READ_EARLY 2048
#define LISTED_ABSENCE_EARLY 4096

#define REPORT_FLAGS (REPORTED | REPORTED_SHARD | REPORTED_CONTINUOUS_ABSENCE)
#define HAS_FLAGS(flags) ((nodes[index] & (flags)) == (flags))
#define SET_FLAGS(flags) nodes[index] = nodes[index] | (flags)
#define CLEAR_FLAGS(flags) nodes[index] = nodes[index] & ~(flags)
#define SET_FLAGS_IF(condition, flags) SET_FLAGS(((condition) -> (flags) : 0))
#define CLEAR_FLAGS_IF(condition, flags) CLEAR_FLAGS(((condition) -> (flags) : 0))
#define FOR_EACH_NODE for (index : 0 .. SHARD_COUNT - 1)

#define HAS_VALID_RESPONSE \
  (HAS_FLAGS(RESPONDED) && !HAS_FLAGS(UNCONFIRMED) || HAS_FLAGS(RESPONDED_WITH_OLD_TOKEN))
#define IS_CONTINUOUS HAS_FLAGS(STORED_INCARNATION)
#ifdef IGNORE_INCARNATION
#define REPORTS_CONTINUITY true
#else
#define REPORTS_CONTINUITY IS_CONTINUOUS
#endif

mtype = { ACTIVE, REVOKED, WRITE_COMMITTED, WRITE_INCOMPLETE, WRITE_DROPPED, IDLE, SENT, APPLIED };
mtype lease = ACTIVE;
mtype renewal = IDLE;
short nodes[SHARD_COUNT] = STORED_INCARNATION + LEASE_TOKEN;
bool is_acknowledged;
bool is_fence_skipped;
byte loss_count;
byte token_change_count;

/* Functions of `nodes`, which update_counts() computes after each step. */
byte durable_count;
byte valid_token_count;
byte valid_response_count;
byte unconfirmed_count;
byte silent_count;
byte reported_shard_count;
byte readable_count;
byte continuous_absence_count;
byte failed_count;

byte index;
hidden byte other_index;
hidden short swapped_node;

#ifdef SILENCE_MEANS_ABSENCE
#define IS_UNDECODABLE (silent_count <= FAULT_LIMIT && reported_shard_count < DATA_SHARD_COUNT)
#else
#define IS_UNDECODABLE (reported_shard_count + silent_count < DATA_SHARD_COUNT)
#endif
#define IS_SETTLED (lease != ACTIVE && lease != REVOKED)
#define MAY_DROP (continuous_absence_count >= DROP_THRESHOLD || IS_UNDECODABLE)
#define MAY_REBUILD (readable_count >= DATA_SHARD_COUNT)
#define MAY_COMMIT (reported_shard_count >= DATA_SHARD_COUNT)
/* The partition then reports no `incomplete_offset`. */
#ifdef ACKNOWLEDGE_INCOMPLETE_WRITE
#define IS_COMPLETE true
#else
#define IS_COMPLETE (reported_shard_count >= WRITE_QUORUM)
#endif
#ifdef FENCE_BEFORE_REVOCATION
#define MAY_FENCE (lease == ACTIVE)
#else
#define MAY_FENCE (lease == REVOKED)
#endif
/* The model omits renewals that commit the write, or that start too late to apply. */
#ifdef RENEW_WITHOUT_COMMIT
#define IS_WRITE_IN_RENEWAL false
#else
#define IS_WRITE_IN_RENEWAL is_acknowledged
#endif
#ifdef RENEW_AFTER_REVOCATION
#define MAY_RENEW (lease == ACTIVE || lease == REVOKED)
#else
#define MAY_RENEW (lease == ACTIVE)
#endif

inline finish_sync() {
  SET_FLAGS_IF(HAS_FLAGS(TOKEN_READ_EARLY), RESPONDED);
  CLEAR_FLAGS(TOKEN_READ_EARLY);
  SET_FLAGS(DURABLE)
}

inline restart_node() {
  CLEAR_FLAGS(STORED_INCARNATION | PROPOSED_INCARNATION | LEASE_TOKEN | TOKEN_READ_EARLY |
              LISTED_ABSENCE_EARLY);
#ifdef TOKEN_WITHOUT_INCARNATION
  /* The fence count returns to 0. */
  SET_FLAGS(LEASE_TOKEN)
#endif
}

inline restart_all_nodes() {
  FOR_EACH_NODE { restart_node() }
  token_change_count++
}

inline fence_node() {
  if
  :: HAS_FLAGS(DURABLE) && !HAS_FLAGS(LISTED_ABSENCE_EARLY) -> SET_FLAGS(REPORTED_SHARD)
  :: else -> SET_FLAGS_IF(REPORTS_CONTINUITY, REPORTED_CONTINUOUS_ABSENCE)
  fi;
  SET_FLAGS(REPORTED);
  CLEAR_FLAGS_IF(!is_fence_skipped, LEASE_TOKEN)
}

/* Adds a node's new token to the next renewal. */
inline propose_token() {
#ifdef VOID_AT_CONFIRMATION
  SET_FLAGS_IF(HAS_FLAGS(RESPONDED) && !HAS_FLAGS(UNCONFIRMED), RESPONDED_WITH_OLD_TOKEN);
#endif
  CLEAR_FLAGS(RESPONDED | TOKEN_READ_EARLY);
  SET_FLAGS(LEASE_TOKEN | UNCONFIRMED);
  SET_FLAGS_IF(!HAS_FLAGS(STORED_INCARNATION), PROPOSED_INCARNATION)
}

inline apply_renewal() {
  FOR_EACH_NODE {
    SET_FLAGS_IF(HAS_FLAGS(PROPOSED_INCARNATION), STORED_INCARNATION);
    CLEAR_FLAGS_IF(HAS_FLAGS(UNCONFIRMED), WITHOUT_INCARNATION);
    CLEAR_FLAGS(PROPOSED_INCARNATION)
  }
  renewal = APPLIED
}

inline confirm_renewal() {
  FOR_EACH_NODE { CLEAR_FLAGS(UNCONFIRMED | RESPONDED_WITH_OLD_TOKEN) }
  renewal = IDLE
}

inline change_leader() {
  FOR_EACH_NODE { CLEAR_FLAGS(REPORT_FLAGS | LISTED_ABSENCE_EARLY) }
#ifdef NEW_LEADER_SKIPS_FENCE
  is_fence_skipped = true;
#endif
  skip
}

/* Merges equivalent states: clears the flags that no later step reads, and sorts the nodes. */
inline normalize_nodes() {
  FOR_EACH_NODE {
    CLEAR_FLAGS_IF(is_acknowledged, RESPONDED | RESPONDED_WITH_OLD_TOKEN);
    CLEAR_FLAGS_IF(IS_SETTLED,
                   REPORT_FLAGS | WITHOUT_INCARNATION | STORED_INCARNATION | PROPOSED_INCARNATION)
  }
  FOR_EACH_NODE {
    for (other_index : index + 1 .. SHARD_COUNT - 1) {
      if
      :: nodes[other_index] < nodes[index] ->
         swapped_node = nodes[index];
         nodes[index] = nodes[other_index];
         nodes[other_index] = swapped_node
      :: else
      fi
    }
  }
}

inline count_nodes(node_count, condition) {
  node_count = 0;
  FOR_EACH_NODE { node_count = node_count + (condition) }
}

inline update_counts() {
  count_nodes(durable_count, HAS_FLAGS(DURABLE));
  count_nodes(valid_token_count, HAS_FLAGS(LEASE_TOKEN) && !HAS_FLAGS(UNCONFIRMED));
  count_nodes(valid_response_count, HAS_VALID_RESPONSE);
  count_nodes(unconfirmed_count, HAS_FLAGS(UNCONFIRMED));
  count_nodes(silent_count, !HAS_FLAGS(REPORTED));
  count_nodes(reported_shard_count, HAS_FLAGS(REPORTED_SHARD));
  count_nodes(readable_count, HAS_FLAGS(REPORTED_SHARD | DURABLE));
  count_nodes(continuous_absence_count,
              HAS_FLAGS(REPORTED_CONTINUOUS_ABSENCE) || HAS_FLAGS(WITHOUT_INCARNATION));
#ifdef ONLY_SILENT_NODES_ARE_FAILED
  failed_count = silent_count
#else
  count_nodes(failed_count, !HAS_FLAGS(REPORTED) || !IS_CONTINUOUS)
#endif
}

hidden byte is_later_write_fenced;
hidden byte is_acknowledged_write_kept;
hidden byte is_write_durable;
hidden byte is_recovery_decidable;

inline check_invariants() {
  /* L1: after the revocation, too few nodes have a token that the holder would count. */
  is_later_write_fenced = !IS_SETTLED || valid_token_count < WRITE_QUORUM;
  /* L2. The holder also acknowledges a write that it finds committed by recovery. */
  is_acknowledged_write_kept = !is_acknowledged || lease != WRITE_DROPPED;
  is_write_durable = (!is_acknowledged && lease != WRITE_COMMITTED ||
                      durable_count + loss_count >= WRITE_QUORUM);
  is_recovery_decidable = lease != REVOKED || failed_count > FAULT_LIMIT || MAY_DROP || MAY_REBUILD;
  assert(is_later_write_fenced);
  assert(is_acknowledged_write_kept);
  assert(is_write_durable);
  assert(is_recovery_decidable)
}

inline run_node_step() {
  select (index : 0 .. SHARD_COUNT - 1);
  if
#ifdef TOKEN_BEFORE_SYNC
  :: !HAS_FLAGS(DURABLE) && HAS_FLAGS(LEASE_TOKEN) -> SET_FLAGS(TOKEN_READ_EARLY)
#endif
#ifdef RESPOND_BEFORE_SYNC
  :: HAS_FLAGS(LEASE_TOKEN) -> SET_FLAGS(RESPONDED)
#endif
  :: !HAS_FLAGS(DURABLE) -> finish_sync()
  :: HAS_FLAGS(DURABLE | LEASE_TOKEN) -> SET_FLAGS(RESPONDED)
  :: token_change_count < TOKEN_CHANGE_LIMIT -> token_change_count++; restart_node()
  /* A rollback of the disk, a corrupt block, or the deletion of the fragment. */
  :: HAS_FLAGS(DURABLE) && loss_count < FAULT_LIMIT ->
     loss_count++;
#ifndef LOSS_KEEPS_INCARNATION
     restart_node();
#endif
     CLEAR_FLAGS(DURABLE)
#ifdef COUNT_UNKNOWN_TOKEN
  :: HAS_FLAGS(DURABLE | WITHOUT_INCARNATION) -> SET_FLAGS(RESPONDED)
#endif
  /* The fence for another file's lease on the same segment. */
  :: token_change_count < TOKEN_CHANGE_LIMIT -> token_change_count++; CLEAR_FLAGS(LEASE_TOKEN)
  :: renewal == IDLE && MAY_RENEW && !IS_WRITE_IN_RENEWAL && !HAS_FLAGS(LEASE_TOKEN) ->
     propose_token()
#ifdef LIST_BEFORE_FENCE
  :: MAY_FENCE && !HAS_FLAGS(REPORTED) && !HAS_FLAGS(DURABLE) -> SET_FLAGS(LISTED_ABSENCE_EARLY)
#endif
  :: MAY_FENCE && !HAS_FLAGS(REPORTED) -> fence_node()
  :: lease == REVOKED && MAY_REBUILD && HAS_FLAGS(REPORTED) ->
     CLEAR_FLAGS(REPORTED_CONTINUOUS_ABSENCE);
     SET_FLAGS(DURABLE | REPORTED_SHARD)
  :: else
  fi
}

active proctype run_protocol() {
  if
  :: nodes[0] = WITHOUT_INCARNATION
  :: skip
  fi;
  do
  :: atomic {
       if
       :: !is_acknowledged && valid_response_count >= WRITE_QUORUM -> is_acknowledged = true
       :: lease == REVOKED && MAY_DROP -> lease = WRITE_DROPPED
       :: lease == REVOKED && MAY_COMMIT ->
          lease = (IS_COMPLETE -> WRITE_COMMITTED : WRITE_INCOMPLETE)
       :: lease == ACTIVE -> lease = REVOKED
       :: renewal == IDLE && unconfirmed_count > 0 -> renewal = SENT
       :: d_step { renewal == SENT && MAY_RENEW -> apply_renewal() }
       :: d_step { renewal == APPLIED -> confirm_renewal() }
       :: d_step { change_leader() }
       :: d_step { token_change_count < TOKEN_CHANGE_LIMIT -> restart_all_nodes() }
       :: run_node_step()
       fi;
       skip;
       d_step { normalize_nodes(); update_counts(); check_invariants(); index = 0 }
     }
  od
}
