#include "cli/local_cluster/configuration.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <unistd.h>

#include <random>
#include <set>

#include "cli/config_writer.h"
#include "config/node_config.h"
#include "config/text_file.h"
#include "io/network/address.h"
#include "io/process/resource_limits.h"

namespace quorumfs {
namespace {

// Below the kernel's default ephemeral range, so that no outgoing connection takes a node's port.
constexpr int kFirstPort = 20000;
constexpr int kLastPort = 32767;
constexpr size_t kMaxSeedCount = 18;
constexpr int kLargeClusterNodeCount = 100;

// Linux routes all of 127.0.0.0/8 to the loopback device. With an address of its own, a cluster
// cannot lose the port of a stopped node to another cluster.
std::string choose_loopback_host(std::random_device& random) {
  std::uniform_int_distribution<int> octet(1, 254);
  return fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
}

class PortAllocator {
 public:
  explicit PortAllocator(std::string host) : host_(std::move(host)) {}

  void reserve_address(const std::string& text) {
    if (const Result<Address> address = parse_address(text)) {
      next_port_ = std::max(next_port_, address->port + 1);
    }
  }

  Result<std::string> allocate_address() {
    for (; next_port_ <= kLastPort; ++next_port_) {
      if (can_bind(next_port_)) return fmt::format("{}:{}", host_, next_port_++);
    }
    return make_error(ErrorCode::kUnavailable, "{} has no free port up to {}", host_, kLastPort);
  }

 private:
  bool can_bind(int port) const {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
    inet_pton(AF_INET, host_.c_str(), &address.sin_addr);
    const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    const bool is_bound =
        bind(descriptor, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
    close(descriptor);
    return is_bound;
  }

  std::string host_;
  int next_port_ = kFirstPort;
};

// The nodes share one machine, so each gets its part of the memory and free space, and small
// journals.
toml::table create_node_template(const LocalClusterLayout& layout,
                                 const LocalClusterSettings& settings, const std::string& host) {
  std::error_code error;
  const auto free_bytes =
      static_cast<int64_t>(std::filesystem::space(layout.get_root(), error).available);
  const int64_t capacity_bytes = error ? 0 : free_bytes / settings.node_count / settings.disk_count;
  const int64_t journal_bytes = settings.node_count > kLargeClusterNodeCount ? 4 << 20 : 16 << 20;
  const int64_t memory_bytes =
      std::max(get_memory_limit_bytes() / settings.node_count, kMinNodeMemoryBytes);
  return toml::table{{"cluster_name", "local-" + host},
                     {"key_file", "../node.key"},
                     {"allow_fault_injection", true},
                     {"memory_bytes", memory_bytes},
                     {"storage", toml::table{{"journal_bytes", journal_bytes},
                                             {"capacity_bytes", capacity_bytes}}},
                     {"replication", toml::table{{"journal_bytes", journal_bytes}}}};
}

Result<toml::table> create_node_document(toml::table document, int index,
                                         const LocalClusterSettings& settings,
                                         PortAllocator& ports) {
  const std::string name = LocalClusterLayout::get_node_name(index);
  toml::array directories;
  for (int disk = 0; disk < settings.disk_count; ++disk) {
    directories.push_back("../" + name +
                          (settings.disk_count > 1 ? fmt::format("/disk.{}", disk) : ""));
  }
  document.insert_or_assign("name", name);
  document.insert_or_assign("directories", std::move(directories));
  if (auto* path = document["storage"]["fast_directory"].as_string())
    *path = (std::filesystem::path(path->get()).parent_path() / name).native();
  for (const char* key : {"advertised_address", "rack", "roles"}) document.erase(key);
  if (settings.rack_count > 0) {
    document.insert("rack", fmt::format("rack.{}", index % settings.rack_count));
  }
  for (const char* key : {"listen_address", "metrics_address"}) {
    QFS_ASSIGN_OR_RETURN(std::string address, ports.allocate_address());
    document.insert_or_assign(key, std::move(address));
  }
  return document;
}

struct ConfigFile {
  std::string path;
  ConfigKind kind = ConfigKind::kNode;
  toml::table document;
  bool exists = false;
};

Result<ConfigFile> open_config_file(std::string path, ConfigKind kind) {
  const Result<std::string> text = read_text_file(path);
  if (has_error(text, ErrorCode::kNotFound)) return ConfigFile{std::move(path), kind};
  QFS_RETURN_IF_ERROR(kind == ConfigKind::kNode ? load_node_config(path).map([](auto) {})
                                                : load_client_config(path).map([](auto) {}));
  return ConfigFile{std::move(path), kind, toml::parse(*text), true};
}

std::string get_string(const toml::table& document, std::string_view key) {
  return document[key].value_or(std::string());
}

// A new node of an existing cluster copies the settings of the first one.
Result<void> create_missing_nodes(const LocalClusterLayout& layout,
                                  const LocalClusterSettings& settings,
                                  std::vector<ConfigFile>& files) {
  const auto first = std::ranges::find_if(files, &ConfigFile::exists);
  std::random_device random;
  std::string host = choose_loopback_host(random);
  if (first != files.end()) {
    host =
        parse_address(get_string(first->document, "listen_address")).value_or(Address{host}).host;
  }
  const toml::table node_template =
      first != files.end() ? first->document : create_node_template(layout, settings, host);
  PortAllocator ports(host);
  for (const ConfigFile& file : files) {
    ports.reserve_address(get_string(file.document, "listen_address"));
    ports.reserve_address(get_string(file.document, "metrics_address"));
  }
  for (int index = 0; index < std::ssize(files); ++index) {
    if (files[index].exists) continue;
    QFS_ASSIGN_OR_RETURN(files[index].document,
                         create_node_document(node_template, index, settings, ports));
  }
  return {};
}

void assign_fast_directory(const std::filesystem::path& parent_directory, int index, int node_count,
                           toml::table& document) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(parent_directory, error) /
                                     LocalClusterLayout::get_node_name(index);
  const auto free_bytes =
      static_cast<int64_t>(std::filesystem::space(parent_directory, error).available);
  toml::table& storage = *document.emplace<toml::table>("storage").first->second.as_table();
  storage.insert_or_assign("fast_directory", path.native());
  storage.insert("fast_capacity_bytes", error ? 0 : free_bytes / node_count);
}

// Leaves a file that does not change as it is, with its comments.
Result<void> write_changed_files(std::vector<ConfigFile>& files,
                                 const LocalClusterSettings& settings) {
  const auto node_count =
      static_cast<int>(std::ranges::count(files, ConfigKind::kNode, &ConfigFile::kind));
  std::vector<std::pair<std::string, std::string>> outputs;
  std::set<std::string> fast_directories;
  for (int index = 0; index < std::ssize(files); ++index) {
    ConfigFile& file = files[index];
    const toml::table original = file.document;
    if (file.kind == ConfigKind::kNode && !settings.fast_directory.empty())
      assign_fast_directory(settings.fast_directory, index, node_count, file.document);
    QFS_RETURN_IF_ERROR(apply_assignments(settings.assignments, file.kind, file.document));
    if (const auto path = file.document["storage"]["fast_directory"].value<std::string>();
        path && !fast_directories.insert(*path).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "several nodes would have the storage.fast_directory {}; use "
                        "--fast-directory, which gives each node its own",
                        *path);
    }
    if (file.exists && file.document == original) continue;
    QFS_ASSIGN_OR_RETURN(std::string text, format_config(file.document, file.kind, file.path));
    outputs.emplace_back(file.path, std::move(text));
  }
  for (const auto& [path, text] : outputs) QFS_RETURN_IF_ERROR(write_text_file(path, text));
  return {};
}

}  // namespace

