#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Limits per inode. The list of names fits the 64 KiB that listxattr(2) can return.
inline constexpr uint32_t kMaxExtendedAttributeCount = 256;
inline constexpr uint32_t kMaxExtendedAttributeBytes = 1 << 20;

Result<proto::MutationResponse> set_extended_attribute(PartitionTables& tables,
                                                       const proto::SetExtendedAttribute& request,
                                                       int64_t time_ns);
Result<proto::GetExtendedAttributesResponse> get_extended_attributes(
    const PartitionTables& tables, const proto::GetExtendedAttributesRequest& request);
void erase_extended_attributes(PartitionTables& tables, const proto::InodeRecord& inode);

}  // namespace quorumfs
