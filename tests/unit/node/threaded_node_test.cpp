// Whole nodes on real sockets, disks and threads, so that ThreadSanitizer covers a node's threads.
#include <deque>
#include <filesystem>
#include <set>

#include "common/log.h"
#include "controller/bootstrap.h"
#include "io/network/threaded_network.h"
#include "metadata/state/partition.h"
#include "node/node.h"
#include "rpc/secure_network.h"
#include "support/metadata_requests.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr Duration kTimeout = 5min;
constexpr uint32_t kWriteLength = 100;
constexpr int kBurstLength = 300;

class ThreadedNodeTest : public testing::Test {
 protected:
  void SetUp() override {
    set_log_level(LogLevel::kError);
    // No other process uses these loopback addresses, and the listener reserves the port.
    const std::string reserved_address = reserved_port_->get_address();
    std::vector<std::string> addresses;
    while (addresses.size() < kShardCount) {
      addresses.push_back(fmt::format("127.77.0.{}{}", addresses.size() + 1,
                                      reserved_address.substr(reserved_address.find(':'))));
    }
    for (const std::string& address : addresses) start_node(address, addresses);
    get_value(loop_.run_task(bootstrap_cluster(rpc_client_, addresses, 1, get_deadline())));
    get_value(loop_.run_task(
        subscriber_.emplace(rpc_client_, view_, addresses).wait_for_map(get_deadline())));
  }

  void TearDown() override {
    nodes_.clear();
    disks_.clear();
    std::filesystem::remove_all(directory_);
  }

  void start_node(const std::string& address, const std::vector<std::string>& seed_addresses) {
    NodeOptions options{.listen_address = address,
                        .has_metadata_role = nodes_.size() < kVoterCount};
    options.storage.journal_bytes = options.replication.journal_bytes = 4 << 20;
    options.replication.restart_reserve_bytes = 0;
    options.replication.write_buffer_bytes = 64 << 10;
    options.replication.max_apply_thread_count = 2;
    // All nodes share one loop, which a sanitizer slows down.
    options.replication.election_timeout = 2s;
    const std::string path = directory_ / std::to_string(nodes_.size());
    Disk* disk = disks_.emplace_back(get_value(loop_.open_disk(path))).get();
    nodes_.push_back(get_value(
        loop_.run_task(Node::start({loop_, *network_, {{disk, path}}, seed_addresses}, options))));
  }

  Deadline get_deadline() const { return loop_.get_time() + kTimeout; }

  Task<Result<proto::MutationResponse>> send_mutation(proto::MutationRequest request) {
    return group_client_.call(
        0, kMutate, add_session(std::move(request), 1, ++last_sequence_, first_burst_sequence_),
        get_deadline());
  }

  // A follower answers the read, after it has applied the append.
  Task<void> append_and_read(proto::InodeAttributes file) {
    const proto::MutationResponse response = get_value(
        co_await send_mutation(make_append(file, make_extent(kWriteLength, last_sequence_ * 64))));
    EXPECT_TRUE(offsets_.insert(response.offset()).second);
    if (response.offset() % (50 * kWriteLength) != 0) co_return;
    const proto::LookupResponse lookup = get_value(
        co_await group_client_.call(0, kLookup, make_lookup(kRootInodeId, "log"), get_deadline(),
                                    {.is_read_only = true, .prefers_any_replica = true}));
    EXPECT_GE(lookup.entry().attributes().size(), response.size());
  }

  Task<uint64_t> read_extent_bytes(Replica& replica) {
    const Deadline deadline = get_deadline();
    while (!co_await replica.wait_for_read_barrier(deadline))
      QFS_CHECK(loop_.get_time() < deadline);
    const auto& partition = dynamic_cast<Partition&>(replica.get_state_machine());
    co_return partition.get_tables().header.statistics().extent_bytes();
  }

  const std::filesystem::path directory_ = fmt::format("threaded-node-test-{}", getpid());
  EventLoop loop_;
  std::unique_ptr<Listener> reserved_port_ =
      get_value(loop_.get_network().listen("127.77.0.100:0", [](auto) {}));
  const ClusterKey key_ = generate_node_key();
  std::unique_ptr<Network> network_ = create_threaded_network(
      loop_, /*thread_count=*/2,
      [this](EventLoop& loop) {
        return create_secure_network(loop, loop.get_network(), key_, /*encrypt=*/true);
      },
      ThreadedStreams::kBulk,
      /*is_busy=*/[this] { return loop_.get_time().time_since_epoch() % 40ms < 30ms; });
  std::vector<std::unique_ptr<Disk>> disks_;
  std::vector<std::unique_ptr<Node>> nodes_;
  ClusterView view_;
  RpcClient rpc_client_{loop_, *network_};
  std::optional<MapSubscriber> subscriber_;
  GroupClient group_client_{rpc_client_, view_};
  uint64_t last_sequence_ = 0;
  uint64_t first_burst_sequence_ = 1;
  std::set<uint64_t> offsets_;
};

TEST_F(ThreadedNodeTest, ReplicasAgreeAfterFollowersHaveAppliedOnThreads) {
  const proto::InodeAttributes file =
      get_value(loop_.run_task(send_mutation(make_create(kRootInodeId, "log")))).attributes();
  const Deadline deadline = get_deadline();
  while (loop_.get_metrics().get_values()["raft_threaded_entries_total"] < 30 * kBurstLength) {
    ASSERT_LT(loop_.get_time(), deadline);
    first_burst_sequence_ = last_sequence_ + 1;
    TaskScope writes(loop_);
    for (int i = 0; i < kBurstLength; ++i) writes.spawn(append_and_read(file));
    loop_.run_task(writes.join());
  }
  EXPECT_EQ(*offsets_.rbegin(), (offsets_.size() - 1) * kWriteLength);
  for (int i = 0; i < kVoterCount; ++i) {
    const std::shared_ptr<Replica> replica = nodes_[i]->find_group_host()->find_replica(0);
    EXPECT_EQ(loop_.run_task(replica->get_runtime().run_task(read_extent_bytes(*replica))),
              offsets_.size() * kWriteLength);
  }
}

}  // namespace
}  // namespace quorumfs
