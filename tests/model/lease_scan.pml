/* How recovery locates a leased stripe that follows another file's stripe in a fenced segment.
 * journal/write-lease-model.md describes the rule and the flawed variants, which the #ifdef
 * branches select.
 *
 * A node knows only its durable ranges. It parses each range from its start, following the lengths
 * in the shard headers. The model enumerates what each node can hold, and counts the reports. */

#include "stripe_geometry.pml"

/* A node's part of the other file's stripe. An unfinished rebuild can leave a SUFFIX, which lacks
 * the header and is adjacent to the leased stripe. */
mtype = { NOTHING, WHOLE_SHARD, SUFFIX };
mtype other_shard;
bool has_leased_shard;
bool is_continuous;

#if defined(WITHOUT_SHARD_HEADERS)
#define IS_BOUNDARY_PARSED false
#else
#define IS_BOUNDARY_PARSED \
  (other_shard == WHOLE_SHARD || other_shard == NOTHING && has_leased_shard)
#endif

byte node_count;
byte silent_count;
/* Nodes that are silent or not continuous. */
byte failed_count;
byte loss_count;
/* Nodes that may have responded to the holder. */
byte response_count;
/* Of the nodes that answer. */
byte whole_other_shard_count;
byte suffix_count;
byte holder_count;
byte continuous_absence_count;
/* Nodes with bytes that they cannot attribute to a stripe without another node's boundary. The
 * counts above include them. */
byte unparsed_count;
byte unparsed_holder_count;
byte continuous_unparsed_holder_count;
byte continuous_unparsed_absence_count;
bool is_boundary_reported;

inline add_answering_node() {
  failed_count = failed_count + !is_continuous;
  response_count = response_count + has_leased_shard;
  whole_other_shard_count = whole_other_shard_count + (other_shard == WHOLE_SHARD);
  suffix_count = suffix_count + (other_shard == SUFFIX);
  is_boundary_reported = is_boundary_reported || IS_BOUNDARY_PARSED;
  holder_count = holder_count + has_leased_shard;
  continuous_absence_count = continuous_absence_count + (is_continuous && !has_leased_shard);
  if
  :: !IS_BOUNDARY_PARSED && has_leased_shard ->
     unparsed_count++;
     unparsed_holder_count++;
     continuous_unparsed_holder_count = continuous_unparsed_holder_count + is_continuous
  :: !IS_BOUNDARY_PARSED && !has_leased_shard && other_shard != NOTHING ->
     unparsed_count++;
     continuous_unparsed_absence_count = continuous_unparsed_absence_count + is_continuous
  :: else
  fi
}

inline add_node() {
  if
  :: silent_count++; failed_count++; response_count++
  :: if
     :: other_shard = NOTHING
     :: other_shard = WHOLE_SHARD
     :: other_shard = SUFFIX
     fi;
     if
     :: has_leased_shard = true; is_continuous = true
     :: has_leased_shard = true; is_continuous = false
     :: has_leased_shard = false; is_continuous = true
     :: has_leased_shard = false; is_continuous = false
     :: loss_count < FAULT_LIMIT ->
        has_leased_shard = false; is_continuous = false; loss_count++; response_count++
     fi;
     add_answering_node()
  fi;
  node_count++;
  other_shard = NOTHING; has_leased_shard = false; is_continuous = false
}

#if defined(WITHOUT_SHARD_HEADERS)
#define IS_BOUNDARY_SHARED (whole_other_shard_count >= DATA_SHARD_COUNT)
#elif defined(WITHOUT_SHARED_BOUNDARIES)
#define IS_BOUNDARY_SHARED false
#else
#define IS_BOUNDARY_SHARED is_boundary_reported
#endif

hidden byte is_dropped;
hidden byte is_acknowledged_write_kept;
hidden byte is_recovery_decidable;

inline check_decision() {
  if
  :: IS_BOUNDARY_SHARED
  :: else ->
     holder_count = holder_count - unparsed_holder_count;
#ifdef UNPARSED_MEANS_ABSENT
     continuous_absence_count = continuous_absence_count + continuous_unparsed_holder_count
#else
     /* A node with bytes that it cannot attribute to a stripe counts as silent. */
     silent_count = silent_count + unparsed_count;
     continuous_absence_count = continuous_absence_count - continuous_unparsed_absence_count
#endif
  fi;
  is_dropped = (continuous_absence_count > FAULT_LIMIT ||
                holder_count + silent_count < DATA_SHARD_COUNT);
  is_acknowledged_write_kept = !is_dropped || response_count < WRITE_QUORUM;
  is_recovery_decidable = (is_dropped || holder_count >= DATA_SHARD_COUNT ||
                           failed_count > FAULT_LIMIT);
  assert(is_acknowledged_write_kept);
  assert(is_recovery_decidable)
}

active proctype enumerate_fragments() {
  do
  :: atomic { node_count < SHARD_COUNT -> add_node() }
  :: else -> break
  od;
  if
  /* A rebuild had DATA_SHARD_COUNT sources, which may since have become silent or lost data. */
  :: suffix_count == 0 || whole_other_shard_count + silent_count + loss_count >= DATA_SHARD_COUNT ->
     d_step { check_decision() }
  :: else
  fi
}
