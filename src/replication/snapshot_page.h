#pragma once

#include "io/store/key_value_store.h"
#include "proto/replication.pb.h"

namespace quorumfs {

// Returns the ReadSnapshotRequest.known_records_hash of a page.
std::string hash_encoded_records(std::string_view encoded_records);

// Reads about `page_bytes` of the records with `prefix`, in the key range of `request`. Sets the
// result's encoded_records or has_known_records, next_key and digest. Blocks.
// Errors: those of `snapshot`; kCorruption if a descending scan of the page's key range finds other
// records than the ascending one.
Result<proto::ReadSnapshotResponse> read_snapshot_page(const KeyValueSnapshot& snapshot,
                                                       const std::string& prefix,
                                                       const proto::ReadSnapshotRequest& request,
                                                       size_t page_bytes);

}  // namespace quorumfs
