// The operations on the catalog of snapshots, for the command line, the mount and the libraries.
// Errors of each change but a hold: kUnauthenticated unless the client has the node key.
#pragma once

#include "client/client.h"
#include "protocol/snapshot_methods.h"

namespace quorumfs {

inline constexpr Duration kDefaultSnapshotTimeout = 60s;

// Oldest first.
Task<Result<proto::SnapshotList>> list_snapshots(Client& client, VolumeId volume_id);
// Errors: kNotFound.
Task<Result<proto::SnapshotRecord>> find_snapshot(Client& client, VolumeId volume_id,
                                                  std::string name);
// Errors: kNotFound; kCorruption if it is damaged.
Task<Result<SnapshotId>> find_intact_snapshot(Client& client, VolumeId volume_id, std::string name);

// Repeats rounds until the snapshot is listed. Errors: kAlreadyExists; kNoSpace beyond
// kMaxSnapshotCount; kBusy during a conversion; kDeadlineExceeded, after which the last round may
// still succeed.
Task<Result<void>> create_snapshot(Client& client, VolumeId volume_id, std::string name,
                                   Duration timeout = kDefaultSnapshotTimeout);
// Space is freed in the background. Errors: kNotFound; kBusy, which names the holders.
Task<Result<void>> delete_snapshot(Client& client, VolumeId volume_id, std::string name);
// An absent snapshot is no error either.
Task<Result<void>> delete_snapshot_unless_held(Client& client, VolumeId volume_id,
                                               std::string name);

// These two are idempotent. Errors: kNotFound.
Task<Result<void>> hold_snapshot(Client& client, VolumeId volume_id, std::string name,
                                 std::string holder);
Task<Result<void>> release_snapshot(Client& client, VolumeId volume_id, std::string name,
                                    std::string holder);
// The snapshot stays held. The two holders must differ. Errors: kNotFound; below format version 3,
// kNoSpace if the snapshot has kMaxHolderCount holders.
Task<Result<void>> replace_snapshot_holder(Client& client, VolumeId volume_id, std::string name,
                                           std::string old_holder, std::string new_holder);

// Sets how many snapshots each schedule keeps. An absent count is unchanged, and 0 stops the
// schedule without a deletion.
Task<Result<void>> set_snapshot_schedule(Client& client, VolumeId volume_id,
                                         std::optional<uint32_t> hourly_count,
                                         std::optional<uint32_t> daily_count);

}  // namespace quorumfs
