#include "simulation/maintenance/maintenance_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr size_t kBlockBytes = 128 << 10;

class FullClusterTest : public MaintenanceFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  FullClusterTest() : MaintenanceFixture(GetParam()) {}

  Result<void> append_block(const std::string& name) {
    ExpectedFile& file = files_.at(name);
    const std::string data = make_random_bytes(kBlockBytes);
    QFS_RETURN_IF_ERROR(
        run_as_writer(writer_->write_file(file.handle, kAppendOffset, Buffer::copy_from(data))));
    file.contents += data;
    return {};
  }
};

TEST_P(FullClusterTest, CompactionFromTheReserveLetsWritesResumeWithoutAnOperator) {
  shorten_reclamation_delays();
  options_.partition_count = 4;
  options_.node.storage.capacity_bytes = 6 << 20;
  start_cluster(14 + static_cast<int>(GetParam() % 2) * 4, /*separate_roles=*/false);
  const std::vector<std::string> names = {"a", "b", "c", "d"};
  for (const std::string& name : names) create_file(name);
  Result<void> result;
  for (size_t i = 0; result; ++i) result = append_block(names[i % names.size()]);
  ASSERT_TRUE(is_error(result, ErrorCode::kNoSpace));

  // Every segment stays three quarters full.
  const size_t freed_bytes = files_.at("a").contents.size();
  remove_file("a");
  create_file("new");
  const auto has_refilled = [&] {
    while (append_block("new")) {
    }
    return files_.at("new").contents.size() >= freed_bytes * 3 / 4;
  };
  EXPECT_TRUE(wait_until(has_refilled, 2min))
      << files_.at("new").contents.size() << " of " << freed_bytes;
  EXPECT_TRUE(are_files_intact());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullClusterTest, testing::ValuesIn(get_test_seeds(2)));

}  // namespace
}  // namespace quorumfs
