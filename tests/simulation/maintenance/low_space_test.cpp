#include "simulation/maintenance/maintenance_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr size_t kBlockBytes = 128 << 10;
// Placement learns the nodes' usage from heartbeats, so a node must take several of them to fill.
constexpr Duration kWriteInterval = 50ms;

// All delays have their default values.
class LowSpaceTest : public MaintenanceFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  LowSpaceTest() : MaintenanceFixture(GetParam()) {
    options_.node.storage.capacity_bytes = 4 << 20;
  }

  // Appends to the new files `names` in turn until kNoSpace. Returns the bytes written.
  uint64_t fill_cluster(const std::vector<std::string>& names) {
    for (const std::string& name : names) create_file(name);
    for (size_t block_count = 0;; ++block_count) {
      ExpectedFile& file = files_.at(names[block_count % names.size()]);
      const std::string data = make_random_bytes(kBlockBytes);
      const auto result =
          run_as_writer(writer_->write_file(file.handle, kAppendOffset, Buffer::copy_from(data)));
      if (!result) {
        EXPECT_TRUE(is_error(result, ErrorCode::kNoSpace));
        return block_count * kBlockBytes;
      }
      file.contents += data;
      simulator_.run_for(kWriteInterval);
    }
  }

  uint64_t get_writable_bytes() {
    return get_value(run_as_administrator(administrator_->get_usage())).available_bytes;
  }
};

TEST_P(LowSpaceTest, DeleteOfRecentDataFreesSpaceWithinThirtySeconds) {
  start_cluster(14, /*separate_roles=*/false);
  const uint64_t initial_bytes = get_writable_bytes();
  for (uint64_t bytes = 0; bytes < initial_bytes * 9 / 10; bytes += kBlockBytes) {
    append_to_file("file", kBlockBytes);
    simulator_.run_for(kWriteInterval);
  }
  remove_file("file");
  simulator_.run_for(30s);
  EXPECT_GE(get_writable_bytes(), initial_bytes * 99 / 100);
}

TEST_P(LowSpaceTest, DeleteOfHalfOfEverySegmentFreesSpaceWithinThirtySeconds) {
  start_cluster(18, /*separate_roles=*/false);
  const uint64_t removed_bytes = fill_cluster({"kept", "removed"}) / 2;
  remove_file("removed");
  simulator_.run_for(30s);
  EXPECT_GE(get_writable_bytes(), removed_bytes * 8 / 10);
  EXPECT_TRUE(are_files_intact());
}

TEST_P(LowSpaceTest, IdleFullClusterStartsNoExtraEpoch) {
  start_cluster(14, /*separate_roles=*/false);
  fill_cluster({"file"});
  simulator_.run_for(1min);
  const Epoch epoch = get_view().get_map()->epoch();
  simulator_.run_for(2min);
  EXPECT_EQ(get_view().get_map()->epoch(), epoch);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LowSpaceTest, testing::ValuesIn(get_test_seeds(2)));

}  // namespace
}  // namespace quorumfs
