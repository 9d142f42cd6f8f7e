// The relays forward the changes of a file with many watchers, and no change depends on them.
#include "simulation/cluster/relay_fixture.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;

constexpr Duration kForwardingTimeout = 50ms;

class ChangeForwardingTest : public RelayFixture {
 protected:
  static constexpr size_t kReaderCount = 200;

  void SetUp() override {
    while (readers.size() < kReaderCount) add_reader({file});
    // Opens the segment and the leader's connections.
    get_value(run_as_writer(write_byte(*writer, 0)));
    wait_for_leases();
    for (const Reader& reader : readers) get_holder(reader).changes.clear();
  }

  static LeaseHolder& get_holder(const Reader& reader) { return *reader.holders.front(); }

  static std::vector<Range> list_changed_ranges(const Reader& reader) {
    std::vector<Range> ranges;
    for (const proto::WatchNotification& change : get_holder(reader).changes)
      ranges.push_back({change.begin_offset(), change.end_offset()});
    return ranges;
  }

  void set_update_delays(Duration delay) {
    for (const Reader& reader : readers) get_holder(reader).update_delay = delay;
  }

  // The writer's own holder gets no notification, so the version is not recorded.
  Task<Result<void>> write_as_watcher(Client& client, uint64_t offset) {
    QFS_CO_RETURN_IF_ERROR(co_await client.write_file(file, offset, Buffer::copy_from("x")));
    co_return {};
  }

  // Returns once the change has been applied.
  void start_change(Client& client, Task<Result<void>> change) {
    const auto count_mutations = [&] { return cluster.sum_metric("raft_proposals_total"); };
    const double mutation_count = count_mutations();
    changes.emplace_back(client.get_runtime()).spawn(expect_success(std::move(change)));
    ASSERT_TRUE(simulator.run_until([&] { return count_mutations() > mutation_count; }, 1s));
    simulator.run_for(2ms);
  }

  void wait_for_changes() {
    const auto is_finished = [](const TaskScope& scope) { return scope.get_task_count() == 0; };
    ASSERT_TRUE(simulator.run_until([&] { return std::ranges::all_of(changes, is_finished); }, 2s));
  }

  double count_timeouts() { return cluster.sum_metric("metadata_watch_timeouts_total"); }

  std::deque<TaskScope> changes;
};

TEST_F(ChangeForwardingTest, LeaderExchangesMessagesOnlyWithTheRelays) {
  const double update_count = count_requests("update_session");
  const double forwarded_count = cluster.sum_metric("relay_forwarded_changes_total");
  measure_change();
  EXPECT_EQ(count_requests("update_session"), update_count);
  EXPECT_EQ(cluster.sum_metric("relay_forwarded_changes_total") - forwarded_count, kReaderCount);
  for (const Reader& reader : readers) ASSERT_EQ(get_holder(reader).changes.size(), 1);
}

TEST_F(ChangeForwardingTest, WriterWaitsForAWatcherThatIsSlowerThanItsRelay) {
  get_holder(readers.front()).update_delay = 200ms;
  EXPECT_GE(measure_change(), 200ms);
  EXPECT_EQ(get_holder(readers.front()).changes.size(), 1);
  EXPECT_EQ(count_timeouts(), 0);
}

TEST_F(ChangeForwardingTest, SilentWatcherDelaysOneChange) {
  readers.front().host.set_paused(true);
  EXPECT_LT(measure_change(), kForwardingTimeout + kWatchTimeout + 10ms);
  EXPECT_LT(measure_change(), kForwardingTimeout);
  EXPECT_EQ(count_timeouts(), 1);
}

TEST_F(ChangeForwardingTest, WatchersRepeatTheAcknowledgementsThatARelayHasLost) {
  simulator.block_link(cluster.get_host(find_busiest_relay()).get_name(),
                       cluster.get_host(find_leader()).get_name());
  EXPECT_LT(measure_change(), kForwardingTimeout + 10ms);
  EXPECT_EQ(count_timeouts(), 0);
  for (const Reader& reader : readers) ASSERT_EQ(get_holder(reader).changes.size(), 1);
}

