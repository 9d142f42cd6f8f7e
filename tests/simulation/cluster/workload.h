#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "simulation/cluster/file_model.h"
#include "support/simulated_cluster.h"

namespace quorumfs {

// Clients that write, read, delete and move shared files at random, and check every answer.
class Workload {
 public:
  static constexpr int kClientCount = 4;

  struct Statistics {
    uint64_t acknowledged_write_count = 0;
    // The latest start among the acknowledged writes.
    TimePoint last_acknowledged_start_time{};
    uint64_t successful_read_count = 0;
    // Without file_gone.
    std::map<std::string, uint64_t> write_error_counts;
    // Depends on the time and result of every write.
    uint64_t history_checksum = 0;
  };

  // Creates the directories and files on a healthy cluster, and starts the clients.
  Workload(Simulator& simulator, SimulatedCluster& cluster);

  SimulatedHost& get_client_host(int index);
  // Kills a client in the middle of its operations and starts a new one.
  void restart_client(int index);
  // Applies to the clients that start afterwards.
  void set_max_feature_version(FeatureVersion version) {
    client_options_.max_feature_version = version;
  }
  // The deadline is not checked for writes that overlap a pause of their client.
  void set_client_paused(int index, bool is_paused);
  // Creates `count` directories through a new client. Later files and moves use them too.
  void add_directories(int count);
  // Lets running operations finish, and then kills the clients.
  void stop_clients();
  // Reads everything through a new client. Every read must succeed.
  void verify_files();
  // Writes once to about a quarter of the files, through a new client.
  void write_random_files();
  // Adds a file and overwrites it, so that a segment is half garbage whatever the seed.
  void write_sparse_segment();
  // Deletes every file that may have data, through a new client.
  void delete_files();
  const Statistics& get_statistics() const { return statistics_; }

 private:
  struct File {
    FileModel model;
    InodeId directory_id = 0;
    FileHandle handle;
    size_t register_length = 0;
    bool is_recreated = false;
    // A deleted file stays readable until this time even without a claim.
    TimePoint min_retention_end_time = kNoDeadline;
  };
  // A file that one client moves between directories.
  struct Token {
    FileHandle handle;
    // More than one after a rename with an unknown outcome.
    std::set<InodeId> possible_directory_ids;
  };
  struct ClientProcess {
    std::unique_ptr<Client> client;
    std::unique_ptr<TaskScope> tasks;
    uint64_t pause_count = 0;
  };

  Task<void> create_directories(Client& client, int count);
  Task<void> create_files(Client& client);
  Task<Result<void>> add_file(Client& client, bool is_private = false);
  Task<void> run_client(int index);
  Task<void> run_operations(int index);
  // Appends to logs that other clients use rarely.
  Task<void> run_private_appends(int index);
  // Keeps reading `idle_files_`, which are written rarely.
  Task<void> run_idle_file_reads(int index);
  Task<void> write_file(ClientProcess& process, File& file);
  Task<Result<void>> read_file(Client& client, File& file);
  Task<void> write_concurrently(ClientProcess& process, File& file);
  Task<void> read_size(Client& client, File& file);
  Task<void> delete_file(Client& client, File& file);
  Task<void> move_token(Client& client, int index);
  Task<void> verify_with_client(Client& client);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  ClientOptions client_options_;
  std::vector<InodeId> directory_ids_;
  // The newest private log is first, and the newest shared file last.
  std::deque<File> files_;
  // Elements of `files_`.
  std::vector<File*> idle_files_;
  std::vector<Token> tokens_;
  uint64_t last_id_ = 0;
  bool is_stopping_ = false;
  Statistics statistics_;
  std::vector<ClientProcess> processes_{kClientCount};
};

}  // namespace quorumfs
