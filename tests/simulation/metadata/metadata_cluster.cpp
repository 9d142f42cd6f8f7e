#include "metadata_cluster.h"

#include "common/log.h"
#include "metadata/queries/partition_queries.h"

namespace quorumfs {
namespace {

// Small enough that the tests include checkpoints and snapshots.
ReplicationOptions make_replication_options() {
  ReplicationOptions options;
  options.journal_bytes = 512 << 10;
  options.restart_reserve_bytes = 0;
  options.write_buffer_bytes = 16 << 10;
  options.retained_log_bytes = 32 << 10;
  return options;
}

bool is_definite(const Result<proto::MutationResponse>& result) {
  return !has_error(result, ErrorCode::kOutcomeUnknown) &&
         !has_error(result, ErrorCode::kUnavailable) && !has_error(result, ErrorCode::kOverloaded);
}

}  // namespace

MetadataClient::MetadataClient(SimulatedHost& client_host, ClusterView& cluster_view)
    : host(client_host), group_client(rpc_client, cluster_view), cluster_view_(cluster_view) {}

Task<Result<proto::MutationResponse>> MetadataClient::mutate(proto::MutationRequest request,
                                                             Duration timeout, bool should_abort) {
  const PartitionId partition_id = get_mutation_partition(request);
  ++sequence_;
  request = add_session(std::move(request), client_id, sequence_, sequence_,
                        cluster_view_.get_map()->epoch());
  while (true) {
    Result<proto::MutationResponse> result = co_await group_client.call(
        partition_id, kMutate, request, host.get_time() + std::exchange(timeout, 2s));
    if (is_definite(result)) co_return result;
    if (should_abort) request.mutable_abort_mutation();
  }
}

Task<InodeId> MetadataClient::look_up(InodeId directory_id, std::string name) {
  const auto response = co_await read(directory_id, kLookup, make_lookup(directory_id, name), true);
  EXPECT_TRUE(response || has_error(response, ErrorCode::kNotFound));
  co_return response ? response->entry().inode_id() : 0;
}

Task<proto::InodeAttributes> MetadataClient::get_inode(InodeId inode_id) {
  proto::GetAttributesRequest request;
  request.add_inode_ids(inode_id);
  co_return get_value(co_await read(inode_id, kGetAttributes, request, true)).attributes(0);
}

struct MetadataCluster::Process {
  Process(SimulatedHost& host, NodeId node_id, const MetadataOptions& options)
      : rpc_client(host, host.get_network()),
        rpc_server(host, host.get_network(), node_id),
        service(group_client, cluster_view, options),
        group_host(host, host.get_disk(), rpc_client, rpc_server, cluster_view, node_id,
                   make_replication_options(),
                   [this](Replica& replica) { return service.create_partition(replica); }) {
    service.register_with(group_host);
  }
  ~Process() { rpc_server.stop(); }

  ClusterView cluster_view;
  RpcClient rpc_client;
  RpcServer rpc_server;
  GroupClient group_client{rpc_client, cluster_view};
  MetadataService service;
  GroupHost group_host;
};

MetadataCluster::MetadataCluster(uint64_t seed, MetadataOptions options)
    : simulator(seed), options_(options) {
  set_log_level(LogLevel::kError);
  std::vector<NodeId> node_ids;
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    proto::NodeRecord& node = *cluster_map_.add_nodes();
    node.set_node_id(node_id);
    node.set_address(get_host(node_id).get_name() + ":1");
    node_ids.push_back(node_id);
  }
  cluster_map_.set_partition_count(kPartitionCount);
  for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
    proto::GroupRecord& group = *cluster_map_.add_groups();
    group.set_group_id(partition_id);
    group.mutable_member_ids()->Assign(node_ids.begin(), node_ids.end());
  }
  raise_epoch();
  for (const NodeId node_id : node_ids) start_node(node_id);
  for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
    for (auto& [node_id, process] : processes_) {
      get_value(simulator.run_task(get_host(node_id),
                                   process->group_host.bootstrap_group(partition_id, node_ids)));
    }
  }
  // Outlasts the first elections and the leases that their winners inherit.
  simulator.run_for(3s);
}

MetadataCluster::~MetadataCluster() = default;

SimulatedHost& MetadataCluster::get_host(NodeId node_id) {
  return simulator.get_host(fmt::format("node{}", node_id));
}

void MetadataCluster::start_node(NodeId node_id) {
  auto process = std::make_unique<Process>(get_host(node_id), node_id, options_);
  process->cluster_view.update_map(cluster_map_);
  get_value(simulator.run_task(get_host(node_id), process->group_host.start()));
  get_value(process->rpc_server.listen(client_view_.find_peer(node_id)->address));
  processes_[node_id] = std::move(process);
}

void MetadataCluster::crash_node(NodeId node_id) {
  processes_.erase(node_id);
  get_host(node_id).set_paused(false);
  get_host(node_id).get_disk().lose_power();
}

void MetadataCluster::raise_epoch() {
  cluster_map_.set_epoch(cluster_map_.epoch() + 1);
  cluster_map_.set_version(cluster_map_.version() + 1);
  client_view_.update_map(cluster_map_);
  for (auto& [node_id, process] : processes_) process->cluster_view.update_map(cluster_map_);
}

