#include "fuse/caller/change_records.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "client/client.h"
#include "common/log.h"
#include "fuse/caller/record_names.h"

namespace quorumfs {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectoryName = "changes";
constexpr mode_t kDirectoryMode = 01777;
constexpr uint64_t kUnknownPartitionId = UINT64_MAX;
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 50ms;
// After its deadline, any mount removes a record whose own mount has ended.
constexpr Duration kRecordRetention = 1h;

struct ChangeRecord {
  fs::path path;
  std::optional<PartitionId> partition_id;
  Deadline deadline;
};

// Also removes the expired records of all sessions.
std::vector<ChangeRecord> list_session_records(Client& client, uint32_t process_session_id) {
  const proto::ClusterMap& map = *client.get_cluster_view().get_map();
  const TimePoint now = client.get_runtime().get_time();
  // Any user can create a record, and another time namespace has other deadlines.
  const Deadline max_deadline = client.get_operation_deadline();
  std::vector<ChangeRecord> records;
  for (const auto& [path, numbers] :
       list_records<7>(list_record_directories().back() / kDirectoryName)) {
    const auto [cluster_id, namespace_id, session_id, client_id, partition_id, deadline_ns, _] =
        numbers;
    const Deadline deadline{Duration(deadline_ns)};
    if (deadline < now - kRecordRetention) {
      unlink(path.c_str());
    } else if (cluster_id == map.cluster_id() && namespace_id == get_pid_namespace_id() &&
               session_id == process_session_id &&
               client_id != client.get_metadata_session().get_client_id()) {
      ChangeRecord& record =
          records.emplace_back(path, std::nullopt, std::min(deadline, max_deadline));
      if (partition_id < map.partition_count()) record.partition_id = partition_id;
    }
  }
  return records;
}

// Returns false if the record still exists at `deadline`.
Task<bool> wait_for_removal(Runtime& runtime, const fs::path& path, Deadline deadline) {
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    if (struct stat status{}; lstat(path.c_str(), &status) != 0) co_return true;
    if (runtime.get_time() >= deadline) co_return false;
    co_await runtime.sleep_until(std::min(deadline, runtime.get_time() + interval));
  }
}

// After the change's deadline, any later log entry of its partition settles it. So does a further
// timeout without one; see LockManager::wait_for_settlement().
Task<void> wait_for_change(Client& client, ChangeRecord record) {
  Runtime& runtime = client.get_runtime();
  const Deadline final_deadline =
      record.deadline + (client.get_operation_deadline() - runtime.get_time());
  if (co_await wait_for_removal(runtime, record.path,
                                record.partition_id ? record.deadline : final_deadline)) {
    co_return;
  }
  while (record.partition_id && runtime.get_time() < final_deadline &&
         !co_await client.get_metadata_session().probe_partition(*record.partition_id,
                                                                 final_deadline)) {
    co_await runtime.sleep_for(kMaxPollInterval);
  }
  unlink(record.path.c_str());
}

}  // namespace

void create_change_directory() {
  const fs::path path = list_record_directories().back() / kDirectoryName;
  if (mkdir(path.c_str(), kDirectoryMode) == 0) chmod(path.c_str(), kDirectoryMode);
}

ChangeGuard record_change(Client& client, const RecordedChange& change) {
  const std::string name = format_record_name(
      client.get_cluster_view().get_map()->cluster_id(), get_pid_namespace_id(),
      change.process_session_id, client.get_metadata_session().get_client_id(),
      change.partition_id ? uint64_t{*change.partition_id} : kUnknownPartitionId,
      change.deadline.time_since_epoch().count(), client.get_runtime().get_random());
  std::vector<fs::path> paths;
  for (const fs::path& root : list_record_directories()) {
    fs::path path = root / kDirectoryName / name;
    static std::atomic_flag has_logged_failure;
    if (mknod(path.c_str(), S_IFREG, 0) == 0) {
      paths.push_back(std::move(path));
    } else if (const int error = errno; error != ENOENT && !has_logged_failure.test_and_set()) {
      QFS_LOG_WARNING("the locks of this machine's mounts can pass on during a change: {}",
                      make_system_error(error, "create " + path.native()).value().message);
    }
  }
  return client.get_lock_manager().call_after_settlement([paths = std::move(paths)] {
    for (const fs::path& path : paths) unlink(path.c_str());
  });
}

Task<void> wait_for_recorded_changes(Client& client, uint32_t process_session_id) {
  TaskScope waits(client.get_runtime());
  for (ChangeRecord& record : list_session_records(client, process_session_id))
    waits.spawn(wait_for_change(client, std::move(record)));
  co_await waits.join();
}

}  // namespace quorumfs
