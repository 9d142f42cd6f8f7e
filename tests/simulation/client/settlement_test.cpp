// A client with waits_for_settlement, as -o hard uses it. Durations are in virtual time.
#include "client_fixture.h"
#include "fuse/pages/page_writer.h"
#include "fuse/writes/write_buffer.h"

namespace quorumfs {
namespace {

class SettlementTest : public ClientFixture {
 protected:
  explicit SettlementTest(SimulatedCluster::Options options = get_default_options())
      : ClientFixture(std::move(options)) {
    get_value(append_text(*hard, "a"));
  }

  Task<Result<WriteResult>> start_append(std::string_view text) {
    return hard->write_file(file, kAppendOffset, Buffer::copy_from(text));
  }

  // Expects `task` to wait for `outage_duration`, then unblocks all links and returns its result.
  template <typename T>
  T run_through_outage(Task<T> task, Duration outage_duration = 30s) {
    std::optional<T> result;
    TaskScope scope(hard->get_runtime());
    scope.spawn(detail::store_result(std::move(task), result));
    simulator.run_for(outage_duration);
    EXPECT_FALSE(result);
    simulator.unblock_all_links();
    QFS_CHECK(simulator.run_until([&] { return result.has_value(); }, 1min));
    return std::move(*result);
  }

  std::unique_ptr<Client> hard = cluster.connect_client("hard", {.waits_for_settlement = true});
  const MountOptions mount_options{.is_writeback = true, .is_hard = true};
};

TEST_F(SettlementTest, AppendWhoseResponseIsLostReturnsItsOffset) {
  block_responses_from_metadata("hard");
  EXPECT_EQ(get_value(run_through_outage(start_append("b"))).offset, 1);
  EXPECT_EQ(read_text(*second), "ab");
}

TEST_F(SettlementTest, CreationWhoseResponseIsLostSucceeds) {
  block_responses_from_metadata("hard");
  const FileAttributes created =
      get_value(run_through_outage(hard->create_file(kRootInodeId, "new", CreateMode::kExclusive)));
  EXPECT_EQ(get_value(run(*second, second->look_up_entry(kRootInodeId, "new"))).handle,
            created.handle);
}

TEST_F(SettlementTest, AppendWhoseRequestIsLostIsRefused) {
  block_requests_to_metadata("hard");
  EXPECT_TRUE(is_error(run_through_outage(start_append("b")), ErrorCode::kUnavailable));
  EXPECT_EQ(read_text(*second), "a");
}

TEST_F(SettlementTest, BufferedAppendsApplyOnceThroughLongOutages) {
  Semaphore memory(1 << 20);
  WriteBuffer buffer(*hard, mount_options, memory, file, [](const Result<WriteResult>&) {});
  for (const bool are_requests_lost : {true, false}) {
    are_requests_lost ? block_requests_to_metadata("hard") : block_responses_from_metadata("hard");
    get_value(
        run(*hard, buffer.add_write(kAppendOffset, Buffer::copy_from("b"), SetIdBits::kKeep)));
    EXPECT_TRUE(is_ok(run_through_outage(buffer.flush_writes())));
  }
  EXPECT_EQ(read_text(*second), "abb");
}

TEST_F(SettlementTest, PageWriteSurvivesALongOutage) {
  PageWriter writer(*hard, mount_options);
  SharedPages pages;
  pages.record_contents(0, 1, "a");
  block_requests_to_metadata("hard");
  EXPECT_TRUE(
      is_ok(run_through_outage(writer.write_pages({file, pages}, 0, Buffer::copy_from("b")))));
  EXPECT_EQ(read_text(*second), "b");
}

class ExpiredSettlementTest : public SettlementTest {
 protected:
  ExpiredSettlementTest() : SettlementTest(get_short_retention_options()) {}

  static SimulatedCluster::Options get_short_retention_options() {
    SimulatedCluster::Options options = get_default_options();
    options.node.controller.epoch_interval = 5s;
    options.node.metadata.session_retention = 5s;
    return options;
  }
};

TEST_F(ExpiredSettlementTest, AppendWhoseResultWasDroppedStaysUnknown) {
  block_responses_from_metadata("hard");
  EXPECT_TRUE(is_error(run_through_outage(start_append("b"), 90s), ErrorCode::kOutcomeUnknown));
  EXPECT_EQ(read_text(*second), "ab");
}

}  // namespace
}  // namespace quorumfs
