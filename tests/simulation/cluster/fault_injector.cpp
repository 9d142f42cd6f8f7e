#include "simulation/cluster/fault_injector.h"

#include <fmt/ranges.h>

#include <numeric>

#include "common/checksum.h"
#include "common/log.h"
#include "replication/replica_storage.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr int kQuorumSize = kVoterCount / 2 + 1;

enum class TransientFault {
  kStopNodes,
  kPowerLoss,
  kPartition,
  kOneWayPartition,
  kSlowNodes,
  kPacketLoss,
  kDiskErrors,
  kStoreReadErrors,
  kClockJump,
  kClientCrash,
  kClientPause,
  kCount,
};

}  // namespace

std::vector<int> FaultInjector::draw_nodes(int count) {
  std::vector<int> indexes(cluster_.get_node_count());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::shuffle(indexes, simulator_.get_random_engine());
  if (draw_below(2) == 0) {
    const std::vector<int> leaders = cluster_.get_leader_indexes();
    std::ranges::partition(indexes,
                           [&](int index) { return std::ranges::count(leaders, index) > 0; });
  }
  indexes.resize(count);
  QFS_LOG_INFO("fault targets: {}", indexes);
  return indexes;
}

void FaultInjector::stop_nodes(int count) {
  const bool is_staggered = draw_below(2) == 0;
  for (const int index : draw_nodes(count)) {
    if (draw_below(2) == 0) {
      cluster_.crash_node(index);
    } else {
      cluster_.get_host(index).set_paused(true);
    }
    if (is_staggered) run_for_random_time(500ms);
  }
}

std::vector<int> FaultInjector::draw_partition_members() {
  const PartitionId partition_id = draw_below(SimulatedCluster::Options().partition_count);
  std::vector<int> indexes = draw_nodes(cluster_.get_node_count());
  std::erase_if(indexes, [&](int index) {
    return !cluster_.find_node(index)->find_group_host()->find_replica(partition_id);
  });
  return indexes;
}

void FaultInjector::stop_partition_majority() {
  const std::vector<int> indexes = draw_partition_members();
  for (const int index : std::span(indexes).first(kQuorumSize)) cluster_.crash_node(index);
}

void FaultInjector::roll_back_two_voters() {
  const std::vector<int> indexes = draw_partition_members();
  const std::span<const int> quorum = std::span(indexes).first(kQuorumSize);
  std::map<int, SimulatedDisk::Contents> old_contents;
  for (const int index : quorum.first(2)) {
    old_contents[index] = cluster_.get_host(index).get_disk().copy_durable_contents();
  }
  run_without_nodes(std::span(indexes).subspan(kQuorumSize));
  for (auto& [index, contents] : old_contents) {
    cluster_.crash_node(index);
    cluster_.get_host(index).get_disk().restore_contents(std::move(contents));
  }
  run_without_nodes(quorum.subspan(2));
}

void FaultInjector::run_without_nodes(std::span<const int> indexes) {
  heal_cluster();
  for (const int index : indexes) simulator_.isolate_host(cluster_.get_host(index).get_name());
  run_for_random_time(6s);
}

void FaultInjector::inject_transient_fault() {
  const auto fault = TransientFault(draw_below(static_cast<int>(TransientFault::kCount)));
  QFS_LOG_INFO("transient fault {}", static_cast<int>(fault));
  const int client_index = draw_below(Workload::kClientCount);
  switch (fault) {
    case TransientFault::kStopNodes:
      return stop_nodes(1 + draw_below(7));
    case TransientFault::kPowerLoss:
      for (int i = 0; i < cluster_.get_node_count(); ++i) cluster_.crash_node(i);
      return;
    case TransientFault::kPartition:
    case TransientFault::kOneWayPartition:
      return partition_network(fault == TransientFault::kOneWayPartition);
    case TransientFault::kSlowNodes:
      for (const int index : draw_nodes(1 + draw_below(5))) {
        const Duration delay = 10ms * (1 + draw_below(200));
        if (draw_below(2) == 0) {
          cluster_.get_host(index).set_network_delay(delay);
        } else {
          cluster_.get_host(index).get_disk().set_injected_delay(delay);
        }
      }
      return;
    case TransientFault::kPacketLoss:
      simulator_.get_network_options().loss_probability = 0.01 * (1 + draw_below(10));
      simulator_.get_network_options().duplication_probability = 0.1;
      return;
    case TransientFault::kDiskErrors:
      for (const int index : draw_nodes(1 + draw_below(3))) {
        cluster_.get_host(index).get_disk().fail_after(draw_below(50));
        failed_disk_indexes_.push_back(index);
      }
      return;
    case TransientFault::kStoreReadErrors:
      for (const int index : draw_nodes(1 + draw_below(3))) fail_store_reads(index);
      return;
    case TransientFault::kClockJump:
      for (SimulatedHost* host :
           {&cluster_.get_host(draw_nodes(1)[0]), &workload_.get_client_host(client_index)}) {
        host->shift_wall_clock(1h * draw_below(200) - 100h);
      }
      return;
    case TransientFault::kClientCrash:
      return workload_.restart_client(client_index);
    default:
      workload_.set_client_paused(client_index, true);
      paused_client_indexes_.push_back(client_index);
  }
}

