#include "cli/version_report.h"

#include <fmt/core.h>

namespace quorumfs {

Json describe_program_version(const proto::ProgramVersion& version) {
  if (version.max_feature_version() == 0) return nullptr;
  return {{"release", version.release()},
          {"min_feature_version", version.min_feature_version()},
          {"max_feature_version", version.max_feature_version()}};
}

std::string format_program_version(const Json& version) {
  if (version.is_null()) return "-";
  return fmt::format("{}/{}-{}", version["release"].get<std::string>(),
                     version["min_feature_version"].dump(), version["max_feature_version"].dump());
}

}  // namespace quorumfs
