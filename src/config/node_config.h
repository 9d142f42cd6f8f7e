#pragma once

#include <string>
#include <vector>

#include "config/client_config.h"
#include "controller/options.h"
#include "maintenance/options.h"
#include "metadata/options.h"
#include "replication/options.h"
#include "storage/storage_options.h"

namespace quorumfs {

// What a Node needs besides its runtime, network and disks. docs/configuration.md has the keys.
struct NodeOptions {
  // Defaults to the advertised address.
  std::string name;
  // Stored on the disks, which a node with another cluster name then refuses.
  std::string cluster_name = "quorumfs";
  std::string listen_address = "127.0.0.1:7400";
  // Where others connect. Defaults to `listen_address`.
  std::string advertised_address;
  std::string rack;
  bool has_storage_role = true;
  bool has_metadata_role = true;
  // On: obeys `quorumfs fault`, which tests need. Off because it lets an administrator's mistake
  // stall a production node.
  bool allow_fault_injection = false;
  // The node behaves like a release that supports no higher feature version. A new cluster starts
  // at the lowest value of its nodes. See journal/decisions/version-gate.md.
  FeatureVersion max_feature_version = kMaxFeatureVersion;

  StorageOptions storage;
  ReplicationOptions replication;
  MetadataOptions metadata;
  MaintenanceOptions maintenance;
  ControllerOptions controller;

  template <typename Visitor>
  void visit_experiments(Visitor& visit) {
    replication.visit_experiments(visit);
    maintenance.visit_experiments(visit);
    controller.visit_experiments(visit);
  }
};

inline constexpr uint64_t kMinNodeMemoryBytes = 16 << 20;

struct NodeConfig : ConnectionConfig {
  // One per disk.
  std::vector<std::string> directories;
  // The key storage.fast_directory. Empty without one.
  std::string fast_directory;
  // The node's part of the machine's memory, from which it sizes its caches.
  uint64_t memory_bytes = 0;
  NodeOptions options;

  // Returns `directories`, followed by the `fast_directory` if there is one.
  std::vector<std::string> list_all_directories() const;
  // The rest is left to the page cache, which holds the same blocks compressed.
  uint64_t get_block_cache_bytes() const { return memory_bytes / 4; }
};

// Compares only the text of the absolute paths.
// Errors: kInvalidArgument if they are equal, or if one contains the other.
Result<void> check_separate_directories(const std::string& fast_directory,
                                        const std::string& data_directory);

// Errors: kInvalidArgument, with the file, line and key; system errors.
Result<NodeConfig> load_node_config(const std::string& path);
Result<NodeConfig> read_node_config(ConfigReader& reader);

}  // namespace quorumfs