NodeId MetadataCluster::find_leader(PartitionId partition_id) {
  std::pair<uint64_t, NodeId> newest_leader;
  const auto has_leader = [&] {
    for (auto& [node_id, process] : processes_) {
      const std::shared_ptr<Replica> replica = process->group_host.find_replica(partition_id);
      if (replica && replica->is_leader()) {
        newest_leader = std::max(newest_leader, {replica->get_term(), node_id});
      }
    }
    return newest_leader.second != 0;
  };
  QFS_CHECK(simulator.run_until(has_leader, 1min));
  return newest_leader.second;
}

ClusterView& MetadataCluster::get_cluster_view(NodeId node_id) {
  return processes_.at(node_id)->cluster_view;
}

Replica& MetadataCluster::get_replica(NodeId node_id, PartitionId partition_id) {
  return *processes_.at(node_id)->group_host.find_replica(partition_id);
}

Partition& MetadataCluster::get_partition(NodeId node_id, PartitionId partition_id) {
  return dynamic_cast<Partition&>(get_replica(node_id, partition_id).get_state_machine());
}

const PartitionTables& MetadataCluster::get_tables(PartitionId partition_id) {
  return get_partition(find_leader(partition_id), partition_id).get_tables();
}

double MetadataCluster::get_metric(const std::string& name) {
  double sum = 0;
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    sum += get_host(node_id).get_metrics().get_values().at(name);
  }
  return sum;
}

MetadataClient& MetadataCluster::get_client(int index) {
  std::unique_ptr<MetadataClient>& client = clients_[index];
  if (!client) {
    client = std::make_unique<MetadataClient>(simulator.get_host(fmt::format("client{}", index)),
                                              client_view_);
  }
  return *client;
}

InodeId MetadataCluster::create_directory(InodeId parent_id, const std::string& name,
                                          PartitionId partition_id) {
  while (true) {
    const InodeId directory_id = mutate_inode(make_mkdir(parent_id, name)).inode_id();
    if (get_inode_partition(directory_id) == partition_id) return directory_id;
    get_value(mutate(make_remove(parent_id, name, true)));
  }
}

void MetadataCluster::expect_equal_replicas(PartitionId partition_id) {
  std::set<std::map<std::string, std::string>> distinct_stores;
  for (const auto& [node_id, process] : processes_) {
    Partition& partition = get_partition(node_id, partition_id);
    partition.flush_to_store();
    std::map<std::string, std::string> records;
    partition.get_tables().store.scan("", "", [&](std::string_view key, std::string_view value) {
      records.emplace(key, value);
      return true;
    });
    distinct_stores.insert(std::move(records));
    EXPECT_FALSE(partition.get_tables().key_locks.has_lock_with_prefix(""));
    EXPECT_TRUE(partition.get_coordinator().get_records().empty());
  }
  EXPECT_EQ(distinct_stores.size(), 1) << "partition " << partition_id;
}

void MetadataCluster::expect_consistent_state() {
  simulator.run_for(15s);
  TimeSlice unlimited;
  std::map<InodeId, proto::InodeAttributes> inodes;
  for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
    expect_equal_replicas(partition_id);
    const PartitionTables& tables = get_tables(partition_id);
    const size_t previous_count = inodes.size();
    tables.inodes.scan_inodes(0, unlimited, [&](const proto::InodeRecord& inode) {
      inodes[inode.attributes().inode_id()] = inode.attributes();
      return true;
    });
    const proto::PartitionStatistics& statistics = tables.header.statistics();
    EXPECT_EQ(statistics.file_count() + statistics.directory_count(),
              inodes.size() - previous_count);
  }

  std::map<InodeId, uint32_t> link_counts{{kRootInodeId, 2}};
  for (std::vector<InodeId> directory_ids{kRootInodeId}; !directory_ids.empty();) {
    const InodeId directory_id = directory_ids.back();
    directory_ids.pop_back();
    proto::ReadDirectoryRequest request;
    request.set_directory_id(directory_id);
    const auto listing = get_value(
        read_directory(get_tables(get_inode_partition(directory_id)), request, unlimited));
    ASSERT_EQ(inodes[directory_id].size(), listing.entries_size());
    for (const proto::DirectoryEntry& entry : listing.entries()) {
      ASSERT_TRUE(inodes.contains(entry.inode_id())) << entry.DebugString();
      ++link_counts[entry.inode_id()];
      if (!S_ISDIR(entry.file_type())) continue;
      ASSERT_EQ(++link_counts[entry.inode_id()], 2) << entry.DebugString();
      EXPECT_EQ(inodes[entry.inode_id()].parent_id(), directory_id);
      ++link_counts[directory_id];
      directory_ids.push_back(entry.inode_id());
    }
  }
  for (const auto& [inode_id, attributes] : inodes) {
    EXPECT_EQ(attributes.link_count(), link_counts[inode_id]) << attributes.DebugString();
  }
}

}  // namespace quorumfs
