#include "cli/command.h"
#include "common/log.h"
#include "node/node_check.h"
#include "node/node_process.h"

namespace quorumfs {
namespace {

class NodeCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("--config", config_path_, "Node configuration file")
        ->type_name("FILE")
        ->required();
    app.add_flag("--check", is_check_only_,
                 "Check the configuration, the key and the directories, and exit");
  }

  Result<void> run() override {
    QFS_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(config_path_));
    if (is_check_only_) return check_node_setup(config);
    set_log_level(LogLevel::kInfo);
    return run_node_process(config);
  }

 private:
  std::string config_path_;
  bool is_check_only_ = false;
};

const CommandRegistration<NodeCommand> kRegistration{"node", "Run one node in the foreground"};

}  // namespace
}  // namespace quorumfs
