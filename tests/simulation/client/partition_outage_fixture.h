#pragma once

#include "client_fixture.h"
#include "metadata/state/partition.h"

namespace quorumfs {

// The root's partition stays healthy while another one, with other voters, loses its majority.
class PartitionOutageFixture : public ClientFixture {
 protected:
  static constexpr int kVoterNodeCount = 3 * kVoterCount;
  static constexpr PartitionId kHealthyPartitionId = get_inode_partition(kRootInodeId);
  static constexpr PartitionId kFailingPartitionId = 1;

  PartitionOutageFixture()
      : ClientFixture({.node_count = kVoterNodeCount + kStorageNodeCount,
                       .metadata_node_count = kVoterNodeCount,
                       .partition_count = 3}) {
    // The nodes balance their leaderships.
    simulator.run_for(3s);
  }

  InodeId create_directory_in(PartitionId partition_id) {
    while (true) {
      const std::string name = fmt::format("directory{}", ++directory_count_);
      const InodeId id =
          get_value(run(*first, first->create_directory(kRootInodeId, name))).handle.inode_id;
      if (get_inode_partition(id) == partition_id) return id;
    }
  }

  FileHandle write_new_file(Client& client, InodeId directory_id, const std::string& name,
                            std::string_view text) {
    const FileHandle handle =
        get_value(run(client, client.create_file(directory_id, name, CreateMode::kTruncate)))
            .handle;
    get_value(run(client, client.write_file(handle, 0, Buffer::copy_from(text))));
    return handle;
  }

  std::shared_ptr<Replica> find_replica(int node_index, PartitionId partition_id) {
    return cluster.find_node(node_index)->find_group_host()->find_replica(partition_id);
  }

  void run_until_any_replica(PartitionId partition_id, bool predicate(const Partition&)) {
    const auto holds_on_any_replica = [&] {
      for (int index = 0; index < kVoterNodeCount; ++index) {
        const std::shared_ptr<Replica> replica = find_replica(index, partition_id);
        if (replica && predicate(dynamic_cast<Partition&>(replica->get_state_machine())))
          return true;
      }
      return false;
    };
    ASSERT_FALSE(holds_on_any_replica());
    ASSERT_TRUE(simulator.run_until(holds_on_any_replica, 5s));
  }

  void run_until_decided(PartitionId coordinator_id) {
    run_until_any_replica(coordinator_id, [](const Partition& partition) {
      return std::ranges::any_of(partition.get_coordinator().get_records(), [](const auto& entry) {
        return entry.second.state() == proto::CoordinatorRecord::COMMITTING;
      });
    });
  }

  void pause_failing_partition(bool includes_leader) {
    for (int index = 0; index < kVoterNodeCount; ++index) {
      const std::shared_ptr<Replica> replica = find_replica(index, kFailingPartitionId);
      if (replica != nullptr && (includes_leader || !replica->is_leader())) {
        cluster.get_host(index).set_paused(true);
      }
    }
  }

  void resume_failing_partition() {
    for (int index = 0; index < kVoterNodeCount; ++index) cluster.get_host(index).set_paused(false);
    simulator.run_for(8s);
  }

 private:
  int directory_count_ = 0;
};

}  // namespace quorumfs
