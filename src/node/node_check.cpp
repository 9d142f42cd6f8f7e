#include "node/node_check.h"

#include <filesystem>

#include "io/disk/local_disk.h"
#include "io/runtime/concurrent_loop.h"
#include "node/directory_check.h"
#include "node/membership_check.h"
#include "node/node_identity.h"

namespace quorumfs {
namespace {

// Below the handshake's own timeout, which has the error code of a wrong key.
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kMapTimeout = 10s;

Task<Result<void>> check_key_with_seeds(Runtime& runtime, Network& network,
                                        const NodeConfig& config) {
  bool is_accepted = false;
  Result<void> refusal;
  const auto connect_to_seed = [&](size_t index) -> Task<void> {
    const auto stream = co_await network.connect(config.seeds[index]);
    is_accepted |= stream.has_value();
    if (!has_error(stream, ErrorCode::kUnauthenticated)) co_return;
    refusal = make_error(ErrorCode::kUnauthenticated, "the seed {} refuses {}: {}",
                         config.seeds[index], config.key_file, stream.error().message);
  };
  TaskScope scope(runtime);
  scope.spawn(run_concurrently(config.seeds.size(), connect_to_seed));
  co_await scope.join(runtime.get_time() + kConnectTimeout);
  co_return is_accepted ? Result<void>() : refusal;
}

Result<void> check_distinct_directories(const std::vector<std::string>& directories) {
  for (size_t index = 0; index < directories.size(); ++index) {
    for (const std::string& earlier : std::span(directories).first(index)) {
      if (std::error_code ignored;
          std::filesystem::equivalent(earlier, directories[index], ignored)) {
        return make_error(ErrorCode::kInvalidArgument, "{} and {} are the same directory", earlier,
                          directories[index]);
      }
    }
  }
  return {};
}

}  // namespace

Result<ClusterKey> read_node_key(const NodeConfig& config) {
  QFS_ASSIGN_OR_RETURN(const ClusterKey key, read_key_file(config.key_file));
  if (key.access == Access::kNode) return key;
  return make_error(ErrorCode::kInvalidArgument, "key_file {} is a client key, not the node key",
                    config.key_file);
}

Result<void> check_node_setup(const NodeConfig& config) {
  QFS_ASSIGN_OR_RETURN(const ClusterKey key, read_node_key(config));
  EventLoop loop;
  const auto network = create_secure_network(loop, loop.get_network(), key, config.encrypt);
  QFS_RETURN_IF_ERROR(loop.run_task(check_key_with_seeds(loop, *network, config)));
  QFS_RETURN_IF_ERROR(check_distinct_directories(config.directories));
  if (!config.fast_directory.empty())
    QFS_RETURN_IF_ERROR(check_fast_directory(config.fast_directory, config.directories));
  const std::vector<std::string> directories = config.list_all_directories();
  std::vector<std::unique_ptr<Disk>> open_disks;
  std::vector<NodeDisk> disks;
  for (const std::string& directory : directories) {
    QFS_RETURN_IF_ERROR(check_disk_is_mounted(directory, directories));
    // Opening would create it.
    if (std::error_code ignored; !std::filesystem::exists(directory, ignored)) continue;
    QFS_ASSIGN_OR_RETURN(open_disks.emplace_back(), open_local_disk_without_lock(loop, directory));
    disks.push_back({.disk = open_disks.back().get(), .name = directory});
  }
  QFS_RETURN_IF_ERROR(check_identity(disks, config.options.cluster_name));
  RpcClient rpc_client(loop, *network);
  return loop.run_task(
      check_membership(rpc_client, config.seeds, disks, loop.get_time() + kMapTimeout));
}

}  // namespace quorumfs
