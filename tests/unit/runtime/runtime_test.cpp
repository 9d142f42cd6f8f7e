#include <absl/cleanup/cleanup.h>

#include <filesystem>

#include "io/runtime/event_loop.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

Task<int> return_after(Runtime& runtime, Duration delay, int value) {
  co_await runtime.sleep_for(delay);
  co_return value;
}

Task<void> hold_permit(Semaphore& semaphore, uint64_t units, std::vector<uint64_t>& order) {
  const auto permit = co_await semaphore.acquire(units);
  order.push_back(units);
  co_await Runtime::get_current().sleep_for(1s);
}

class RuntimeTest : public testing::Test {
 protected:
  Simulator simulator{1};
  SimulatedHost& host = simulator.get_host("host");
};

TEST_F(RuntimeTest, RunAllIsConcurrentAndKeepsOrder) {
  std::vector<Task<int>> tasks;
  tasks.push_back(return_after(host, 2s, 1));
  tasks.push_back(return_after(host, 1s, 2));
  const TimePoint start_time = simulator.get_time();
  EXPECT_EQ(simulator.run_task(host, run_all(std::move(tasks))), (std::vector{1, 2}));
  EXPECT_EQ(simulator.get_time() - start_time, 2s);
}

TEST_F(RuntimeTest, RunWithDeadlineCancelsLateTask) {
  EXPECT_EQ(
      simulator.run_task(host, run_with_deadline(return_after(host, 2s, 1), host.get_time() + 1s)),
      std::nullopt);
}

TEST_F(RuntimeTest, SemaphoreServesInOrderAndCancellationReturnsUnits) {
  Semaphore semaphore(3);
  std::vector<uint64_t> order;
  TaskScope scope(host);
  for (const uint64_t units : {2, 3, 1}) scope.spawn(hold_permit(semaphore, units, order));
  simulator.run_for(1500ms);
  EXPECT_EQ(order, (std::vector<uint64_t>{2, 3}));
  scope.cancel_all();
  EXPECT_EQ(semaphore.get_available_units(), 3);
}

TEST_F(RuntimeTest, PowerLossKeepsSyncedBytesAndSometimesDropsOthers) {
  SimulatedDisk& disk = host.get_disk();
  std::set<std::string> outcomes;
  for (int i = 0; i < 50; ++i) {
    get_value(disk.replace_file("file", "synced"));
    get_value(get_value(disk.open_file("file", {}))->write(6, " unsynced"));
    disk.lose_power();
    outcomes.insert(get_value(disk.read_whole_file("file")));
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"synced", "synced unsynced"}));
}

TEST(LocalDiskTest, FilesAndStoreSurviveReopeningAndDirectoryIsLocked) {
  const std::string directory = fmt::format("local-disk-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  EventLoop loop;
  Buffer block = Buffer::allocate_aligned(kDirectIoAlignment);
  std::fill_n(block.get_mutable_data(), block.size(), 'x');
  {
    const auto disk = get_value(loop.open_disk(directory));
    EXPECT_TRUE(is_error(loop.open_disk(directory), ErrorCode::kBusy));
    const auto file = get_value(disk->open_file("file", {.create = true, .is_direct = true}));
    ASSERT_TRUE(is_ok(loop.run_task(file->write_durably(0, block))));
    const auto store = get_value(disk->open_key_value_store("store"));
    get_value(store->write(std::vector<KeyValueUpdate>{{.key = "key", .value = "value"}}));
    ASSERT_TRUE(is_ok(loop.run_task(disk->run([&] { return store->flush(); }))));
  }
  const auto disk = get_value(loop.open_disk(directory));
  EXPECT_EQ(get_value(disk->read_whole_file("file")), block.get_view());
  EXPECT_EQ(get_value(get_value(disk->open_key_value_store("store"))->get("key")), "value");
}

}  // namespace
}  // namespace quorumfs
