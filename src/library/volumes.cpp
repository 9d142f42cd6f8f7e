// The methods of FileSystem for volumes.
#include "client/volumes/volumes.h"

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
  return Session::connect(config);
}

VolumeLimits make_volume_limits(const proto::QuotaLimits& limits) {
  return {limits.has_byte_count() ? std::optional(limits.byte_count()) : std::nullopt,
          limits.has_inode_count() ? std::optional(limits.inode_count()) : std::nullopt};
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

}  // namespace quorumfs::api
