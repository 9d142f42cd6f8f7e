// The methods of a metadata partition, called through GroupClient, and their limits.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "common/ids.h"
#include "proto/metadata.pb.h"
#include "rpc/method.h"

namespace quorumfs {

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
inline constexpr uint64_t kMaxFileSize = (uint64_t{1} << 63) - 1;
inline constexpr uint32_t kMaxLinkCount = 65000;
inline constexpr int kMaxCommitExtentCount = 1024;
inline constexpr int kMaxSwapExtentCount = 1024;
// Inode ids in one GetAttributesRequest, and entries, inodes or hints in one response.
inline constexpr uint32_t kMaxPageLength = 1024;
inline constexpr uint32_t kMaxExtentPageLength = 4096;
inline constexpr size_t kMaxExtendedAttributeLength = 64 << 10;
// Results that a partition keeps for one client at or above its lowest unresolved sequence.
// Further mutations fail with kOverloaded.
inline constexpr size_t kMaxSessionResultCount = 65536;

// Returns the partition that must receive `request`: that of the (source) directory for operations
// on entries, and that of the inode otherwise. An AbortMutation goes where its mutation went.
PartitionId get_mutation_partition(const proto::MutationRequest& request);
// Returns the inode that `request` changes, unless it is an abort or an operation on entries. The
// generation is 0 if the operation accepts any.
std::optional<FileHandle> find_mutated_handle(const proto::MutationRequest& request);

// Returns whether a lookup with `includes_extents` returns extents of this inode.
bool has_lookup_extents(const proto::InodeAttributes& attributes);

// Returns the length of a page for a request's `limit` field, in which 0 means `max_length`.
inline int get_page_length(uint32_t limit, uint32_t max_length) {
  return limit == 0 ? max_length : std::min(limit, max_length);
}

// A commit that is late has an unknown outcome. The client's next commit waits for the abort that
// settles it. Other operations have a longer timeout.
inline bool is_commit_or_abort(const proto::MutationRequest& request) {
  return request.has_commit_write() || request.has_abort_mutation();
}

// Every error but kUnavailable, kOverloaded, kOutcomeUnknown and kSessionExpired is the final
// result of the sequence.
inline constexpr Method<proto::MutationRequest, proto::MutationResponse> kMutate{
    400, "mutate", Access::kClient, InputClass::kControl, is_commit_or_abort};

// Reads go to the partition of the directory or inode that they name. Any replica serves them.
inline constexpr Method<proto::LookupRequest, proto::LookupResponse> kLookup{401, "lookup",
                                                                             Access::kClient};
inline constexpr Method<proto::GetAttributesRequest, proto::GetAttributesResponse> kGetAttributes{
    402, "get_attributes", Access::kClient};
inline constexpr Method<proto::ReadDirectoryRequest, proto::ReadDirectoryResponse> kReadDirectory{
    403, "read_directory", Access::kClient};
inline constexpr Method<proto::ReadExtentsRequest, proto::ReadExtentsResponse> kReadExtents{
    404, "read_extents", Access::kClient};
inline constexpr Method<proto::GetExtendedAttributesRequest, proto::GetExtendedAttributesResponse>
    kGetExtendedAttributes{405, "get_extended_attributes", Access::kClient};
inline constexpr Method<proto::TestFileLockRequest, proto::TestFileLockResponse> kTestFileLock{
    406, "test_file_lock", Access::kClient};
// Urgent, because late renewals lose locks.
inline constexpr Method<proto::RenewLocksRequest, proto::RenewLocksResponse> kRenewLocks{
    407, "renew_locks", Access::kClient, InputClass::kControl, kAlwaysUrgent};
inline constexpr Method<proto::Empty, proto::PartitionStatistics> kGetPartitionStatistics{
    408, "get_partition_statistics", Access::kClient};
// Urgent, because a late claim loses the contents of a deleted file.
inline constexpr Method<proto::UpdateClaimsRequest, proto::UpdateClaimsResponse> kUpdateClaims{
    412, "update_claims", Access::kClient, InputClass::kControl, kAlwaysUrgent};

// Reclamation, compaction and fsck. Ids from 450 are in transaction_methods.h.
inline constexpr Method<proto::GetLiveRangesRequest, proto::GetLiveRangesResponse> kGetLiveRanges{
    420, "get_live_ranges", Access::kClient};
inline constexpr Method<proto::ScanInodesRequest, proto::ScanInodesResponse> kScanInodes{
    421, "scan_inodes", Access::kClient};
inline constexpr Method<proto::RaiseCommitWatermarkRequest, proto::PartitionStatistics>
    kRaiseCommitWatermark{422, "raise_commit_watermark", Access::kNode};
inline constexpr Method<proto::SwapExtentsRequest, proto::SwapExtentsResponse> kSwapExtents{
    423, "swap_extents", Access::kNode};
inline constexpr Method<proto::ListHintsRequest, proto::HintList> kListHints{424, "list_hints",
                                                                             Access::kNode};
inline constexpr Method<proto::HintList, proto::Empty> kClearHints{425, "clear_hints",
                                                                   Access::kNode};
inline constexpr Method<proto::ReferencePosition, proto::ScanReferencesResponse> kScanReferences{
    426, "scan_references", Access::kClient};

}  // namespace quorumfs
