#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "metadata/state/retained_file_table.h"

namespace quorumfs {

// The files of one partition that clients have reported as open. See UpdateClaimsRequest.
class ClaimTable {
 public:
  struct Holder {
    uint64_t sequence = 0;
    // Never empty.
    absl::btree_set<FileHandle> handles;
  };

  ClaimTable(GroupStore& store, RetainedFileTable& retained_files);

  const std::map<uint64_t, Holder>& get_holders() const { return holders_; }
  proto::UpdateClaimsResponse make_response(const proto::UpdateClaimsRequest& request) const;
  bool is_next_update(const proto::UpdateClaimsRequest& request) const {
    return request.sequence() == get_sequence(request.holder_id()) + 1;
  }

  // Does nothing unless is_next_update(request).
  void update_claims(const proto::UpdateClaimsRequest& request);
  // Releases a bounded number of the holder's claims, and refuses its further updates.
  void release_claims(uint64_t holder_id);

 private:
  // Returns the sequence of the holder's last update, or 0 if it has no claims.
  uint64_t get_sequence(uint64_t holder_id) const;
  void remove_claim(uint64_t holder_id, FileHandle handle);
  // Erases the holder instead if it has no claims.
  void store_sequence(uint64_t holder_id, uint64_t sequence);

  GroupStore& store_;
  RetainedFileTable& retained_files_;
  std::map<uint64_t, Holder> holders_;
};

}  // namespace quorumfs
