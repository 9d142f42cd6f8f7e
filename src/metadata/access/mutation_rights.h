// What a credential may change. All errors are kPermissionDenied.
#pragma once

#include "common/ids.h"
#include "common/result.h"
#include "proto/credential.pb.h"
#include "proto/partition.pb.h"

namespace quorumfs {

// For the leader. Makes the checks that need no state, and adds the remaining restrictions to
// `command`. Credentials never change, so all attempts of a mutation get one answer.
Result<void> restrict_to_credential(const proto::Credential& credential,
                                    proto::PartitionCommand& command);

// These two run when a mutation is applied.
Result<void> check_volume_in_scope(const proto::Principal& principal, VolumeId volume_id);
Result<void> check_change_within_rights(const proto::Principal& principal,
                                        const proto::MutationRequest& request,
                                        const proto::InodeAttributes& inode);

}  // namespace quorumfs
