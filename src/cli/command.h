#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"

namespace quorumfs {

// One subcommand of the quorumfs program, defined in its own file under commands/.
class Command {
 public:
  virtual ~Command() = default;

  // Binds options to members.
  virtual void add_options(CLI::App& app) = 0;
  // An error is printed to standard error, and the program exits with status 1.
  virtual Result<void> run() = 0;
};

struct CommandDefinition {
  // One word, or several for a nested command: "cluster up".
  std::string name;
  std::string description;
  std::function<std::unique_ptr<Command>()> create;
};

std::vector<CommandDefinition>& get_command_definitions();

// Adds a command to the program:
//   const CommandRegistration<StatusCommand> kRegistration{"status", "Show the cluster's health"};
template <typename CommandType>
struct CommandRegistration {
  CommandRegistration(std::string name, std::string description) {
    get_command_definitions().push_back(
        {std::move(name), std::move(description), [] { return std::make_unique<CommandType>(); }});
  }
};

// Adds the required --config option, whose default is $QUORUMFS_CONFIG.
CLI::Option* add_config_option(CLI::App& app, std::string& config_path);
void add_json_flag(CLI::App& app, bool& is_json);

}  // namespace quorumfs
