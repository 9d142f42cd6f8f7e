#pragma once

#include <string_view>

#include "common/result.h"
#include "proto/version.pb.h"

namespace quorumfs {

// Errors: kUnsupportedVersion if this release cannot run in one cluster with `program`.
// `program_name` is the subject of the message.
Result<void> check_peer_release(std::string_view program_name,
                                const proto::ProgramVersion& program);

}  // namespace quorumfs
