#pragma once

#include <string>
#include <string_view>

#include "common/feature_version.h"
#include "proto/version.pb.h"

namespace quorumfs {

// Returns this program's release, such as "0.6.0".
std::string_view get_release();

// Returns the version of this program when it is limited to `max_version`.
proto::ProgramVersion make_program_version(FeatureVersion max_version = kMaxFeatureVersion);
proto::ConnectionHello make_node_hello(FeatureVersion max_version = kMaxFeatureVersion);
// Truncates a long `client_name`.
proto::ConnectionHello make_client_hello(std::string_view client_name, FeatureVersion max_version);

bool supports_version(const proto::ProgramVersion& program, FeatureVersion cluster_version);
// `program_name` is the subject of the error message. Errors: kUnsupportedVersion.
Result<void> check_program_version(std::string_view program_name,
                                   const proto::ProgramVersion& program,
                                   FeatureVersion cluster_version);

}  // namespace quorumfs
