#include "cli/command.h"

namespace quorumfs {

std::vector<CommandDefinition>& get_command_definitions() {
  static std::vector<CommandDefinition> definitions;
  return definitions;
}

CLI::Option* add_config_option(CLI::App& app, std::string& config_path) {
  return app.add_option("--config", config_path, "Client configuration file")
      ->envname("QUORUMFS_CONFIG")
      ->type_name("FILE")
      ->required();
}

void add_json_flag(CLI::App& app, bool& is_json) {
  app.add_flag("--json", is_json, "Print the report as JSON");
}

}  // namespace quorumfs
