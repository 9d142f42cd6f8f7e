#include "cli/files/file_command.h"

#include <unistd.h>

#include "cli/output.h"
#include "client/path_resolution.h"
#include "config/client_config.h"
#include "fuse/caller/foreign_locks.h"

namespace quorumfs {
namespace {

constexpr Duration kConnectTimeout = 5s;
// After this, backfill completes the shards of a slow node.
constexpr Duration kShutdownTimeout = 200ms;

mode_t read_umask() {
  const mode_t mask = umask(0);
  umask(mask);
  return mask;
}

// Read before any thread exists, because reading changes it for a moment.
const mode_t kUmask = read_umask();

}  // namespace

Result<void> FileCommand::run() {
  EventLoop loop;
  return loop.run_task(
      run_with_new_client(loop, config_path_, get_required_access(),
                          [&](Client& client) { return run_with_client(loop, client); }));
}

Task<Result<void>> run_with_new_client(EventLoop& loop, std::string config_path, Access access,
                                       std::function<Task<Result<void>>(Client&)> function) {
  QFS_CO_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(config_path));
  const ClientConfig original_config = config;
  if (access == Access::kNode) QFS_CO_RETURN_IF_ERROR(select_node_key(config, config_path));
  QFS_CO_ASSIGN_OR_RETURN(const std::unique_ptr<Network> network,
                          create_configured_network(loop, config));
  Client client(loop, *network, config.seeds, config.options);
  enable_lock_fencing(client);
  QFS_CO_RETURN_IF_ERROR(co_await client.connect(loop.get_time() + kConnectTimeout));
  if (access == Access::kNode)
    QFS_CO_RETURN_IF_ERROR(
        check_cluster_root(original_config, *client.get_cluster_view().get_map()));
  const Result<void> result = co_await function(client);
  co_await client.shut_down(loop.get_time() + kShutdownTimeout);
  co_return result;
}

InodeTemplate make_owned_inode(uint32_t permissions) {
  return {.mode = permissions & 0777, .umask = kUmask, .uid = geteuid(), .gid = getegid()};
}

std::string get_base_name(std::string_view path) {
  while (path.ends_with('/')) path.remove_suffix(1);
  return std::string(path.substr(path.rfind('/') + 1));
}

bool has_base_name(std::string_view path) {
  const std::string name = get_base_name(path);
  return !name.empty() && name != "." && name != "..";
}

Task<Result<std::string>> resolve_destination(Client& client, std::string source,
                                              std::string destination) {
  const Result<FileAttributes> attributes = co_await resolve_path(client, destination);
  if (!attributes && !is_unresolvable_path(attributes.error())) {
    co_return Failure(attributes.error());
  }
  const bool is_directory = attributes && attributes->is_directory();
  if (!is_directory || !has_base_name(source)) co_return destination;
  co_return join_path(destination, get_base_name(source));
}

Task<Result<void>> process_all_paths(
    const std::vector<std::string>& paths,
    std::function<Task<Result<void>>(const std::string&)> process_path) {
  Result<void> last_failure;
  for (const std::string& path : paths) {
    Result<void> result = co_await process_path(path);
    if (result) continue;
    if (!last_failure) print_entry_error(last_failure.error());
    last_failure = std::move(result);
  }
  co_return last_failure;
}

void print_entry_error(const Error& error) {
  fmt::print(stderr, "quorumfs: {}\n", escape_name(format_error(error)));
}

}  // namespace quorumfs
