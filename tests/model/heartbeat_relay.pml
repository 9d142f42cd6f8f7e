/* One client watches one file, and renews its lease through a relay (docs/design/heartbeats.md).
 *
 * Each kind of message has one slot, in which it can stay for any time or be lost. That covers a
 * paused or cut-off client, relay or leader, and the change to another relay. The relay reads no
 * clock. Leases and timeouts count down from TIMEOUT, and a lease is that of its heartbeat.
 * A term has one session table, whose id stands for the random start of its revocation sequence.
 * Each WITHOUT_* macro removes one rule. */
#define TIMEOUT 2
#ifndef CHANGE_COUNT
#define CHANGE_COUNT 1
#endif
/* 1 excludes elections and restores. */
#ifndef MAX_TABLE_ID
#define MAX_TABLE_ID 2
#endif
#define MAX_REVOCATION_COUNT 2

/* The partition. Its revocation log keeps only the last entry. */
byte version, acknowledged_version, awaited_version;
byte table_id = 1;
byte revocation_count;
byte own_revocation_number;
bool is_watched = true;
bool is_awaited;
bool is_announced;
bool is_revoked;
byte confirmation_timer, change_timer, silence_timer, term_timer;
/* The deposed leader still has the client's watch. */
bool has_deposed_leader;

/* The client. */
byte known_version;
byte known_table_id = 1;
byte known_count;
byte lease_timer;

/* A heartbeat, on its way to the relay or waiting there. */
bool has_heartbeat;
byte heartbeat_timer, heartbeat_table_id, heartbeat_count;
/* The relay's query, and then the leader's confirmation. */
bool has_query, has_confirmation, is_round_later;
byte confirmation_table_id, confirmation_count;
bool lists_revocation, lists_client;
/* The response of the relay or of the leader. */
bool has_response;
byte response_version;
byte response_timer, response_table_id, response_count;

#define count_down(timer) timer = (timer > 0 -> timer - 1 : 0)

inline clear_heartbeat() {
  has_heartbeat = false; heartbeat_timer = 0; heartbeat_table_id = 0; heartbeat_count = 0;
  is_round_later = false
}
inline clear_confirmation() {
  has_confirmation = false; confirmation_table_id = 0; confirmation_count = 0;
  lists_revocation = false; lists_client = false; is_round_later = false
}
inline clear_response() {
  has_response = false; response_version = 0; response_timer = 0; response_table_id = 0;
  response_count = 0
}
inline log_revocation() { revocation_count++; own_revocation_number = revocation_count }
inline drop_watch() {
  is_watched = false; is_awaited = false; is_announced = false; change_timer = 0; silence_timer = 0;
  is_revoked = false; awaited_version = 0; confirmation_timer = 0
}
inline start_term() {
  has_deposed_leader = true; revocation_count = 0; own_revocation_number = 0; drop_watch()
}

