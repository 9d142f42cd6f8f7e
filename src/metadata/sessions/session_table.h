#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "common/result.h"
#include "metadata/state/record_cache.h"
#include "proto/partition.pb.h"

namespace quorumfs {

// Remembers the encoded results of clients' mutations, so that each applies once.
class SessionTable {
 public:
  SessionTable(GroupStore& store, proto::PartitionHeader& header);

  // Returns the result of the header's sequence, or nullopt if it has none and may still start.
  // Errors: kSessionExpired.
  Result<std::optional<std::string>> find_result(const proto::SessionHeader& header) const;

  // Returns the storage for the result of the header's sequence, which is empty if it has none.
  // The caller then assigns it or calls erase_result(). Opens the session if it is new.
  // Errors: kSessionExpired; kOverloaded (too many sessions or unresolved results).
  Result<std::string*> reserve_result(const proto::SessionHeader& header);

  // These do nothing if the client has given up on the sequence.
  void replace_result(const proto::SessionHeader& header, std::string result);
  void erase_result(const proto::SessionHeader& header);

  proto::ExpireSessions expire_sessions(const proto::ExpireSessions& command);

  void trim_cache() { sessions_.trim(); }
  void flush_cache() { sessions_.flush(); }

 private:
  struct Session {
    // The highest epoch of its mutations.
    Epoch epoch = 0;
    uint64_t lowest_unresolved_sequence = 0;
    absl::btree_map<uint64_t, std::string> results;
  };

  struct SessionCodec {
    static std::string encode(const Session& session);
    static void decode(std::string_view bytes, Session& session);
  };

  // `session` is null if it is absent.
  Result<void> check_may_start(const proto::SessionHeader& header, const Session* session) const;

  proto::PartitionHeader& partition_header_;
  RecordCache<Session, SessionCodec> sessions_;
};

}  // namespace quorumfs
