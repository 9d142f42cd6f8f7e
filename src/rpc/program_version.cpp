#include "rpc/program_version.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxClientNameLength = 255;

}  // namespace

std::string_view get_release() { return QUORUMFS_VERSION; }

proto::ProgramVersion make_program_version(FeatureVersion max_version) {
  proto::ProgramVersion version;
  version.set_release(std::string(get_release()));
  version.set_min_feature_version(kMinFeatureVersion);
  version.set_max_feature_version(max_version);
  return version;
}

proto::ConnectionHello make_node_hello(FeatureVersion max_version) {
  proto::ConnectionHello hello;
  *hello.mutable_version() = make_program_version(max_version);
  return hello;
}

proto::ConnectionHello make_client_hello(std::string_view client_name, FeatureVersion max_version) {
  proto::ConnectionHello hello = make_node_hello(max_version);
  hello.set_client_name(std::string(client_name.substr(0, kMaxClientNameLength)));
  return hello;
}

bool supports_version(const proto::ProgramVersion& program, FeatureVersion cluster_version) {
  return program.min_feature_version() <= cluster_version &&
         cluster_version <= program.max_feature_version();
}

Result<void> check_program_version(std::string_view program_name,
                                   const proto::ProgramVersion& program,
                                   FeatureVersion cluster_version) {
  if (supports_version(program, cluster_version)) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the cluster has feature version {}, but {} (release {}) supports versions {} "
                    "to {}; install the cluster's release, and remove any max_feature_version",
                    cluster_version, program_name, program.release(), program.min_feature_version(),
                    program.max_feature_version());
}

}  // namespace quorumfs
