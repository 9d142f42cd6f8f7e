// Sends metadata requests to a running cluster, open loop, without any shards. Each client has its
// own connections. The commits refer to segments that do not exist, so use a disposable cluster
// with maintenance.compaction=false.
#include <CLI/CLI.hpp>
#include <deque>
#include <set>

#include "cluster/map_subscriber.h"
#include "config/client_config.h"
#include "io/runtime/event_loop.h"
#include "protocol/routing/group_client.h"
#include "support/metadata_requests.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr Duration kTimeout = 2s;
constexpr Duration kSetupTimeout = 30s;
constexpr uint32_t kWriteLength = 13 << 10;
constexpr size_t kMaxRunningRequestCount = 4000;

struct LoadOptions {
  std::string operation;
  double rate = 2000;
  double seconds = 5;
  size_t client_count = 40;
  size_t file_count = 1000;
};

struct File {
  InodeId directory_id;
  std::string name;
  InodeId inode_id;
};

struct LoadClient {
  LoadClient(EventLoop& loop, Network& network, ClusterView& view)
      : client_id(loop.get_random()), rpc_client(loop, network), group_client(rpc_client, view) {}

  Task<Result<proto::MutationResponse>> send_mutation(InodeId inode_id,
                                                      proto::MutationRequest request,
                                                      Deadline deadline) {
    const uint64_t sequence = ++last_sequence;
    unresolved_sequences.insert(sequence);
    const auto method = request.has_commit_write() ? kCommit : kMutate;
    request = add_session(std::move(request), client_id, sequence, *unresolved_sequences.begin());
    auto response = co_await group_client.call(get_inode_partition(inode_id), method,
                                               std::move(request), deadline);
    unresolved_sequences.erase(sequence);
    co_return response;
  }

  uint64_t client_id;
  RpcClient rpc_client;
  GroupClient group_client;
  uint64_t last_sequence = 0;
  std::set<uint64_t> unresolved_sequences;
};

class MetadataLoad {
 public:
  MetadataLoad(EventLoop& loop, const ClientConfig& config, LoadOptions options)
      : loop_(loop),
        options_(std::move(options)),
        network_(get_value(create_configured_network(loop, config))),
        subscriber_(map_client_, view_, config.seeds) {}

  Task<void> run_load() {
    get_value(co_await subscriber_.wait_for_map(loop_.get_time() + kSetupTimeout));
    while (clients_.size() < options_.client_count) clients_.emplace_back(loop_, *network_, view_);
    co_await (options_.operation == "append" ? create_files() : choose_existing_files());
    fmt::print("started\n");
    std::fflush(stdout);

    TaskScope requests(loop_);
    std::exponential_distribution<double> intervals(options_.rate);
    const TimePoint start_time = loop_.get_time();
    size_t request_count = 0;
    for (TimePoint time = start_time; time < start_time + from_seconds(options_.seconds);
         time += from_seconds(intervals(loop_.get_random_engine())), ++request_count) {
      if (time > loop_.get_time()) co_await loop_.sleep_until(time);
      if (requests.get_task_count() < kMaxRunningRequestCount) {
        requests.spawn(measure_request(request_count, time));
      }
    }
    co_await requests.join();
    std::ranges::sort(latencies_);
    fmt::print("successes_per_s={:.0f} successes={} failures={} p50_us={} p99_us={}\n",
               latencies_.size() / to_seconds(loop_.get_time() - start_time), latencies_.size(),
               request_count - latencies_.size(), latencies_.at(latencies_.size() / 2) / 1us,
               latencies_.at(latencies_.size() * 99 / 100) / 1us);
  }

 private:
  Task<File> create_inode(size_t index, InodeId directory_id, uint32_t mode) {
    const std::string name = std::to_string(loop_.get_random());
    const auto response = co_await clients_[index % clients_.size()].send_mutation(
        directory_id, make_create(directory_id, name, mode), loop_.get_time() + kSetupTimeout);
    co_return File{directory_id, name, get_value(response).attributes().inode_id()};
  }

  Task<void> create_files() {
    const uint32_t partition_count = view_.get_map()->partition_count();
    for (uint32_t i = 0; i < partition_count; ++i) {
      const File directory = co_await create_inode(i, kRootInodeId, S_IFDIR | 0755);
      std::vector<Task<File>> creations;
      while (creations.size() * partition_count < options_.file_count) {
        creations.push_back(create_inode(creations.size(), directory.inode_id, S_IFREG | 0644));
      }
      for (File& file : co_await run_all(std::move(creations))) files_.push_back(std::move(file));
    }
  }

  // Reads the lines `DIRECTORY_ID NAME INODE_ID` of populate_namespace from the standard input.
  Task<void> choose_existing_files() {
    for (File file; std::cin >> file.directory_id >> file.name >> file.inode_id;) {
      files_.push_back(file);
    }
    QFS_CHECK(!files_.empty());
    std::ranges::shuffle(files_, loop_.get_random_engine());
    co_return;
  }

  Task<bool> send_request(size_t request_index, Deadline deadline) {
    const size_t client_index = loop_.get_random_below(clients_.size());
    LoadClient& client = clients_[client_index];
    if (options_.operation == "append") {
      proto::InodeAttributes file;
      file.set_inode_id(files_[loop_.get_random_below(files_.size())].inode_id);
      file.set_generation(1);
      const proto::Extent extent =
          make_extent(kWriteLength, client.last_sequence * 2048, kTestSegmentId + client_index);
      co_return (
          co_await client.send_mutation(file.inode_id(), make_append(file, extent), deadline))
          .has_value();
    }
    const File& file = files_[request_index % files_.size()];
    if (options_.operation == "remove") {
      const proto::MutationRequest request = make_remove(file.directory_id, file.name);
      co_return (co_await client.send_mutation(file.directory_id, request, deadline)).has_value();
    }
    const auto response = co_await client.group_client.call(
        get_inode_partition(file.directory_id), kLookup, make_lookup(file.directory_id, file.name),
        deadline, {.is_read_only = true});
    co_return response && response->entry().attributes().inode_id() == file.inode_id;
  }

  Task<void> measure_request(size_t request_index, TimePoint start_time) {
    if (co_await send_request(request_index, start_time + kTimeout)) {
      latencies_.push_back(loop_.get_time() - start_time);
    }
  }

  EventLoop& loop_;
  const LoadOptions options_;
  std::unique_ptr<Network> network_;
  ClusterView view_;
  RpcClient map_client_{loop_, *network_};
  MapSubscriber subscriber_;
  std::deque<LoadClient> clients_;
  std::vector<File> files_;
  std::vector<Duration> latencies_;
};

}  // namespace
}  // namespace quorumfs

int main(int argument_count, char** arguments) {
  using namespace quorumfs;
  CLI::App application("Measures the metadata nodes of a disposable cluster");
  std::string config_path;
  LoadOptions options;
  application.add_option("config", config_path)->required();
  application.add_option("operation", options.operation)
      ->required()
      ->check(CLI::IsMember({"append", "lookup", "remove"}));
  application.add_option("--rate", options.rate)->check(CLI::PositiveNumber);
  application.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  application.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  application.add_option("--files", options.file_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  EventLoop loop;
  MetadataLoad load(loop, get_value(load_client_config(config_path)), options);
  loop.run_task(load.run_load());
}
