#pragma once

#include <array>

#include "client/snapshots/snapshot_reader.h"
#include "protocol/volume_methods.h"
#include "simulation/cluster/feature_model.h"
#include "simulation/cluster/workload.h"

namespace quorumfs {

// Clients that use write-once, published and temporary files in two volumes, while one volume is
// converted and snapshots are taken. They check every result. They run on the hosts of Workload, so
// its pauses and network faults affect them too.
class FeatureWorkload {
 public:
  static constexpr size_t kCheckKindCount = 9;

  // Creates the volumes and directories on a healthy cluster, and starts the clients.
  FeatureWorkload(Simulator& simulator, SimulatedCluster& cluster, Workload& workload);

  // Until this call, a transient error or the loss of a temporary file is a test failure.
  void allow_faults() { are_faults_allowed_ = true; }
  // Kills a client in the middle of its operations and starts a new one.
  void restart_client(int index);
  // Lets running operations finish, and then kills the clients.
  void stop_clients();
  // Reads the volumes and their snapshots through a new client.
  void verify_files();
  void verify_usage(const std::map<VolumeId, UsageCounters>& expected_usage);
  void delete_volumes();
  // By the kind of the completed check.
  const std::map<std::string, int>& get_check_counts() const { return check_counts_; }

 private:
  struct Snapshot {
    std::string name;
    SnapshotKey key;
    VolumeImage image;
  };
  struct Volume {
    std::string path;
    InodeId root_id = 0;
    bool is_converted = false;
    // By path.
    std::map<std::string, InodeId> directory_ids;
    std::deque<TrackedFile> files;
    std::deque<Snapshot> snapshots;
  };
  struct ClientProcess {
    std::unique_ptr<Client> client;
    std::unique_ptr<TaskScope> tasks;
  };

  // Repeats `operation()` while its error is transient. `applied_code` counts as a success after an
  // attempt with an unknown outcome, and then gives a default value.
  template <typename Operation>
  auto retry_transient_errors(Operation operation, std::optional<ErrorCode> applied_code = {})
      -> decltype(operation());
  // Runs `operation(client)` on a new client.
  template <typename Operation>
  auto run_with_new_client(Operation operation);
  uint64_t draw_below(uint64_t bound) { return simulator_.get_random_engine()() % bound; }
  const std::pair<const std::string, InodeId>& draw_directory(const Volume& volume);
  Task<void> connect_client(Client& client);

  Task<void> create_volumes(Client& client);
  Task<void> run_jobs(Client& client);
  Task<void> run_file_job(Client& client, Volume& volume);
  Task<void> run_publication_job(Client& client, Volume& volume);
  // Reads and writes the recent files of other clients.
  Task<void> run_foreign_accesses(Client& client);
  // Converts the volume if necessary, and then takes, checks and deletes snapshots.
  Task<void> run_administration(Client& client, Volume& volume);

  Task<TrackedFile*> create_file(Client& client, Volume& volume, InodeId directory_id,
                                 bool is_unnamed);
  // These two return false if a write has failed.
  Task<bool> append_records(Client& client, TrackedFile& file);
  Task<bool> append_record(Client& client, TrackedFile& file);
  // Freezes a write-once file, and ends the writes to a temporary one.
  Task<void> close_file(Client& client, TrackedFile& file, bool has_failed_write);
  Task<void> read_file(Client& client, TrackedFile& file);
  Task<void> expect_refused_write(Client& client, const TrackedFile& file, std::string file_kind);
  // `was_converted` is the state of its volume before the creation.
  Task<void> link_file(Client& client, TrackedFile& file, bool was_converted);
  Task<void> move_file(Client& client, Volume& volume, TrackedFile& file, InodeId directory_id);
  Task<void> remove_file(Client& client, TrackedFile& file, bool keeps_writing);
  Task<void> recreate_frozen_file(Client& client, Volume& volume, TrackedFile& file);

  Task<void> take_snapshot(Client& client, Volume& volume);
  Task<void> verify_snapshot(Client& client, const Snapshot& snapshot);
  Task<void> read_snapshot_tree(Client& client, SnapshotInode inode, VolumeImage& image);
  Task<void> read_live_tree(Client& client, InodeId inode_id, VolumeImage& image);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  Workload& workload_;
  std::array<Volume, 2> volumes_{{{.path = "/created"}, {.path = "/converted"}}};
  uint64_t last_id_ = 0;
  bool are_faults_allowed_ = false;
  bool is_stopping_ = false;
  std::map<std::string, int> check_counts_;
  // The last one administers the volumes, and is never killed.
  std::vector<ClientProcess> processes_{Workload::kClientCount + 1};
};

}  // namespace quorumfs
