#include "replicated_cluster.h"

#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "replication/lineage.h"
#include "replication/prefetch_reader.h"

namespace quorumfs {
namespace {

using Record = proto::KeyValueRecord;

// Keeps its counter in memory between flushes, as the metadata service does with hot records.
class InsertionTable final : public StateMachine {
 public:
  // Only keys with this prefix are prefetched, so that tests can also cause serial cache misses.
  struct Prefetch {
    static void prefetch_request(const Record& record, const PrefetchReader& reader) {
      if (record.key().starts_with("predictable")) reader.load_record("key/" + record.key());
    }
  };

  explicit InsertionTable(GroupStore& store) : store_(store) { handle_snapshot_installed(); }

  std::string apply_command(std::string_view command, const ApplyContext& context) override {
    Record record;
    QFS_CHECK(record.ParseFromString(std::string(command)));
    if (std::optional<std::string> number = store_.get("key/" + record.key())) return *number;
    std::string number = std::to_string(++count_);
    store_.put("key/" + record.key(), number);
    store_.put(fmt::format("padding/{}", count_), record.value());
    store_.erase(fmt::format("padding/{}", count_ / 2));
    return number;
  }

  CommandPrefetcher get_command_prefetcher() const override {
    return [](std::string_view command, const PrefetchReader& reader) {
      Record record;
      QFS_CHECK(record.ParseFromString(std::string(command)));
      Prefetch::prefetch_request(record, reader);
    };
  }

  void flush_to_store() override { store_.put("count", std::to_string(count_)); }
  void handle_snapshot_installed() override {
    count_ = std::stoi(store_.get("count").value_or("0"));
  }

