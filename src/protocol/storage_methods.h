#pragma once

#include "common/time.h"
#include "proto/storage.pb.h"
#include "rpc/method.h"

namespace quorumfs {

// A node scales the delays of background work by 1 - urgency.
inline constexpr double kFullUrgency = 1;

inline constexpr Method<proto::WriteShardRequest, proto::Empty> kWriteShard{
    .id = 200,
    .name = "write_shard",
    .required_access = Access::kClient,
    .queueing = Queueing::kBeforeReading,
    .allows_datagrams = true};
inline constexpr size_t kMaxWriteShardMessageBytes = 32;
inline constexpr Method<proto::ReadFragmentRequest, proto::ReadFragmentResponse> kReadFragment{
    201, "read_fragment", Access::kClient, Queueing::kBeforeReading};
// A busy node responds to a read with a ticket after at most this time.
inline constexpr Duration kMaxReadQueueDuration = 1s;
// Sent only to a node that has asked for it, which 0.7.0 never does.
inline constexpr Method<proto::AcknowledgeReadsRequest, proto::Empty> kAcknowledgeReads{
    220, "acknowledge_reads", Access::kClient, Queueing::kBeforeReading};
inline constexpr Method<proto::GetDurableRangesRequest, proto::GetDurableRangesResponse>
    kGetDurableRanges{202, "get_durable_ranges", Access::kClient};
inline constexpr Method<proto::RebuildFragmentRequest, proto::Empty> kRebuildFragment{
    203, "rebuild_fragment", Access::kNode};
inline constexpr Method<proto::DeleteFragmentsRequest, proto::Empty> kDeleteFragments{
    204, "delete_fragments", Access::kNode};
inline constexpr Method<proto::ListFragmentsRequest, proto::ListFragmentsResponse> kListFragments{
    205, "list_fragments", Access::kNode};
inline constexpr Method<proto::GetBlockDigestsRequest, proto::Empty> kGetBlockDigests{
    206, "get_block_digests", Access::kNode};
// Drops the blocks that overlap the ranges, as if they had failed the node's checksums.
inline constexpr Method<proto::ReadFragmentRequest, proto::Empty> kDropBlocks{207, "drop_blocks",
                                                                              Access::kNode};

// Checks the lengths of the next fragment files. After the last, it repeats the failed reads.
// Errors: kIoError if a file cannot be examined before the deadline, or no disk works.
inline constexpr Method<proto::SurveyDamageRequest, proto::SurveyDamageResponse> kSurveyDamage{
    208, "survey_damage", Access::kClient};

inline constexpr Method<proto::CountFragmentsRequest, proto::CountFragmentsResponse>
    kCountFragments{209, "count_fragments", Access::kClient};
inline constexpr Method<proto::DiscardBlocksRequest, proto::Empty> kDiscardBlocks{
    210, "discard_blocks", Access::kNode};

}  // namespace quorumfs
