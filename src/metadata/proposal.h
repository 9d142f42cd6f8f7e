#pragma once

#include "metadata/state/command_codec.h"
#include "replication/replica.h"

namespace quorumfs {

// Replicates `command` and returns its decoded result.
// Errors: the command's, and those of Replica::propose().
template <typename Response = proto::Empty>
Task<Result<Response>> propose_command(Replica& replica, proto::PartitionCommand command,
                                       Deadline deadline,
                                       Priority priority = Priority::kForeground) {
  QFS_CO_ASSIGN_OR_RETURN(
      const std::string result,
      co_await replica.propose(encode_partition_command(command), deadline, priority));
  co_return decode_result<Response>(result);
}

}  // namespace quorumfs
