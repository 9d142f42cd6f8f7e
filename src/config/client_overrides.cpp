#include "config/client_overrides.h"

#include "config/config_reader.h"

namespace quorumfs {

Result<void> apply_client_overrides(const std::vector<std::string>& assignments,
                                    ClientOptions& options) {
  for (const std::string& assignment : assignments) {
    Result<ConfigReader> reader =
        ConfigReader::parse_text(assignment, fmt::format("'{}'", assignment));
    if (!reader) {
      return make_error(reader.error().code,
                        "{}; a text value needs quotes, as in \"client.name='render'\"",
                        reader.error().message);
    }
    reader->read_section("client", options);
    reader->read_experiments(options);
    QFS_RETURN_IF_ERROR(reader->finish());
  }
  return {};
}

}  // namespace quorumfs
