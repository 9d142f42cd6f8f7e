// The methods of FileSystem for volumes and their snapshots.
#include "client/volumes/volumes.h"

#include "client/snapshots/diff_search.h"
#include "client/snapshots/snapshot_reader.h"
#include "client/snapshots/snapshot_restore.h"
#include "client/snapshots/snapshots.h"
#include "client/volumes/volume_conversion.h"
#include "library/session.h"

namespace quorumfs::api {
namespace {

using detail::Session;

static_assert(kNoLimit == kNoQuotaLimit);

// Only the calls that need the node key read it, each for a session of its own.
std::shared_ptr<Session> connect_with_node_key(const Session& session) {
  ClientConfig config = session.get_config();
  detail::get_value_or_throw(select_node_key(config, "the configuration"));
  std::shared_ptr<Session> node_session = Session::connect(config);
  node_session->run_operation([&](Client& client) -> Task<Result<void>> {
    co_return check_cluster_root(session.get_config(), *client.get_cluster_view().get_map());
  });
  return node_session;
}

VolumeLimits make_volume_limits(const proto::QuotaLimits& limits) {
  return {limits.has_byte_count() ? std::optional(limits.byte_count()) : std::nullopt,
          limits.has_inode_count() ? std::optional(limits.inode_count()) : std::nullopt};
}

// Returns the value of kOperation(client, volume_id, arguments...).
template <auto kOperation, typename... Arguments>
auto run_on_volume(Session& session, const std::string& path, const Arguments&... arguments) {
  return session.run_operation(
      [&](Client& client) -> decltype(kOperation(client, 0, arguments...)) {
        QFS_CO_ASSIGN_OR_RETURN(const VolumeId volume_id, co_await resolve_volume(client, path));
        co_return co_await kOperation(client, volume_id, arguments...);
      });
}

Task<Result<SnapshotInode>> resolve_snapshot_path(Client& client, VolumeId volume_id,
                                                  std::string name, std::string path) {
  QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotRecord record,
                          co_await find_snapshot(client, volume_id, name));
  co_return co_await SnapshotReader(client).resolve_path({volume_id, record.snapshot_id()}, path);
}

}  // namespace

std::vector<Volume> FileSystem::list_volumes() const {
  std::vector<Volume> volumes;
  for (const auto& [path, record] : session_->run_operation(&quorumfs::list_volumes)) {
    volumes.push_back(
        {path, record.volume_id(), record.is_converting(), make_volume_limits(record.limits())});
    for (const proto::UserLimits& user : record.user_limits()) {
      volumes.back().user_limits[user.uid()] = make_volume_limits(user.limits());
    }
  }
  return volumes;
}

VolumeUsage FileSystem::get_volume_usage(const std::string& path) const {
  const quorumfs::VolumeUsage counters = session_->run_operation([&](Client& client) {
    return quorumfs::get_volume_usage(client, path, /*includes_users=*/true);
  });
  VolumeUsage usage{{counters.total.byte_count, counters.total.inode_count}};
  for (const auto& [uid, user] : counters.by_uid)
    usage.users[uid] = {user.byte_count, user.inode_count};
  usage.preserved_bytes = counters.preserved_bytes;
  return usage;
}

void FileSystem::create_volume(const std::string& path, uint32_t permissions) const {
  connect_with_node_key(*session_)->run_operation([&](Client& client) {
    return quorumfs::create_volume(client, path, detail::make_inode_template(permissions));
  });
}

void FileSystem::convert_to_volume(const std::string& path) const {
  connect_with_node_key(*session_)->run_operation([&](Client& client) -> Task<Result<void>> {
    TreeWalk walk(client.get_runtime());
    co_return co_await quorumfs::convert_to_volume(client, walk, path);
  });
}

void FileSystem::set_volume_limits(const std::string& path, const VolumeLimits& limits,
                                   std::optional<uint32_t> uid) const {
  connect_with_node_key(*session_)->run_operation([&](Client& client) {
    return quorumfs::set_volume_limits(client, path, uid, limits.byte_limit, limits.inode_limit);
  });
}

