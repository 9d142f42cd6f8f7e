#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "io/runtime/runtime.h"
#include "proto/heartbeat.pb.h"

namespace quorumfs {

// The clients whose leases a relay must not renew, for one term of a partition's leader. Such a
// client asks the leader itself, and gets the current sequence with the response.
class RevocationLog {
 public:
  // With more revocations or awaited clients than these, all clients ask the leader.
  static constexpr size_t kMaxRevocationCount = 256;
  static constexpr size_t kMaxAwaitedClientCount = 1024;

  explicit RevocationLog(Runtime& runtime);

  // Is never 0, and differs from all sequences of other terms.
  uint64_t get_sequence() const { return sequence_; }
  // No later confirmation covers the client, until it knows a sequence from after this call.
  void add_revocation(uint64_t client_id);
  // Between these calls, no confirmation covers the client.
  void add_awaited_client(uint64_t client_id) { awaited_client_ids_.insert(client_id); }
  void remove_awaited_client(uint64_t client_id) { awaited_client_ids_.erase(client_id); }

  void add_to_confirmation(proto::PartitionConfirmation& confirmation) const;

 private:
  struct Revocation {
    uint64_t client_id = 0;
    TimePoint time;
  };

  Runtime& runtime_;
  uint64_t sequence_;
  // The last one has `sequence_`.
  std::deque<Revocation> revocations_;
  absl::btree_set<uint64_t> awaited_client_ids_;
};

}  // namespace quorumfs