 private:
  GroupStore& store_;
  int count_ = 0;
};

Record make_record(std::string key, std::string value = {}) {
  Record record;
  record.set_key(std::move(key));
  record.set_value(std::move(value));
  return record;
}

Task<Result<Record>> handle_insert(Replica& replica, InsertionTable&, Record request,
                                   RequestContext context) {
  QFS_CO_ASSIGN_OR_RETURN(std::string number,
                          co_await replica.propose(request.SerializeAsString(), context.deadline));
  co_return make_record({}, std::move(number));
}

Task<Result<Record>> handle_look_up(Replica& replica, InsertionTable&, Record request,
                                    RequestContext) {
  const std::optional<std::string> number = replica.get_store().get("key/" + request.key());
  if (!number) co_return make_error(ErrorCode::kNotFound, "key={}", request.key());
  co_return make_record({}, *number);
}

}  // namespace

ReplicatedCluster::Process::Process(SimulatedHost& host, Firewall& firewall, NodeId node_id,
                                    const ReplicationOptions& options)
    : network(host, firewall),
      rpc_client(host, network),
      rpc_server(host, host.get_network(), node_id),
      group_host(
          host, host.get_disk(), rpc_client, rpc_server, cluster_view, node_id, options,
          [](Replica& replica) { return std::make_unique<InsertionTable>(replica.get_store()); }) {
  group_host.register_handler<InsertionTable>(kInsert, handle_insert);
  group_host.register_read_handler<InsertionTable>(kLookUp, handle_look_up);
  group_host.register_handler<InsertionTable>(
      kGetLeader,
      [node_id](Replica&, InsertionTable&, Record, RequestContext context) -> Task<Result<Record>> {
        co_return make_record(context.principal.access == Access::kNode ? "node" : "client",
                              std::to_string(node_id));
      });
  group_host.add_leader_task([this](Replica&) -> Task<void> {
    ++running_leader_task_count;
    const absl::Cleanup end_task = [this] { --running_leader_task_count; };
    co_await Event().wait();
  });
}

ReplicationOptions ReplicatedCluster::make_small_options() {
  ReplicationOptions options;
  options.journal_bytes = 256 << 10;
  options.restart_reserve_bytes = 0;
  options.write_buffer_bytes = 16 << 10;
  options.retained_log_bytes = 32 << 10;
  return options;
}

ReplicatedCluster::ReplicatedCluster(uint64_t seed, int group_count, ReplicationOptions options)
    : simulator(seed), options_(options) {
  set_log_level(LogLevel::kError);
  const std::vector<NodeId> founder_ids{1, 2, 3, 4, 5, 6, 7, 8, 9};
  cluster_map.set_partition_count(group_count);
  for (NodeId node_id = 1; node_id <= kVoterCount + 1; ++node_id) {
    proto::NodeRecord& node = *cluster_map.add_nodes();
    node.set_node_id(node_id);
    node.set_address(get_host(node_id).get_name() + ":1");
  }
  for (GroupId group_id = 0; group_id < group_count; ++group_id) {
    cluster_map.add_groups()->set_group_id(group_id);
    set_members(group_id, founder_ids);
  }
  for (NodeId node_id = 1; node_id <= kVoterCount + 1; ++node_id) get_value(start_node(node_id));
  for (GroupId group_id = 0; group_id < group_count; ++group_id) {
    for (const NodeId node_id : founder_ids) {
      const std::string command = make_record("initial").SerializeAsString();
      get_value(simulator.run_task(
          get_host(node_id),
          get_process(node_id).group_host.bootstrap_group(group_id, founder_ids, command)));
    }
  }
  QFS_CHECK(wait_until_converged());
}

SimulatedHost& ReplicatedCluster::get_host(NodeId node_id) {
  return simulator.get_host(fmt::format("node{}", node_id));
}

Result<void> ReplicatedCluster::start_node(NodeId node_id) {
  auto process = std::make_unique<Process>(get_host(node_id), firewall, node_id, options_);
  process->cluster_view.update_map(cluster_map);
  QFS_RETURN_IF_ERROR(simulator.run_task(get_host(node_id), process->group_host.start()));
  QFS_RETURN_IF_ERROR(process->rpc_server.listen(get_peer(node_id).address));
  processes_[node_id] = std::move(process);
  return {};
}

void ReplicatedCluster::crash_node(NodeId node_id) {
  processes_.erase(node_id);
  get_host(node_id).set_paused(false);
  get_host(node_id).get_disk().lose_power();
}

void ReplicatedCluster::set_members(GroupId group_id, const std::vector<NodeId>& member_ids) {
  cluster_map.mutable_groups(group_id)->mutable_member_ids()->Assign(member_ids.begin(),
                                                                     member_ids.end());
  publish_map();
}

void ReplicatedCluster::set_suspended(bool is_suspended) {
  cluster_map.set_are_partitions_suspended(is_suspended);
  publish_map();
}

uint64_t ReplicatedCluster::raise_lineage() {
  const uint64_t lineage = make_lineage(cluster_map.version() + 1);
  cluster_map.mutable_groups(0)->set_lineage(lineage);
  publish_map();
  return lineage;
}

void ReplicatedCluster::publish_map() {
  cluster_map.set_version(cluster_map.version() + 1);
  client_view.update_map(cluster_map);
  for (auto& [node_id, process] : processes_) process->cluster_view.update_map(cluster_map);
}

NodeId ReplicatedCluster::find_leader(GroupId group_id) {
  std::tuple<uint64_t, uint64_t, NodeId> best;
  for (auto& [node_id, process] : processes_) {
    const std::shared_ptr<Replica> replica = process->group_host.find_replica(group_id);
    if (replica && replica->is_leader()) {
      best = std::max(best, {replica->get_status().lineage(), replica->get_term(), node_id});
    }
  }
  return std::get<2>(best);
}

std::vector<NodeId> ReplicatedCluster::get_followers(GroupId group_id) {
  const auto& member_ids = cluster_map.groups(group_id).member_ids();
  std::vector<NodeId> node_ids(member_ids.begin(), member_ids.end());
  std::erase(node_ids, find_leader(group_id));
  return node_ids;
}

proto::ReplicaStatus ReplicatedCluster::get_status(NodeId node_id, GroupId group_id) {
  const std::shared_ptr<Replica> replica = get_process(node_id).group_host.find_replica(group_id);
  return replica ? replica->get_status() : proto::ReplicaStatus();
}

Records ReplicatedCluster::read_records(NodeId node_id, GroupId group_id) {
  Records records;
  const std::shared_ptr<Replica> replica = get_process(node_id).group_host.find_replica(group_id);
  replica->get_store().scan("key/", "", [&](std::string_view key, std::string_view value) {
    records.emplace(key, value);
    return true;
  });
  return records;
}

double ReplicatedCluster::get_metric(NodeId node_id, const std::string& name) {
  return get_host(node_id).get_metrics().get_values()[name];
}

bool ReplicatedCluster::wait_until_converged(Duration timeout) {
  const auto is_converged = [&](const proto::GroupRecord& group) {
    const NodeId leader_id = find_leader(group.group_id());
    if (leader_id == 0) return false;
    const proto::ReplicaStatus expected = get_status(leader_id, group.group_id());
    return std::ranges::all_of(group.member_ids(), [&](NodeId node_id) {
      if (!is_running(node_id)) return true;
      const proto::ReplicaStatus status = get_status(node_id, group.group_id());
      return status.applied_index() == expected.last_index() && status.role() != "recovering" &&
             status.lineage() == expected.lineage();
    });
  };
  for (Duration elapsed = 0s; elapsed < timeout; elapsed += 10ms) {
    if (std::ranges::all_of(cluster_map.groups(), is_converged)) return true;
    simulator.run_for(10ms);
  }
  return false;
}

Task<Result<std::string>> ReplicatedCluster::insert_async(std::string key, GroupId group_id,
                                                          size_t padding_bytes) {
  QFS_CO_ASSIGN_OR_RETURN(
      const Record response,
      co_await group_client.call(
          group_id, kInsert, make_record(key, std::string(padding_bytes, 'p')), get_deadline()));
  co_return response.value();
}

Task<Result<std::string>> ReplicatedCluster::look_up_async(std::string key, GroupId group_id) {
  QFS_CO_ASSIGN_OR_RETURN(
      const Record response,
      co_await group_client.call(group_id, kLookUp, make_record(key), get_deadline(),
                                 {.is_read_only = true, .prefers_any_replica = true}));
  co_return response.value();
}

void ReplicatedCluster::insert_keys(int count) {
  for (int i = 0; i < count; ++i) get_value(insert(fmt::format("k{}", ++inserted_count_), 0, 1000));
}

bool ReplicatedCluster::replace_voter(NodeId added_id, NodeId removed_id) {
  proto::ReplaceVoterRequest request;
  request.set_added_node_id(added_id);
  request.set_removed_node_id(removed_id);
  for (int attempt = 0; attempt < 20; ++attempt) {
    const auto response = run_on_client(
        group_client.call(0, kReplaceVoter, request, get_deadline(), {.is_long_running = true}));
    if (response && response->is_complete()) return true;
  }
  return false;
}

ReadingClient::ReadingClient(ReplicatedCluster& cluster, const std::string& host_name)
    : host(cluster.simulator.get_host(host_name)) {
  cluster_view.update_map(cluster.cluster_map);
}

Task<Result<std::string>> ReadingClient::look_up_async(std::string key, GroupId group_id) {
  QFS_CO_ASSIGN_OR_RETURN(
      const Record response,
      co_await group_client.call(group_id, kLookUp, make_record(key), host.get_time() + 2s,
                                 {.is_read_only = true, .prefers_any_replica = true}));
  co_return response.value();
}

}  // namespace quorumfs
