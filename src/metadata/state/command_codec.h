// The encoding of a partition's log commands and of their results.
#pragma once

#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/result.h"
#include "proto/partition.pb.h"
#include "rpc/error_record.h"

namespace quorumfs {

// The first byte of a command. Releases up to 0.5.0 wrote the legacy format; see log_revision.h.
inline constexpr char kLegacyPartitionCommandFormat = 1;
inline constexpr char kSegmentCommandFormat = 2;
inline constexpr char kPartitionCommandFormat = 3;
// The first byte of a result.
inline constexpr char kSuccessResultTag = 0;
inline constexpr char kErrorResultTag = 1;

std::string encode_partition_command(const proto::PartitionCommand& command);
// Returns the partition command that passes `command` to the segment table.
std::string encode_segment_command(std::string_view command);
// Returns the first command after a partition has lost the end of its log or was restored from a
// backup. It skips the ids and generations, and refuses the sessions and segments, of all epochs
// below `epoch`. The leader then compares the segment table with the storage nodes.
// It releases all file locks, because their records may be older than what their clients know.
// A pending `repair_state` binds the partition before it serves any request.
// A restore discards write leases, whose uncommitted writes are later than the backup.
// Unless `allocatable_partition_count` is 0, the partitions from that id on join the catalog again.
std::string encode_fence_command(Epoch epoch, const proto::NamespaceRepairState& repair_state = {},
                                 bool discards_write_leases = false,
                                 uint32_t allocatable_partition_count = 0);

std::string encode_success(const google::protobuf::MessageLite& response);
std::string encode_failure(const Error& error);

template <typename Response>
std::string encode_result(const Result<Response>& result) {
  return result ? encode_success(*result) : encode_failure(result.error());
}

// Parses a success into `response`, or returns the encoded error.
Result<void> decode_result_into(std::string_view result, google::protobuf::MessageLite& response);

template <typename Response>
Result<Response> decode_result(std::string_view result) {
  Response response;
  QFS_RETURN_IF_ERROR(decode_result_into(result, response));
  return response;
}

}  // namespace quorumfs
