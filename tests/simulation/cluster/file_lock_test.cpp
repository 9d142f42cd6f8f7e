// Clients take turns under one exclusive lock, while they are paused or cut off and nodes fail.
#include <gtest/gtest.h>

#include "client/lock_manager.h"
#include "simulation/cluster/scenario.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class FileLockSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr int kHolderCount = 3;
  static constexpr Duration kLockTimeout = 1s;

  struct Holder {
    std::unique_ptr<Client> client;
    std::unique_ptr<TaskScope> tasks;
  };

  static SimulatedCluster::Options get_cluster_options() {
    SimulatedCluster::Options options = Scenario::get_cluster_options(GetParam());
    options.node.metadata.lock_timeout = kLockTimeout;
    return options;
  }

  static std::string get_host_name(uint64_t index) { return fmt::format("holder.{}", index); }

  FileLockSimulationTest() {
    for (int i = 0; i < kHolderCount; ++i) {
      SimulatedHost& host = simulator.get_host(get_host_name(i));
      holders.push_back(
          {scenario.cluster.connect_client(host.get_name()), std::make_unique<TaskScope>(host)});
      Client& client = *holders.back().client;
      file = get_value(simulator.run_task(host, client.create_file(kRootInodeId, "locked",
                                                                   CreateMode::kOpenExisting)))
                 .handle;
      holders.back().tasks->spawn(run_holder(client));
    }
  }

  // Returns the file's new version.
  Task<Result<uint64_t>> change_file(Client& client) {
    const auto get_version = [](const auto& result) { return result.version; };
    const uint64_t choice = client.get_runtime().get_random_below(4);
    if (choice < 2) {
      co_return (co_await client.write_file(file, 0, Buffer::copy_from("data"))).map(get_version);
    }
    Task<Result<FileAttributes>> change =
        choice == 2 ? client.set_attributes(file, {.size = 1})
                    : client.allocate_range(file, 0, 1, {.clears_range = true});
    co_return (co_await change).map(get_version);
  }

  Task<void> run_critical_section(Client& client) {
    Runtime& runtime = client.get_runtime();
    const uint64_t section_id = ++last_section_id;
    const TimePoint grant_time = simulator.get_time();
    for (int i = 0; i < 10; ++i) {
      const bool has_successor = last_granted_request_time > grant_time;
      const Result<uint64_t> version = co_await change_file(client);
      if (version) section_ids_by_version[*version] = section_id;
      EXPECT_FALSE(version && has_successor) << "a change succeeded after a later grant";
      lost_lock_count += has_error(version, ErrorCode::kLockLost);
      co_await runtime.sleep_for(runtime.add_jitter(40ms));
      // A repeated lock request must not hide an expiry.
      if (runtime.get_random_below(3) == 0) {
        std::ignore = co_await set_lock(client, LockType::kExclusive);
      }
    }
  }

  Task<Result<void>> set_lock(Client& client, LockType type) const {
    return client.get_lock_manager().set_lock(file.inode_id, {.type = type});
  }

  Task<void> run_holder(Client& client) {
    while (true) {
      const TimePoint request_time = simulator.get_time();
      if (co_await set_lock(client, LockType::kExclusive)) {
        last_granted_request_time = std::max(last_granted_request_time, request_time);
        last_granted_host = &dynamic_cast<SimulatedHost&>(client.get_runtime());
        co_await run_critical_section(client);
      }
      std::ignore = co_await set_lock(client, LockType::kUnlocked);
      co_await client.get_runtime().sleep_for(client.get_runtime().add_jitter(100ms));
    }
  }

  // Pauses or cuts off the present holder during `run_simulation()`.
  void interrupt_holder(const std::function<void()>& run_simulation) {
    scenario.faults.run_for_random_time(1s);
    const uint64_t section_id = last_section_id;
    ASSERT_TRUE(simulator.run_until([&] { return last_section_id > section_id; }, 60s));
    scenario.faults.run_for_random_time(100ms);
    SimulatedHost& host = *last_granted_host;
    if (scenario.faults.draw_below(2) == 0) {
      host.set_paused(true);
    } else {
      simulator.isolate_host(host.get_name());
    }
    run_simulation();
    host.set_paused(false);
    simulator.unblock_all_links();
  }

  Scenario scenario{GetParam(), get_cluster_options()};
  Simulator& simulator = scenario.simulator;
  FileHandle file;
  uint64_t last_section_id = 0;
  uint64_t lost_lock_count = 0;
  TimePoint last_granted_request_time;
  SimulatedHost* last_granted_host = nullptr;
  std::map<uint64_t, uint64_t> section_ids_by_version;
  std::vector<Holder> holders;
};

INSTANTIATE_TEST_SUITE_P(Seed, FileLockSimulationTest, testing::ValuesIn(get_test_seeds(3)),
                         testing::PrintToStringParamName());

TEST_P(FileLockSimulationTest, ChangesUnderAnExclusiveLockNeverInterleave) {
  for (int round = 0; round < 3; ++round) {
    interrupt_holder([&] { simulator.run_for(3 * kLockTimeout); });
    interrupt_holder([&] { scenario.run_transient_faults(1); });
  }
  EXPECT_GT(lost_lock_count, 0);
  EXPECT_FALSE(section_ids_by_version.empty());
  uint64_t previous_id = 0;
  for (const auto& [version, section_id] : section_ids_by_version) {
    EXPECT_LE(std::exchange(previous_id, section_id), section_id) << "version " << version;
  }
}

}  // namespace
}  // namespace quorumfs
