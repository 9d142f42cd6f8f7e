// A client reads its open files while they are deleted, replaced or recreated, and nodes fail.
#include <gtest/gtest.h>

#include "client/transient_error.h"
#include "protocol/claim_timing.h"
#include "simulation/cluster/scenario.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class OpenFileSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kFileCount = 12;

  static std::string make_contents(size_t index) {
    return std::string(3000, static_cast<char>('a' + index));
  }

  Task<void> create_files() {
    for (size_t index = 0; index < kFileCount; ++index) {
      const auto file = co_await client->create_file(kRootInodeId, fmt::format("open-{}", index),
                                                     CreateMode::kExclusive);
      claims.push_back(client->claim_file(get_value(file).handle));
      get_value(co_await write_file(index));
    }
  }

  Task<Result<WriteResult>> write_file(size_t index) {
    return client->write_file(*claims[index], 0, Buffer::copy_from(make_contents(index)));
  }

  Task<Result<void>> end_generation(size_t index) {
    const std::string name = fmt::format("open-{}", index);
    if (index % 3 == 0) co_return co_await client->remove_file(kRootInodeId, name);
    const std::string new_name = index % 3 == 1 ? name : "new";
    QFS_CO_RETURN_IF_ERROR(
        co_await client->create_file(kRootInodeId, new_name, CreateMode::kRecreate));
    co_return co_await client->rename_entry(kRootInodeId, new_name, kRootInodeId, name);
  }

  Task<void> end_generations() {
    for (size_t index = 0; index < kFileCount; ++index) {
      // The second write makes garbage, so that the segment is compacted after the deletion.
      for (int i = 0; i < 2; ++i) std::ignore = co_await write_file(index);
      while (true) {
        const Result<void> result = co_await end_generation(index);
        co_await host.sleep_for(host.add_jitter(1s));
        if (result || !is_transient_error(result.error())) break;
      }
      co_await read_files();
    }
  }

  // Returns the number of successful reads.
  Task<size_t> read_files() {
    size_t read_count = 0;
    for (size_t index = 0; index < kFileCount; ++index) {
      const Result<Buffer> data = co_await client->read_file(*claims[index], 0, 1 << 20);
      EXPECT_TRUE(data ? data->get_view() == make_contents(index)
                       : is_transient_error(data.error()))
          << "file " << index;
      read_count += data.has_value();
    }
    co_return read_count;
  }

  Scenario scenario{GetParam()};
  SimulatedHost& host = scenario.simulator.get_host("reader");
  std::unique_ptr<Client> client =
      scenario.cluster.connect_client("reader", {.data_path = {.read_cache_bytes = 0}});
  std::vector<FileClaim> claims;
  TaskScope tasks{host};
};

INSTANTIATE_TEST_SUITE_P(Seed, OpenFileSimulationTest, testing::ValuesIn(get_test_seeds(3)),
                         testing::PrintToStringParamName());

TEST_P(OpenFileSimulationTest, ClaimedFilesKeepTheirContentsUntilTheyAreClosed) {
  Simulator& simulator = scenario.simulator;
  simulator.run_task(host, create_files());
  simulator.run_for(3 * kClaimInterval);
  tasks.spawn(end_generations());
  scenario.run_transient_faults(3);
  ASSERT_TRUE(simulator.run_until([&] { return tasks.get_task_count() == 0; }, 60s));
  simulator.run_for(2 * kUnclaimedFileRetention);
  EXPECT_EQ(simulator.run_task(host, read_files()), kFileCount);
  claims.clear();
  scenario.verify_final_state();
}

}  // namespace
}  // namespace quorumfs
