#include <algorithm>
#include <sstream>

#include "cli/command.h"
#include "cli/config_writer.h"
#include "common/ids.h"
#include "common/stripe_geometry.h"
#include "config/config_reader.h"
#include "config/host_list.h"
#include "config/node_config.h"
#include "config/text_file.h"

namespace quorumfs {
namespace {

using std::filesystem::path;

constexpr size_t kSeedCount = 16;
constexpr size_t kLargeClusterNodeCount = 100;
constexpr const char* kOptionsFileName = "init.toml";

std::string format_address(const Address& address) {
  return fmt::format("{}:{}", address.host, address.port);
}

// Debian resolves a machine's own name to a loopback address, so a named host listens on all.
std::string get_listen_host(const std::string& host) {
  const bool is_literal =
      host.starts_with('[') || host.find_first_not_of("0123456789.") == host.npos;
  return is_literal || host == "localhost" ? host : "0.0.0.0";
}

// Takes hosts from the whole list, because neighbours tend to share a rack.
toml::array choose_seeds(const std::vector<HostEntry>& hosts, size_t limit) {
  const size_t count = std::min(hosts.size(), limit);
  toml::array seeds;
  for (size_t i = 0; i < count; ++i) {
    seeds.push_back(format_address(hosts[i * hosts.size() / count].address));
  }
  return seeds;
}

Result<void> check_role_count(const std::vector<HostEntry>& hosts, const std::string& role,
                              int required_count) {
  const auto count = std::ranges::count_if(hosts, [&](const HostEntry& host) {
    return host.roles.empty() || std::ranges::count(host.roles, role) > 0;
  });
  if (count >= required_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a cluster needs {} nodes with the {} role, and the host list has {}",
                    required_count, role, count);
}

class ClusterInitCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app_ = &app;
    app.add_option("HOSTS", hosts_path_,
                   "One node per line: host[:port] [name=N] [rack=R] [roles=storage,metadata] "
                   "[directories=D,E] [fast_directory=F]")
        ->required();
    app.add_option("DIR", output_directory_,
                   "Receives the files. Existing keys and earlier options are kept")
        ->required();
    app.add_option("--name", cluster_name_, "The cluster's name")->capture_default_str();
    app.add_option("--port", port_, "For hosts that give none")
        ->check(CLI::Range(1, 65534))
        ->capture_default_str();
    app.add_option("--directory", directories_, "For hosts that give none; repeat for more disks")
        ->allow_extra_args(false)
        ->capture_default_str();
    app.add_flag("--metrics,!--no-metrics", has_metrics_,
                 "Serve Prometheus metrics, without authentication, on each node's port plus 1");
    app.add_option("--set", assignments_, "Put a configuration value into the files")
        ->type_name("SECTION.KEY=VALUE")
        ->allow_extra_args(false);
  }

  Result<void> run() override {
    if (output_directory_.empty()) return make_error(ErrorCode::kInvalidArgument, "DIR is empty");
    QFS_RETURN_IF_ERROR(load_earlier_options());
    QFS_ASSIGN_OR_RETURN(const std::string text, read_text_file(hosts_path_));
    QFS_ASSIGN_OR_RETURN(const std::vector<HostEntry> hosts,
                         parse_host_list(text, hosts_path_, port_));
    QFS_RETURN_IF_ERROR(check_role_count(hosts, "storage", kShardCount));
    QFS_RETURN_IF_ERROR(check_role_count(hosts, "metadata", kVoterCount));

    const toml::array seeds = choose_seeds(hosts, kSeedCount);
    QFS_RETURN_IF_ERROR(add_output(
        "admin.toml", ConfigKind::kClient, "node.key",
        toml::table{{"admin_key_file", "node.key"}, {"seeds", choose_seeds(hosts, hosts.size())}}));
    QFS_RETURN_IF_ERROR(add_output("client/client.toml", ConfigKind::kClient, "client.key",
                                   toml::table{{"seeds", seeds}}));
    for (const HostEntry& host : hosts) {
      QFS_RETURN_IF_ERROR(add_output(path("nodes") / host.name / "node.toml", ConfigKind::kNode,
                                     "node.key", create_node_document(host, seeds)));
    }
    QFS_RETURN_IF_ERROR(write_outputs());
    QFS_RETURN_IF_ERROR(store_options());
    fmt::print(
        "Wrote the files of {1} nodes to {0}.\n"
        "1. Copy {0}/nodes/NAME/* to /etc/quorumfs/ on each node, and start it.\n"
        "2. Once only: quorumfs cluster bootstrap --config {0}/admin.toml --partitions {2}\n"
        "3. Copy {0}/client/* to /etc/quorumfs/ on each client.\n",
        output_directory_, hosts.size(), hosts.size() < kLargeClusterNodeCount ? 16 : 128);
    return {};
  }