TEST_F(ChangeForwardingTest, SilentRelaysDelayOneChange) {
  for (int index = kVoterCount; index < cluster.get_node_count(); ++index)
    cluster.get_host(index).set_paused(true);
  EXPECT_LT(measure_change(), kForwardingTimeout + 10ms);
  EXPECT_LT(measure_change(), 10ms);
  EXPECT_EQ(count_timeouts(), 0);
  for (const Reader& reader : readers) ASSERT_EQ(get_holder(reader).changes.size(), 2);
}

TEST_F(ChangeForwardingTest, WritesDuringAForwardedChangeShareOneNotification) {
  set_update_delays(35ms);
  for (const uint64_t offset : {10, 40, 20, 30}) start_change(*writer, write_byte(*writer, offset));
  wait_for_changes();
  for (const Reader& reader : readers)
    ASSERT_THAT(list_changed_ranges(reader), ElementsAre(Range{10, 11}, Range{20, 41}));
}

TEST_F(ChangeForwardingTest, TruncationIsNotMergedAndKeepsItsOrder) {
  set_update_delays(35ms);
  start_change(*writer, write_byte(*writer, 10));
  start_change(*writer, write_byte(*writer, 20));
  start_change(*writer, change_file());
  start_change(*writer, write_byte(*writer, 30));
  wait_for_changes();
  for (const Reader& reader : readers) {
    ASSERT_THAT(list_changed_ranges(reader),
                ElementsAre(Range{10, 11}, Range{20, 21}, Range{1, UINT64_MAX}, Range{30, 31}));
  }
}

TEST_F(ChangeForwardingTest, WatcherGetsNoneOfItsOwnWrites) {
  const Reader& reader = readers.front();
  get_value(simulator.run_task(reader.host, write_as_watcher(*reader.client, 0)));
  simulator.run_for(100ms);
  set_update_delays(35ms);
  start_change(*writer, write_byte(*writer, 10));
  start_change(*writer, write_byte(*writer, 20));
  start_change(*reader.client, write_as_watcher(*reader.client, 30));
  wait_for_changes();
  EXPECT_THAT(list_changed_ranges(reader), ElementsAre(Range{10, 11}, Range{20, 21}));
  EXPECT_EQ(list_changed_ranges(readers.back()).back(), (Range{30, 31}));
}

TEST_F(ChangeForwardingTest, WatchersThatWriteInTurnCostTheLeaderNoMessagePerWatcher) {
  const std::array writers{readers.front().client.get(), readers.back().client.get()};
  for (Client* client : writers) start_change(*client, write_as_watcher(*client, 0));
  wait_for_changes();
  simulator.run_for(100ms);
  set_update_delays(35ms);
  const double update_count = count_requests("update_session");
  for (size_t index = 0; index < 3; ++index)
    start_change(*writers[index % 2], write_as_watcher(*writers[index % 2], index));
  wait_for_changes();
  const double request_count = count_requests("update_session") - update_count;
  check_known_issue(2 * request_count < kReaderCount, "the leader notifies each watcher itself",
                    fmt::format("request_count={}", request_count));
}

TEST_F(ChangeForwardingTest, ForwardedChangeDoesNotOvertakeAnEarlierOne) {
  const Reader& reader = readers.front();
  cluster.get_host(find_leader()).set_link_delay(reader.host, 200ms);
  set_update_delays(35ms);
  start_change(*writer, write_byte(*writer, 10));
  // The leader sends this one itself.
  start_change(*writer, change_file());
  simulator.run_for(60ms);
  start_change(*writer, write_byte(*writer, 20));
  wait_for_changes();
  EXPECT_THAT(list_changed_ranges(reader),
              ElementsAre(Range{10, 11}, Range{1, UINT64_MAX}, Range{20, 21}));
}

TEST_F(ChangeForwardingTest, ClientIgnoresAForwardedChangeOfAnEarlierTerm) {
  const int relay_index = find_busiest_relay();
  for (const Reader& reader : readers)
    cluster.get_host(relay_index).set_link_delay(reader.host, 1s);
  measure_change();
  // The clients forget a change once a leader has answered their next update.
  cluster.crash_node(find_leader());
  simulator.run_for(2s);
  for (const Reader& reader : readers) ASSERT_EQ(get_holder(reader).changes.size(), 1);
}

}  // namespace
}  // namespace quorumfs
