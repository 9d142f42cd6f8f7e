#include "metadata/state/command_codec.h"

namespace quorumfs {
namespace {

std::string serialize_with_tag(char tag, const google::protobuf::MessageLite& message) {
  std::string bytes(1 + message.ByteSizeLong(), tag);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data() + 1));
  return bytes;
}

}  // namespace

std::string encode_partition_command(const proto::PartitionCommand& command) {
  return serialize_with_tag(kPartitionCommandFormat, command);
}

std::string encode_segment_command(std::string_view command) {
  return std::string(1, kSegmentCommandFormat).append(command);
}

std::string encode_fence_command(Epoch epoch, const proto::NamespaceRepairState& repair_state,
                                 bool discards_write_leases, uint32_t allocatable_partition_count) {
  proto::PartitionCommand command;
  command.set_fence_epoch(epoch);
  *command.mutable_namespace_repair() = repair_state;
  command.set_discards_write_leases(discards_write_leases);
  command.set_allocatable_partition_count(allocatable_partition_count);
  return encode_partition_command(command);
}

std::string encode_success(const google::protobuf::MessageLite& response) {
  return serialize_with_tag(kSuccessResultTag, response);
}

std::string encode_failure(const Error& error) {
  return serialize_with_tag(kErrorResultTag, make_error_record(error));
}

Result<void> decode_result_into(std::string_view result, google::protobuf::MessageLite& response) {
  const auto parse_body = [&](google::protobuf::MessageLite& message) {
    return message.ParseFromArray(result.data() + 1, static_cast<int>(result.size() - 1));
  };
  if (result.starts_with(kSuccessResultTag) && parse_body(response)) return {};
  if (proto::ErrorRecord record; result.starts_with(kErrorResultTag) && parse_body(record)) {
    return Failure(parse_error_record(record));
  }
  return make_error(ErrorCode::kOutcomeUnknown, "malformed command result of {} bytes",
                    result.size());
}

}  // namespace quorumfs
