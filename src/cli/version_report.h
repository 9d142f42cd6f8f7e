#pragma once

#include "cli/output.h"
#include "proto/version.pb.h"

namespace quorumfs {

// Returns null for a node that has not reported a version.
Json describe_program_version(const proto::ProgramVersion& version);
// Returns the table cell for a result of describe_program_version(), such as "0.6.0/1-2".
std::string format_program_version(const Json& version);

}  // namespace quorumfs
