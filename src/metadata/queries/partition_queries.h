// Answers read requests from the present state of a replica. The caller has passed a read barrier,
// and has waited for the locks on the entries that it reads.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Returns the inode with the contents of `handle`, whose generation may have ended. A generation of
// 0 selects the current one. The result may point to `buffer`. Errors: kFileGone.
Result<const proto::InodeRecord*> find_readable_inode(const PartitionTables& tables,
                                                      FileHandle handle,
                                                      proto::InodeRecord& buffer);

Result<proto::GetExtendedAttributesResponse> get_extended_attributes(
    const PartitionTables& tables, const proto::GetExtendedAttributesRequest& request);
Result<proto::LookupResponse> look_up_entry(const PartitionTables& tables,
                                            const proto::LookupRequest& request);
Result<proto::GetAttributesResponse> get_attributes(const PartitionTables& tables,
                                                    const proto::GetAttributesRequest& request);
Result<proto::ReadExtentsResponse> read_extents(const PartitionTables& tables,
                                                const proto::ReadExtentsRequest& request,
                                                const TimeSlice& time_slice = {});

// If this returns an empty page with `has_more`, call it again with `time_slice` renewed.
Result<proto::ReadDirectoryResponse> read_directory(const PartitionTables& tables,
                                                    const proto::ReadDirectoryRequest& request,
                                                    TimeSlice& time_slice);

}  // namespace quorumfs