 private:
  struct Output {
    path config_path;
    std::string text;
    std::string key_name;
  };

  Result<void> load_earlier_options() {
    const path options_path = path(output_directory_) / kOptionsFileName;
    Result<ConfigReader> reader = ConfigReader::open_file(options_path);
    if (has_error(reader, ErrorCode::kNotFound)) return load_earlier_name();
    QFS_RETURN_IF_ERROR(reader);
    const auto load_option = [&](const std::string& key, auto& value) {
      auto earlier_value = value;
      (*reader)(key, earlier_value);
      if (app_->count("--" + key) == 0) value = earlier_value;
    };
    load_option("name", cluster_name_);
    load_option("port", port_);
    load_option("directory", directories_);
    load_option("metrics", has_metrics_);

    std::vector<std::string> earlier_assignments;
    (*reader)("set", earlier_assignments);
    const auto get_key = [](const std::string& text) { return text.substr(0, text.find('=')); };
    std::erase_if(earlier_assignments, [&](const std::string& assignment) {
      return std::ranges::count(assignments_, get_key(assignment), get_key) > 0;
    });
    assignments_.insert(assignments_.begin(), earlier_assignments.begin(),
                        earlier_assignments.end());
    return reader->finish();
  }

  // Release 0.3.0 stored no options, and nodes refuse their disks under another cluster name.
  Result<void> load_earlier_name() {
    std::error_code ignored;
    for (const auto& node :
         std::filesystem::directory_iterator(path(output_directory_) / "nodes", ignored)) {
      const Result<NodeConfig> config = load_node_config(node.path() / "node.toml");
      if (config && app_->count("--name") == 0) cluster_name_ = config->options.cluster_name;
    }
    return {};
  }

  Result<void> store_options() const {
    std::ostringstream text;
    text << "# The options that a repeated `cluster init` keeps.\n"
         << toml::table{{"name", cluster_name_},
                        {"port", port_},
                        {"directory", make_toml_array(directories_)},
                        {"metrics", has_metrics_},
                        {"set", make_toml_array(assignments_)}}
         << '\n';
    return write_text_file(path(output_directory_) / kOptionsFileName, text.str());
  }

  toml::table create_node_document(const HostEntry& host, const toml::array& seeds) const {
    const std::string listen_host = get_listen_host(host.address.host);
    toml::table document{
        {"name", host.name},
        {"cluster_name", cluster_name_},
        {"listen_address", fmt::format("{}:{}", listen_host, host.address.port)},
        {"advertised_address", format_address(host.address)},
        {"directories",
         make_toml_array(host.directories.empty() ? directories_ : host.directories)},
        {"seeds", seeds}};
    if (!host.rack.empty()) document.insert("rack", host.rack);
    if (!host.roles.empty()) document.insert("roles", make_toml_array(host.roles));
    if (!host.fast_directory.empty())
      document.insert("storage", toml::table{{"fast_directory", host.fast_directory}});
    if (has_metrics_) {
      document.insert("metrics_address", fmt::format("{}:{}", listen_host, host.address.port + 1));
    }
    return document;
  }

  Result<void> add_output(const path& relative_path, ConfigKind kind, const std::string& key_name,
                          toml::table document) {
    const path config_path = output_directory_ / relative_path;
    document.insert("key_file", key_name);
    QFS_RETURN_IF_ERROR(apply_assignments(assignments_, kind, document));
    QFS_ASSIGN_OR_RETURN(std::string text, format_config(document, kind, config_path));
    outputs_.push_back({config_path, std::move(text), key_name});
    return {};
  }

  // Each directory gets a copy of its key, so that it can be installed as it is.
  Result<void> write_outputs() const {
    QFS_RETURN_IF_ERROR(create_directory_tree(output_directory_));
    QFS_RETURN_IF_ERROR(create_key_files(output_directory_));
    for (const Output& output : outputs_) {
      const path key_path = output.config_path.parent_path() / output.key_name;
      QFS_RETURN_IF_ERROR(create_directory_tree(key_path.parent_path()));
      QFS_RETURN_IF_ERROR(write_text_file(output.config_path, output.text));
      QFS_RETURN_IF_ERROR(copy_key_file(path(output_directory_) / output.key_name, key_path));
    }
    return {};
  }

  const CLI::App* app_ = nullptr;
  std::string hosts_path_;
  std::string output_directory_;
  std::string cluster_name_ = "quorumfs";
  uint16_t port_ = 7400;
  std::vector<std::string> directories_{"/var/lib/quorumfs"};
  bool has_metrics_ = false;
  std::vector<std::string> assignments_;
  std::vector<Output> outputs_;
};

const CommandRegistration<ClusterInitCommand> kRegistration{
    "cluster init", "Write the configuration and keys for real machines from a host list"};

}  // namespace
}  // namespace quorumfs
