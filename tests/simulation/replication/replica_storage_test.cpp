#include "replication/replica_storage.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

// RocksDB may stall a write for seconds, so the event loop must not make one.
TEST(ReplicaStorageTest, ErasureRunsOnAWorkerThreadAndKeepsOtherRecords) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  ReplicaStorage storage(host, host.get_disk(), [] { FAIL(); });
  ASSERT_TRUE(is_ok(storage.open({.journal_bytes = 256 << 10, .restart_reserve_bytes = 0})));
  const auto get_key = [](uint64_t data_id) { return get_data_prefix(data_id) + "key"; };
  const auto has_record = [&](uint64_t data_id) {
    return get_value(storage.get_store().get(get_key(data_id))).has_value();
  };
  for (const uint64_t data_id : {6, 7, 8}) {
    const std::string key = get_key(data_id);
    get_value(storage.get_store().write(std::array{KeyValueUpdate{.key = key, .value = "value"}}));
  }

  host.get_disk().set_injected_delay(1s);
  storage.erase_data(7);
  simulator.run_for(500ms);
  EXPECT_TRUE(has_record(7));
  simulator.run_for(1s);
  EXPECT_FALSE(has_record(7));
  EXPECT_TRUE(has_record(6) && has_record(8));
}

// The cancellation of a real disk call blocks the event loop until that call returns.
TEST(ReplicaStorageTest, CancelledSnapshotInstallationLeavesItsWriteOnTheHungDisk) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  ReplicaStorage storage(host, host.get_disk(), [] { FAIL(); });
  ASSERT_TRUE(is_ok(storage.open({.journal_bytes = 256 << 10, .restart_reserve_bytes = 0})));
  proto::KeyValueRecordList page;
  page.add_records()->set_key("key");

  host.get_disk().set_hung(true);
  for (const uint64_t data_id : {6, 7}) {
    Task<Result<void>> write = storage.write_encoded_records(data_id, page.SerializeAsString());
    EXPECT_FALSE(
        simulator.run_task(host, run_with_deadline(std::move(write), simulator.get_time() + 1s)));
  }
  storage.erase_data(7);
  host.get_disk().set_hung(false);
  simulator.run_for(1s);
  EXPECT_TRUE(get_value(storage.get_store().get(get_data_prefix(6) + "key")));
  EXPECT_FALSE(get_value(storage.get_store().get(get_data_prefix(7) + "key")));
}

}  // namespace
}  // namespace quorumfs
