#include "common/feature_version.h"

#include <cstdlib>

#include "common/log.h"

namespace quorumfs {

Result<void> check_feature(Feature feature, FeatureVersion active_version) {
  if (active_version >= feature.version) return {};
  return make_error(ErrorCode::kNotSupported,
                    "feature version {} is required for {}, and the cluster has version {}; run "
                    "`quorumfs admin upgrade finalize`",
                    feature.version, feature.name, active_version);
}

void exit_on_unsupported_version(std::string_view problem) {
  QFS_LOG_ERROR("unsupported_version: {}", problem);
  flush_log();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace quorumfs
