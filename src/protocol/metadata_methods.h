// The methods of a metadata partition, called through GroupClient, and their limits.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "common/ids.h"
#include "proto/metadata.pb.h"
#include "protocol/group_method.h"

namespace quorumfs {

// Weights in a node's admission queue. The first is for the requests of an operation that has begun
// and has a short deadline, the second for those that decide a write which cannot be refused.
inline constexpr int kCommitWeight = 8;
inline constexpr int kSettlementWeight = 128;

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
inline constexpr uint64_t kMaxFileSize = (uint64_t{1} << 63) - 1;
inline constexpr uint32_t kMaxLinkCount = 65000;
inline constexpr int kMaxCommitExtentCount = 1024;
inline constexpr int kMaxSwapExtentCount = 1024;
inline constexpr int kMaxRemovalBatchLength = 64;
// Inode ids in one GetAttributesRequest, and entries, inodes or hints in one response.
inline constexpr uint32_t kMaxPageLength = 1024;
inline constexpr uint32_t kMaxExtentPageLength = 4096;
inline constexpr size_t kMaxExtendedAttributeLength = 64 << 10;
// Results that a partition keeps for one client at or above its lowest unresolved sequence.
// Further mutations fail with kOverloaded.
inline constexpr size_t kMaxSessionResultCount = 65536;
// How often a client renews its locks within MetadataOptions::lock_timeout.
inline constexpr int kLockRenewalsPerTimeout = 10;

// Returns the (source) directory for an operation on entries, and otherwise the changed inode.
InodeId get_routing_inode(const proto::MutationRequest& request);

// Returns the partition that must receive `request`: that of the (source) directory for operations
// on entries, and that of the inode otherwise. An AbortMutation goes where its mutation went.
PartitionId get_mutation_partition(const proto::MutationRequest& request);
// Returns the inode that `request` changes, unless it is an abort or an operation on entries. The
// generation is 0 if the operation accepts any.
std::optional<FileHandle> find_mutated_handle(const proto::MutationRequest& request);

// Returns the length of a page for a request's `limit` field, in which 0 means `max_length`.
inline int get_page_length(uint32_t limit, uint32_t max_length) {
  return limit == 0 ? max_length : std::min(limit, max_length);
}

// Every error but kUnavailable, kOverloaded, kOutcomeUnknown and kSessionExpired is the final
// result of the sequence.
inline constexpr GroupMethod<proto::MutationRequest, proto::MutationResponse> kMutate{
    {400, "mutate", Access::kClient}, Routing::kLeader};
// Like kMutate, with its own share of a busy leader.
inline constexpr GroupMethod<proto::MutationRequest, proto::MutationResponse> kCommit{
    {415, "commit", Access::kClient, Queueing::kAfterReading, kCommitWeight}, Routing::kLeader};
// Like kMutate, after an unanswered attempt. Refusing it would leave the outcome unknown.
inline constexpr GroupMethod<proto::MutationRequest, proto::MutationResponse> kRepeatMutation{
    {417, "repeat_mutation", Access::kClient, Queueing::kAfterReading, kSettlementWeight},
    Routing::kLeader};
// Like kMutate, for an AbortMutation only. It also serves a client that cannot reach the leader.
inline constexpr GroupMethod<proto::MutationRequest, proto::MutationResponse> kAbort{
    {416, "abort", Access::kClient, Queueing::kAfterReading, kSettlementWeight},
    Routing::kForwardedToLeader};

// Reads go to the partition of the directory or inode that they name. Any replica serves them.
inline constexpr GroupMethod<proto::LookupRequest, proto::LookupResponse> kLookup{
    {401, "lookup", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::GetAttributesRequest, proto::GetAttributesResponse>
    kGetAttributes{{402, "get_attributes", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::ReadDirectoryRequest, proto::ReadDirectoryResponse>
    kReadDirectory{{403, "read_directory", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::ReadExtentsRequest, proto::ReadExtentsResponse> kReadExtents{
    {404, "read_extents", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::GetExtendedAttributesRequest,
                             proto::GetExtendedAttributesResponse>
    kGetExtendedAttributes{{405, "get_extended_attributes", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::TestFileLockRequest, proto::TestFileLockResponse> kTestFileLock{
    {406, "test_file_lock", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::RenewLocksRequest, proto::RenewLocksResponse> kRenewLocks{
    {407, "renew_locks", Access::kClient, Queueing::kAfterReading, kCommitWeight},
    Routing::kLeader};
inline constexpr GroupMethod<proto::Empty, proto::PartitionStatistics> kGetPartitionStatistics{
    {408, "get_partition_statistics", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::UpdateClaimsRequest, proto::UpdateClaimsResponse> kUpdateClaims{
    {412, "update_claims", Access::kClient}, Routing::kLeader};

// Reclamation, compaction and fsck. Ids from 450 are in transaction_methods.h.
inline constexpr GroupMethod<proto::GetLiveRangesRequest, proto::GetLiveRangesResponse>
    kGetLiveRanges{{420, "get_live_ranges", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::ScanInodesRequest, proto::ScanInodesResponse> kScanInodes{
    {421, "scan_inodes", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::RaiseCommitWatermarkRequest, proto::PartitionStatistics>
    kRaiseCommitWatermark{{422, "raise_commit_watermark", Access::kNode}, Routing::kLeader};
inline constexpr GroupMethod<proto::SwapExtentsRequest, proto::SwapExtentsResponse> kSwapExtents{
    {423, "swap_extents", Access::kNode}, Routing::kLeader};
inline constexpr GroupMethod<proto::ListHintsRequest, proto::HintList> kListHints{
    {424, "list_hints", Access::kNode}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::HintList, proto::Empty> kClearHints{
    {425, "clear_hints", Access::kNode}, Routing::kLeader};
inline constexpr GroupMethod<proto::ReferencePosition, proto::ScanReferencesResponse>
    kScanReferences{{426, "scan_references", Access::kClient}, Routing::kAnyReplica};

}  // namespace quorumfs
