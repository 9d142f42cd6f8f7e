#pragma once

#include "io/store/key_value_store.h"
#include "proto/replication.pb.h"

namespace quorumfs {

// Reads about `page_bytes` of the records with `prefix`, from `request.start_key` on. Sets the
// result's encoded_records, next_key and digest. Blocks.
// Errors: those of `snapshot`; kCorruption if a descending scan of the page's key range finds other
// records than the ascending one.
Result<proto::ReadSnapshotResponse> read_snapshot_page(const KeyValueSnapshot& snapshot,
                                                       const std::string& prefix,
                                                       const proto::ReadSnapshotRequest& request,
                                                       size_t page_bytes);

}  // namespace quorumfs
