// The old versions of inodes, entries, extents and extended attributes that snapshots see.
#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/snapshots/snapshot_table.h"

namespace quorumfs {

struct PreservedRow {
  // The key and the value that the row had while it was live.
  std::string_view key;
  std::string_view value;
  RowLifetime lifetime;
};

// Returns the key under which the version of `live_key` with `death_id` is stored. Such keys sort
// like their live keys.
std::string make_preserved_key(std::string_view live_key, SnapshotId death_id);
// Returns the common prefix of the versions of all keys that start with `live_prefix`.
std::string make_preserved_prefix(std::string_view live_prefix);
// The result points into `key` and `value`.
PreservedRow parse_preserved_row(std::string_view key, std::string_view value);

// The index orders the rows by volume and `death_id`.
std::string make_index_key(VolumeId volume_id, SnapshotId death_id, std::string_view live_key = {});
// The result has no value.
PreservedRow parse_index_row(std::string_view key, std::string_view value);

// Stores the row and its index row, unless its lifetime is empty.
void put_preserved_row(GroupStore& store, const PreservedRow& row);
void put_index_row(GroupStore& store, std::string_view live_key, RowLifetime lifetime);
void erase_preserved_row(GroupStore& store, std::string_view live_key, RowLifetime lifetime);

// Visits the rows with the preserved keys [begin, end), until `visitor` returns false.
void scan_preserved_rows(const GroupStore& store, std::string_view begin, std::string_view end,
                         absl::FunctionRef<bool(const PreservedRow&)> visitor);

}  // namespace quorumfs
