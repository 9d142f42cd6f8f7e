#include "support/simulated_cluster.h"

#include "controller/bootstrap.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr int kSeedCount = 14;

std::string get_node_name(int index) { return fmt::format("node.{}", index); }
std::string get_node_address(int index) { return get_node_name(index) + ":7400"; }

}  // namespace

NodeOptions SimulatedCluster::get_default_node_options() {
  NodeOptions options;
  options.storage.journal_bytes = 256 << 10;
  options.storage.min_direct_write_bytes = 8 << 10;
  options.replication.journal_bytes = 256 << 10;
  options.replication.restart_reserve_bytes = 0;
  options.replication.write_buffer_bytes = 8 << 10;
  options.replication.retained_log_bytes = 16 << 10;
  return options;
}

SimulatedCluster::SimulatedCluster(Simulator& simulator, Options options)
    : simulator_(simulator), options_(std::move(options)), nodes_(options_.node_count) {
  std::vector<std::string> addresses(options_.node_count);
  for (int i = 0; i < options_.node_count; ++i) addresses[i] = get_node_address(i);
  seed_addresses_.assign(addresses.begin(), addresses.begin() + kSeedCount);
  for (int i = 0; i < options_.node_count; ++i) get_value(start_node(i));
  SimulatedHost& host = simulator_.get_host("administrator");
  RpcClient rpc_client(host, host.get_network());
  get_value(simulator_.run_task(
      host,
      bootstrap_cluster(rpc_client, addresses, options_.partition_count, host.get_time() + 60s)));
}

SimulatedHost& SimulatedCluster::get_host(int index) {
  return simulator_.get_host(get_node_name(index));
}

Result<void> SimulatedCluster::start_node(int index, const std::set<int>& absent_disks) {
  SimulatedHost& host = get_host(index);
  host.set_paused(false);
  if (nodes_[index]) return {};
  NodeOptions options = options_.node;
  options.name = get_node_name(index);
  options.listen_address = options.advertised_address = get_node_address(index);
  if (index < std::ssize(options_.racks)) options.rack = options_.racks[index];
  if (max_feature_versions_.contains(index)) {
    options.max_feature_version = max_feature_versions_[index];
  }
  if (options_.metadata_node_count > 0) {
    options.has_metadata_role = index < options_.metadata_node_count;
    options.has_storage_role = !options.has_metadata_role;
  }
  NodeEnvironment environment{host, host.get_network(), {}, seed_addresses_};
  environment.maintenance_network = &host.get_threaded_network();
  for (int i = 0; i < get_disk_count(); ++i) {
    const bool is_fast = i == options_.disks_per_node;
    if (is_fast && !options.has_storage_role) continue;
    environment.disks.push_back({.disk = absent_disks.contains(i) ? nullptr : &host.get_disk(i),
                                 .name = fmt::format("disk.{}", i),
                                 .is_fast = is_fast});
  }
  QFS_ASSIGN_OR_RETURN(nodes_[index],
                       simulator_.run_task(host, Node::start(std::move(environment), options)));
  return {};
}

int SimulatedCluster::add_node() {
  const int index = get_node_count();
  nodes_.emplace_back();
  get_value(start_node(index));
  return index;
}

void SimulatedCluster::crash_node(int index) {
  nodes_[index].reset();
  for (int i = 0; i < get_disk_count(); ++i) get_host(index).get_disk(i).lose_power();
}

std::vector<int> SimulatedCluster::get_leader_indexes() {
  std::vector<int> indexes;
  for (int i = 0; i < get_node_count(); ++i) {
    GroupHost* host = nodes_[i] ? nodes_[i]->find_group_host() : nullptr;
    if (host != nullptr &&
        std::ranges::count(host->get_statuses(), "leader", &proto::ReplicaStatus::role) > 0) {
      indexes.push_back(i);
    }
  }
  return indexes;
}

double SimulatedCluster::sum_metric(const std::string& name) {
  double total = 0;
  for (int i = 0; i < get_node_count(); ++i) total += get_host(i).get_metrics().get_values()[name];
  return total;
}

std::unique_ptr<Client> SimulatedCluster::create_client(const std::string& host_name,
                                                        ClientOptions options) {
  SimulatedHost& host = simulator_.get_host(host_name);
  return std::make_unique<Client>(host, host.get_network(), seed_addresses_, options);
}

std::unique_ptr<Client> SimulatedCluster::connect_client(const std::string& host_name,
                                                         ClientOptions options) {
  std::unique_ptr<Client> client = create_client(host_name, options);
  get_value(simulator_.run_task(simulator_.get_host(host_name),
                                client->connect(simulator_.get_time() + 60s)));
  return client;
}

}  // namespace quorumfs