void FileSystem::delete_volume(const std::string& path, bool removes_contents) const {
  connect_with_node_key(*session_)->run_operation([&](Client& client) -> Task<Result<void>> {
    TreeWalk walk(client.get_runtime());
    co_return co_await quorumfs::delete_volume(client, path, removes_contents ? &walk : nullptr);
  });
}

std::vector<Snapshot> FileSystem::list_snapshots(const std::string& volume) const {
  const proto::SnapshotList list = run_on_volume<quorumfs::list_snapshots>(*session_, volume);
  std::vector<Snapshot> snapshots;
  for (const proto::SnapshotRecord& record : list.snapshots()) {
    snapshots.push_back({record.name(), record.time_ns(),
                         std::vector(record.holders().begin(), record.holders().end()),
                         record.is_damaged()});
  }
  return snapshots;
}

std::vector<std::string> FileSystem::list_snapshot_directory(const std::string& volume,
                                                             const std::string& name,
                                                             const std::string& path) const {
  const SnapshotInode directory =
      run_on_volume<resolve_snapshot_path>(*session_, volume, name, path);
  std::vector<std::string> names;
  session_->run_operation([&](Client& client) -> Task<Result<void>> {
    for (std::string last_name;; last_name = names.back()) {
      QFS_CO_ASSIGN_OR_RETURN(const auto page,
                              co_await SnapshotReader(client).read_directory(directory, last_name));
      if (page.empty()) co_return {};
      for (const auto& entry : page) names.push_back(entry.name);
    }
  });
  return names;
}

std::string FileSystem::read_snapshot_file(const std::string& volume, const std::string& name,
                                           const std::string& path, uint64_t offset,
                                           uint64_t length) const {
  const SnapshotInode file = run_on_volume<resolve_snapshot_path>(*session_, volume, name, path);
  const Buffer data = session_->run_operation([&](Client& client) -> Task<Result<Buffer>> {
    co_return co_await SnapshotReader(client).read_file(file, offset, length);
  });
  return {data.data(), data.size()};
}

std::vector<SnapshotChange> FileSystem::diff_snapshots(const std::string& volume,
                                                       const std::string& old_name,
                                                       const std::string& new_name) const {
  std::vector<SnapshotChange> changes;
  for (PathChange& change :
       run_on_volume<list_snapshot_changes>(*session_, volume, old_name, new_name)) {
    changes.push_back({std::string(change.get_kind_name()), std::move(change.path),
                       std::move(change.old_path), change.file_type});
  }
  return changes;
}

void FileSystem::restore_snapshot(const std::string& volume, const std::string& name,
                                  const std::string& source_path, const std::string& new_path,
                                  bool is_resumed) const {
  const RestoreRequest request{source_path, new_path, is_resumed};
  session_->run_operation([&](Client& client) -> Task<Result<void>> {
    QFS_CO_ASSIGN_OR_RETURN(const VolumeId volume_id, co_await resolve_volume(client, volume));
    TreeWalk walk(client.get_runtime());
    co_return walk.get_result(
        co_await restore_from_snapshot(client, walk, volume_id, name, request));
  });
}

void FileSystem::hold_snapshot(const std::string& volume, const std::string& name,
                               const std::string& holder) const {
  run_on_volume<quorumfs::hold_snapshot>(*session_, volume, name, holder);
}

void FileSystem::release_snapshot(const std::string& volume, const std::string& name,
                                  const std::string& holder) const {
  run_on_volume<quorumfs::release_snapshot>(*session_, volume, name, holder);
}

void FileSystem::create_snapshot(const std::string& volume, const std::string& name) const {
  run_on_volume<quorumfs::create_snapshot>(*connect_with_node_key(*session_), volume, name,
                                           kDefaultSnapshotTimeout);
}

void FileSystem::delete_snapshot(const std::string& volume, const std::string& name) const {
  run_on_volume<quorumfs::delete_snapshot>(*connect_with_node_key(*session_), volume, name);
}

void FileSystem::set_snapshot_schedule(const std::string& volume,
                                       std::optional<uint32_t> hourly_count,
                                       std::optional<uint32_t> daily_count) const {
  run_on_volume<quorumfs::set_snapshot_schedule>(*connect_with_node_key(*session_), volume,
                                                 hourly_count, daily_count);
}

}  // namespace quorumfs::api
