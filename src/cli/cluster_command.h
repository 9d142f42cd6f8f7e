#pragma once

#include "admin/admin_context.h"
#include "cli/command.h"
#include "config/client_config.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

// What a command needs to talk to a cluster. For file access, construct a
// Client(loop, network, config.seeds, config.options).
struct ClusterConnection : AdminContext {
  const ClientConfig& config;
  // The same object as `runtime`.
  EventLoop& loop;
  Network& network;
};

using ConnectedFunction = std::function<Task<Result<void>>(ClusterConnection&)>;

// Whether a command fails if no node returns a cluster map within a few seconds.
enum class MapWait { kLimited, kUnlimited };

// Loads the configuration, fetches the cluster map and runs `function` on a new event loop.
// Access::kNode selects admin_key_file.
Result<void> run_with_connection(const std::string& config_path, Access access,
                                 const ConnectedFunction& function,
                                 MapWait map_wait = MapWait::kLimited);

// The same without waiting for a map, for a cluster that may not have been bootstrapped yet.
Result<void> run_without_map(const std::string& config_path, Access access,
                             const ConnectedFunction& function);

// A command that takes --config and runs as one coroutine.
class ClusterCommand : public Command {
 public:
  void add_options(CLI::App& app) final {
    add_config_option(app, config_path_);
    add_command_options(app);
  }
  Result<void> run() final {
    return run_with_connection(
        config_path_, get_required_access(),
        [this](ClusterConnection& cluster) { return run_on_cluster(cluster); }, get_map_wait());
  }

 protected:
  virtual void add_command_options(CLI::App& app) = 0;
  virtual Access get_required_access() const { return Access::kClient; }
  virtual MapWait get_map_wait() const { return MapWait::kLimited; }
  virtual Task<Result<void>> run_on_cluster(ClusterConnection& cluster) = 0;
  const std::string& get_config_path() const { return config_path_; }

 private:
  std::string config_path_;
};

// Finds a node by name, address, hexadecimal id, or the index I of the name "node.I". A node that
// replaces another has the same name and address; `prefers_up_node` selects between the two.
// Errors: kNotFound; kInvalidArgument if several nodes still match.
Result<proto::NodeRecord> resolve_node(const proto::ClusterMap& map, const std::string& text,
                                       bool prefers_up_node = true);

}  // namespace quorumfs
