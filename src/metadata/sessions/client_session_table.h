#pragma once

#include <functional>

#include "metadata/sessions/client_session.h"
#include "metadata/sessions/revocation_log.h"
#include "metadata/sessions/session_registry.h"

namespace quorumfs {

// The ClientSessions of one partition, for one term of its leader.
class ClientSessionTable {
 public:
  ClientSessionTable(Runtime& runtime, RpcServer& rpc_server, SessionRegistry& registry,
                     PartitionId partition_id);
  ClientSessionTable(const ClientSessionTable&) = delete;
  ~ClientSessionTable();

  // Returns null if the client has no session.
  std::shared_ptr<ClientSession> find_session(uint64_t client_id) const;
  // Starts the session if necessary.
  ClientSession& renew_session(uint64_t client_id);
  // The same, and applies the parts of `request` that do not concern watches. `connection_id` is 0
  // for a relayed request.
  ClientSession& update_session(const proto::UpdateSessionRequest& request, uint64_t connection_id);
  // Makes the client register again. Its leases stay.
  void reset_registration(uint64_t client_id);
  // Call it when the timeout of a notification starts. Until the client has acknowledged all its
  // notifications, no relay confirms its session.
  void await_acknowledgements(uint64_t client_id) { revocations_.add_awaited_client(client_id); }
  const RevocationLog& get_revocations() const { return revocations_; }

  // These return a time in the past for a client without a session.
  TimePoint get_renewal_time(uint64_t client_id) const;
  TimePoint get_claim_renewal_time(uint64_t holder_id) const;

  // Calls `handle_timeout` with each registered client that has stopped renewing, once no relay has
  // confirmed its watches for `watch_timeout`. Erases a session `retention` after its last renewal.
  // Runs until it is cancelled.
  Task<void> expire_sessions(std::function<void(uint64_t)> handle_timeout, Duration watch_timeout,
                             Duration retention);

 private:
  struct Entry {
    std::shared_ptr<ClientSession> session;
    uint64_t claim_holder_id = 0;
    // Of the last revocation for a silence. Only a later update gives the client its sequence.
    std::optional<TimePoint> revocation_time;
  };

  // Revokes the confirmations of a client that may be silent for only this leader. Returns whether
  // its leases had ended by `check_time`.
  bool end_watch_leases(uint64_t client_id, TimePoint check_time, Duration watch_timeout);

  Runtime& runtime_;
  RpcServer& rpc_server_;
  SessionRegistry& registry_;
  const PartitionId partition_id_;
  RevocationLog revocations_{runtime_};
  // By client id.
  std::map<uint64_t, Entry> entries_;
  absl::flat_hash_map<uint64_t, uint64_t> client_ids_by_claim_holder_id_;
};

}  // namespace quorumfs
