#include "fuse/caller/lock_records.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "client/client.h"
#include "common/log.h"
#include "fuse/caller/change_records.h"
#include "fuse/caller/record_names.h"

namespace quorumfs {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kDirectoryMode = 0755;
// Another mount removes the directory of a session together with its own last record there.
constexpr int kMaxCreationAttemptCount = 8;

uint64_t get_cluster_id(Client& client) {
  return client.get_cluster_view().get_map()->cluster_id();
}

// Returns the directories of the mounts, each with its client id and device number.
auto list_mount_directories(uint64_t cluster_id, uint32_t session_id) {
  const std::string name = format_record_name(cluster_id, get_pid_namespace_id(), session_id);
  decltype(list_records<2>({})) directories;
  for (const fs::path& root : list_record_directories())
    std::ranges::move(list_records<2>(root / name), std::back_inserter(directories));
  return directories;
}

// A directory that is gone has had its last record removed by a running mount.
bool is_mount_running(const fs::path& mount_directory) {
  const Result<Descriptor> directory = Descriptor::open_path(mount_directory, O_DIRECTORY);
  struct flock lock{.l_type = F_WRLCK};
  return !directory || fcntl(directory->get_number(), F_OFD_GETLK, &lock) != 0 ||
         lock.l_type != F_UNLCK;
}

bool has_process(uint64_t session_id) {
  std::error_code error;
  for (fs::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    pid_t process_id = 0;
    if (absl::SimpleAtoi(entry->path().filename().native(), &process_id) &&
        std::cmp_equal(getsid(process_id), session_id)) {
      return true;
    }
  }
  return false;
}

Result<Descriptor> create_locked_directory(const fs::path& path) {
  for (int attempt = 1;; ++attempt) {
    for (const fs::path& level : {path.parent_path().parent_path(), path.parent_path(), path}) {
      // The umask must not hide the records.
      if (mkdir(level.c_str(), kDirectoryMode) == 0) chmod(level.c_str(), kDirectoryMode);
    }
    Result<Descriptor> directory = Descriptor::open_path(path, O_DIRECTORY);
    struct flock lock{.l_type = F_RDLCK};
    if (directory) fcntl(directory->get_number(), F_OFD_SETLK, &lock);
    if (directory || attempt == kMaxCreationAttemptCount) return directory;
  }
}

}  // namespace

bool has_foreign_lock_records(Client& client, uint32_t process_session_id) {
  const auto is_foreign = [&](const auto& entry) {
    return entry.second[0] != client.get_metadata_session().get_client_id();
  };
  return std::ranges::any_of(list_mount_directories(get_cluster_id(client), process_session_id),
                             is_foreign);
}

std::vector<MountLocks> read_lock_records(uint64_t cluster_id, uint32_t process_session_id) {
  std::vector<MountLocks> mounts;
  for (const auto& [path, ids] : list_mount_directories(cluster_id, process_session_id)) {
    MountLocks& mount = mounts.emplace_back(ids[0], ids[1], is_mount_running(path));
    for (const auto& [record_path, numbers] : list_records<5>(path)) {
      mount.locks.push_back({.inode_id = numbers[0],
                             .owner = numbers[1],
                             .is_flock = numbers[2] != 0,
                             .process_id = static_cast<uint32_t>(numbers[3]),
                             .process_session_id = process_session_id,
                             .request_time = TimePoint(Duration(numbers[4]))});
    }
  }
  return mounts;
}

LockRecorder::~LockRecorder() { client_.get_lock_manager().set_lock_observer(nullptr); }

void LockRecorder::start_recording(dev_t device_number) {
  device_number_ = device_number;
  for (const auto& [session_path, ids] : list_records<3>(list_record_directories().back())) {
    for (const auto& [path, mount_ids] : list_records<2>(session_path)) {
      if (mount_ids[0] == client_.get_metadata_session().get_client_id() || is_mount_running(path))
        continue;
      // The kernel reuses a device number only after the last descriptor of its mount is closed.
      if (mount_ids[1] == device_number ||
          (ids[1] == get_pid_namespace_id() && !has_process(ids[2]))) {
        std::error_code error;
        fs::remove_all(path, error);
        rmdir(session_path.c_str());
      }
    }
  }
  client_.get_lock_manager().set_lock_observer(
      std::bind_front(&LockRecorder::update_records, this));
  client_.get_lock_manager().set_release_barrier(
      std::bind_front(wait_for_recorded_changes, std::ref(client_)));
}

std::vector<int> LockRecorder::list_descriptors() const {
  std::vector<int> numbers;
  numbers.reserve(directories_.size());
  for (const auto& [session_id, directory] : directories_)
    numbers.push_back(directory.descriptor.get_number());
  return numbers;
}

void LockRecorder::update_records(InodeId inode_id) {
  std::set<Record> old_records = std::move(records_[inode_id]);
  std::set<Record> records;
  for (const ExclusiveLock& lock : client_.get_lock_manager().list_exclusive_locks(inode_id)) {
    if (lock.process_session_id == kNoProcessSessionId) continue;
    Record record(lock.process_session_id,
                  format_record_name(inode_id, lock.owner, lock.is_flock, lock.process_id,
                                     lock.request_time.time_since_epoch().count()));
    const Result<void> result = old_records.erase(record) > 0 ? Result<void>{} : add_record(record);
    if (result) {
      records.insert(std::move(record));
    } else if (!std::exchange(has_logged_failure_, true)) {
      QFS_LOG_WARNING("other clients of this machine cannot fence the holders of lost locks: {}",
                      result.error().message);
    }
  }
  for (const Record& record : old_records) remove_record(record);
  if (records.empty()) {
    records_.erase(inode_id);
  } else {
    records_[inode_id] = std::move(records);
  }
}

Result<void> LockRecorder::add_record(const Record& record) {
  const auto& [session_id, name] = record;
  if (!directories_.contains(session_id)) {
    const fs::path path =
        list_record_directories().back() /
        format_record_name(get_cluster_id(client_), get_pid_namespace_id(), session_id) /
        format_record_name(client_.get_metadata_session().get_client_id(), device_number_);
    QFS_ASSIGN_OR_RETURN(Descriptor descriptor, create_locked_directory(path));
    create_change_directory();
    directories_.emplace(session_id, SessionDirectory{path, std::move(descriptor)});
  }
  SessionDirectory& directory = directories_.at(session_id);
  ++directory.record_count;
  // After a takeover, the record exists.
  if (mknodat(directory.descriptor.get_number(), name.c_str(), S_IFREG, 0) == 0 || errno == EEXIST)
    return {};
  const Failure failure = make_system_error(errno, "create a file in " + directory.path);
  remove_record(record);
  return failure;
}

void LockRecorder::remove_record(const Record& record) {
  SessionDirectory& directory = directories_.at(record.first);
  unlinkat(directory.descriptor.get_number(), record.second.c_str(), 0);
  if (--directory.record_count > 0) return;
  rmdir(directory.path.c_str());
  rmdir(fs::path(directory.path).parent_path().c_str());
  directories_.erase(record.first);
}

}  // namespace quorumfs
