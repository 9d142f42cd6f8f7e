// Makes a mount's exclusive locks known to the other clients of its machine, so that they fence a
// former holder too. Each lock is an empty file,
//   /run/quorumfs-locks/CLUSTER-PID_NAMESPACE-SESSION/CLIENT-DEVICE/INODE-OWNER-IS_FLOCK-PID-TIME.
// A mount by another user than root uses /run/user/UID/quorumfs-locks. A running mount holds a lock
// on its directories. They outlast it, because its holders do not learn of its end.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/lock_manager.h"
#include "io/process/descriptor.h"

namespace quorumfs {

class Client;

// The locks of one mount that belong to one process session.
struct MountLocks {
  bool operator==(const MountLocks&) const = default;

  uint64_t client_id = 0;
  dev_t device_number = 0;
  bool is_mount_running = false;
  std::vector<ExclusiveLock> locks;
};

// Returns whether a mount other than that of `client` has a record of the session. It is cheap.
bool has_foreign_lock_records(Client& client, uint32_t process_session_id);
std::vector<MountLocks> read_lock_records(uint64_t cluster_id, uint32_t process_session_id);

// Keeps the records of one mount current.
class LockRecorder {
 public:
  explicit LockRecorder(Client& client) : client_(client) {}
  LockRecorder(const LockRecorder&) = delete;
  ~LockRecorder();

  // Also removes the records of ended mounts that no longer apply to any process.
  void start_recording(dev_t device_number);
  // The mount counts as running while any process has these descriptors.
  std::vector<int> list_descriptors() const;

 private:
  struct SessionDirectory {
    std::string path;
    Descriptor descriptor;
    size_t record_count = 0;
  };
  // A process session and a file name.
  using Record = std::pair<uint32_t, std::string>;

  void update_records(InodeId inode_id);
  Result<void> add_record(const Record& record);
  void remove_record(const Record& record);

  Client& client_;
  dev_t device_number_ = 0;
  std::map<InodeId, std::set<Record>> records_;
  std::map<uint32_t, SessionDirectory> directories_;
  bool has_logged_failure_ = false;
};

}  // namespace quorumfs
