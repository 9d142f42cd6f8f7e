#include "config/client_overrides.h"

#include "config/config_reader.h"

namespace quorumfs {

Result<void> apply_client_overrides(const std::vector<std::string>& assignments,
                                    ClientOptions& options) {
  for (const std::string& assignment : assignments) {
    QFS_ASSIGN_OR_RETURN(ConfigReader reader,
                         ConfigReader::parse_text(assignment, fmt::format("'{}'", assignment)));
    reader.read_section("client", options);
    reader.read_experiments(options);
    QFS_RETURN_IF_ERROR(reader.finish());
  }
  return {};
}

}  // namespace quorumfs