Result<std::vector<std::string>> configure_local_cluster(const LocalClusterLayout& layout,
                                                         const LocalClusterSettings& settings) {
  std::vector<ConfigFile> files(std::max(settings.node_count, layout.count_nodes()));
  for (int index = 0; index < std::ssize(files); ++index) {
    QFS_ASSIGN_OR_RETURN(files[index],
                         open_config_file(layout.get_node_config_path(index), ConfigKind::kNode));
  }
  QFS_RETURN_IF_ERROR(create_missing_nodes(layout, settings, files));

  std::vector<std::string> addresses;
  addresses.reserve(files.size());
  for (const ConfigFile& file : files) {
    addresses.push_back(
        file.document["advertised_address"].value_or(get_string(file.document, "listen_address")));
  }
  const toml::array seeds = make_toml_array(
      {addresses.begin(), addresses.begin() + std::min(addresses.size(), kMaxSeedCount)});
  QFS_ASSIGN_OR_RETURN(ConfigFile client_file,
                       open_config_file(layout.get_client_config_path(), ConfigKind::kClient));
  if (!client_file.exists) {
    client_file.document = toml::table{{"key_file", "client.key"}, {"admin_key_file", "node.key"}};
  }
  files.push_back(std::move(client_file));
  for (ConfigFile& file : files) {
    if (!file.exists) file.document.insert_or_assign("seeds", seeds);
  }

  for (const char* name : {"config", "run", "log"}) {
    QFS_RETURN_IF_ERROR(create_directory_tree(layout.get_root() / name));
  }
  QFS_RETURN_IF_ERROR(write_changed_files(files, settings));
  QFS_RETURN_IF_ERROR(create_key_files(layout.get_root()));
  return addresses;
}

}  // namespace quorumfs