// Like damaged blocks, the errors affect ranges of keys: a replica's records with the same tag.
void FaultInjector::fail_store_reads(int index) {
  const size_t prefix_length = get_data_prefix(0).size() + 1;
  cluster_.get_host(index).get_disk().fail_store_reads(
      "replication/store", [prefix_length, salt = draw_below(UINT32_MAX)](std::string_view key) {
        return (compute_crc32c(key.substr(0, prefix_length)) + salt) % 5 == 0;
      });
  failed_disk_indexes_.push_back(index);
}

void FaultInjector::partition_network(bool is_one_way) {
  std::array<std::vector<std::string>, 2> sides;
  const std::vector<int> minority = draw_nodes(1 + draw_below(cluster_.get_node_count() / 2));
  for (int i = 0; i < cluster_.get_node_count(); ++i) {
    sides[std::ranges::count(minority, i)].push_back(cluster_.get_host(i).get_name());
  }
  // A client on neither side reaches both.
  for (int i = 0; i < Workload::kClientCount; ++i) {
    const uint64_t side = draw_below(3);
    if (side < sides.size()) sides[side].push_back(workload_.get_client_host(i).get_name());
  }
  if (draw_below(2) == 0) std::swap(sides[0], sides[1]);
  for (const std::string& source : sides[0]) {
    for (const std::string& destination : sides[1]) {
      simulator_.block_link(source, destination);
      if (!is_one_way) simulator_.block_link(destination, source);
    }
  }
}

void FaultInjector::damage_disks(int count) {
  std::map<int, SimulatedDisk::Contents> old_contents;
  for (const int index : draw_nodes(count)) {
    old_contents[index] = cluster_.get_host(index).get_disk().copy_durable_contents();
  }
  run_for_random_time(5s);
  for (auto& [index, contents] : old_contents) {
    SimulatedDisk& disk = cluster_.get_host(index).get_disk();
    const uint64_t damage_kind = draw_below(3);
    QFS_LOG_INFO("disk damage {} on node.{}", damage_kind, index);
    cluster_.crash_node(index);
    if (damage_kind == 0) disk.erase_contents();
    if (damage_kind == 1) disk.restore_contents(std::move(contents));
    for (int i = 0; damage_kind == 2 && i < 20; ++i) {
      disk.flip_random_bit(i % 2 == 0 ? "storage/fragments" : "storage/journal");
    }
  }
}

void FaultInjector::heal_cluster() {
  QFS_LOG_INFO("healing all faults");
  simulator_.unblock_all_links();
  simulator_.get_network_options().loss_probability = 0;
  simulator_.get_network_options().duplication_probability = 0;
  for (const int index : std::exchange(paused_client_indexes_, {})) {
    workload_.set_client_paused(index, false);
  }
  for (const int index : std::exchange(failed_disk_indexes_, {})) cluster_.crash_node(index);
  for (int i = 0; i < cluster_.get_node_count(); ++i) {
    cluster_.get_host(i).set_network_delay(0s);
    cluster_.get_host(i).get_disk().set_injected_delay(0s);
    EXPECT_TRUE(is_ok(cluster_.start_node(i))) << "node." << i;
  }
}

void FaultInjector::run_for_random_time(Duration max_duration) {
  simulator_.run_for(Duration(draw_below(max_duration.count())));
}

}  // namespace quorumfs
