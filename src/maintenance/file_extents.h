// Reads of a file's extent map by background work and by reports.
#pragma once

#include "common/range_set.h"
#include "proto/metadata.pb.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Returns the fragment range of the stripe that `extent` is a part of.
Range get_stripe_range(const proto::Extent& extent);

// Returns the first page of the extents in `file_range`. Errors: kFileGone, kUnavailable.
Task<Result<proto::ExtentPage>> read_extent_page(GroupClient& group_client, FileHandle handle,
                                                 Range file_range);

}  // namespace quorumfs