active proctype run_system() {
  bool is_confirmed;
  bool is_change_known;
  bool is_relay_unused;
end:
  do
  :: d_step {
       count_down(lease_timer); count_down(heartbeat_timer); count_down(response_timer);
       count_down(change_timer); count_down(silence_timer); count_down(term_timer);
       count_down(confirmation_timer) }

  /* The client. */
  :: d_step { !has_heartbeat ->
       has_heartbeat = true; heartbeat_timer = TIMEOUT; heartbeat_table_id = known_table_id;
       heartbeat_count = known_count }
  :: d_step { has_response ->
       known_table_id = response_table_id; known_count = response_count;
       known_version = (response_version > known_version -> response_version : known_version);
#ifdef WITHOUT_SEND_TIME
       response_timer = TIMEOUT;
#endif
       lease_timer = (response_timer > lease_timer -> response_timer : lease_timer);
       clear_response() }
  /* A notification, and its acknowledgement. */
  :: d_step { is_watched -> known_version = version }
  :: d_step { is_awaited && !is_revoked && known_version >= awaited_version ->
       is_awaited = false; change_timer = 0; awaited_version = 0 }
  /* A direct heartbeat passes a read barrier. It registers the watch again, and has the changes. */
  :: d_step { !has_response && !is_revoked ->
#if CHANGE_COUNT > 1 && !defined(WITHOUT_WAIT_AFTER_TIMEOUT)
       confirmation_timer = TIMEOUT;
#endif
       has_response = true; response_timer = TIMEOUT; response_version = version;
       response_table_id = table_id; response_count = revocation_count;
       is_watched = true; is_announced = false; silence_timer = 0 }

  /* The relay. */
  :: d_step { !has_query && !has_confirmation -> has_query = true; is_round_later = has_heartbeat }
#ifdef WITHOUT_NEXT_ROUND
  :: d_step { has_heartbeat && has_confirmation && !has_response ->
#else
  :: d_step { has_heartbeat && has_confirmation && !has_response && is_round_later ->
#endif
       is_confirmed = confirmation_table_id == heartbeat_table_id &&
                      confirmation_count >= heartbeat_count;
#ifndef WITHOUT_AWAITED_CLIENTS
       is_confirmed = is_confirmed && !lists_client;
#endif
#ifndef WITHOUT_REVOKED_CLIENTS
       is_confirmed = is_confirmed && !(lists_revocation && confirmation_count > heartbeat_count);
#endif
#ifndef WITHOUT_GAP_CHECK
       is_confirmed = is_confirmed && confirmation_count <= heartbeat_count + 1;
#endif
#ifdef EXPECT_NO_RELAYED_LEASE
       is_relay_unused = !(is_confirmed && heartbeat_timer > 0 && acknowledged_version == 1 &&
                           has_deposed_leader && confirmation_count > heartbeat_count);
       assert(is_relay_unused);
#endif
       if
       :: is_confirmed ->
          has_response = true; response_timer = heartbeat_timer;
          response_table_id = confirmation_table_id; response_count = confirmation_count
       :: else
       fi;
       is_confirmed = false; clear_heartbeat(); clear_confirmation() }

  /* The network. */
  :: d_step { has_heartbeat -> clear_heartbeat() }
  :: d_step { has_query -> has_query = false; is_round_later = false }
  :: d_step { has_confirmation -> clear_confirmation() }
  :: d_step { has_response -> clear_response() }

  /* The leader. */
  :: d_step { has_query ->
       has_query = false; has_confirmation = true; confirmation_table_id = table_id;
       confirmation_count = revocation_count; lists_client = is_awaited;
       lists_revocation = revocation_count > 0 && own_revocation_number == revocation_count }
#ifdef WITHOUT_READ_BARRIER
  :: d_step { has_query && has_deposed_leader ->
       has_query = false; has_confirmation = true; confirmation_table_id = 1 }
#endif
  :: d_step { version < CHANGE_COUNT -> version++ }
  :: d_step { term_timer == 0 && (!is_watched || known_version == version) ->
       acknowledged_version = version }
  /* The timeout starts at any time: after a forwarding, or when a writer repeats its change. */
  :: d_step { version > acknowledged_version && is_watched && !is_awaited ->
       is_awaited = true; change_timer = TIMEOUT; awaited_version = version }
  /* At its end the writer is answered, but the watch outlasts the last direct confirmation. */
  :: d_step { is_awaited && change_timer == 0 && term_timer == 0 && confirmation_timer > 0 ->
       is_revoked = true;
       acknowledged_version =
           (awaited_version > acknowledged_version -> awaited_version : acknowledged_version) }
  :: d_step { is_awaited && change_timer == 0 && confirmation_timer == 0 &&
              revocation_count < MAX_REVOCATION_COUNT ->
       log_revocation(); drop_watch() }
  /* The end of a session whose renewals do not reach the leader. */
  :: d_step { is_watched && !is_announced && revocation_count < MAX_REVOCATION_COUNT ->
       log_revocation(); is_announced = true;
#ifndef WITHOUT_ANNOUNCEMENT
       silence_timer = TIMEOUT
#endif
     }
  :: d_step { is_announced && silence_timer == 0 -> drop_watch() }
  /* The revocation of another client. */
  :: d_step { revocation_count < MAX_REVOCATION_COUNT -> revocation_count++ }
  /* An election. */
  :: d_step { MAX_TABLE_ID > 1 && !has_deposed_leader -> table_id = MAX_TABLE_ID; start_term();
#ifndef WITHOUT_WAIT_AFTER_ELECTION
       term_timer = TIMEOUT
#endif
     }
  /* A restore loses the watcher records, and can repeat a term. */
  :: d_step { MAX_TABLE_ID > 1 && !has_deposed_leader -> start_term();
#ifndef WITHOUT_RANDOM_SEQUENCE
       table_id = MAX_TABLE_ID;
#endif
#ifndef WITHOUT_WAIT_AFTER_RESTORE
       term_timer = TIMEOUT
#endif
     }

  :: d_step { lease_timer > 0 ->
       is_change_known = known_version >= acknowledged_version;
       assert(is_change_known); is_change_known = false }
  od
}
