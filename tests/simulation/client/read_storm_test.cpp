// Many clients read one file from nodes with limited links, beside a writer on the same nodes.
// Durations are in virtual time.
#include <list>

#include "client_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

enum class Fault { kNone, kPausedNode, kCrashedNodes, kSlowNode, kPausedClients, kFivePausedNodes };

struct Storm {
  const char* name;
  int client_count;
  uint64_t file_size;
  uint64_t read_length;
  Fault fault = Fault::kNone;
  // The clients have read another file, and so have saved the largest budget for parity.
  bool has_history = false;
};

void PrintTo(const Storm& storm, std::ostream* output) { *output << storm.name; }

constexpr uint64_t kMebibyte = 1 << 20;
constexpr double kLinkBytesPerSecond = 25e6;
// Shorter than the waits in the nodes' queues, as the default is with 3,000 clients.
constexpr Duration kOperationTimeout = 1500ms;

class StormRun {
 public:
  StormRun(const Storm& storm, uint64_t seed) : storm_(storm), simulator_(seed) {
    contents_.resize(storm.file_size);
    std::ranges::generate(contents_, std::ref(simulator_.get_random_engine()));
    file_ = create_file("texture");
    log_ = create_file("log");
    get_value(simulator_.run_task(get_host(*writer_),
                                  writer_->write_file(file_, 0, Buffer::copy_from(contents_))));
    ClientOptions options{.operation_timeout = kOperationTimeout};
    options.data_path.read_cache_bytes = 20 * kMebibyte;
    for (int i = 0; i < storm.client_count; ++i)
      readers_.push_back(cluster_.connect_client(fmt::format("reader.{}", i), options));
    if (storm.has_history) read_other_file();
    initial_bytes_ = cluster_.sum_metric("storage_read_bytes_total");
    simulator_.run_for(1s);
    for (int i = 0; i < kShardCount; ++i)
      get_storage_host(i).get_outbound_link().set_limits({.bytes_per_second = kLinkBytesPerSecond});
  }

  // Returns when every reader has ended.
  void run() {
    const TimePoint start_time = simulator_.get_time();
    std::list<TaskScope> scopes;
    for (const auto& reader : readers_)
      scopes.emplace_back(get_host(*reader)).spawn(read_sequentially(*reader));
    TaskScope writes(get_host(*writer_));
    writes.spawn(append_records());
    simulator_.run_for(simulator_.get_host("writer").add_jitter(get_link_duration() / 4));
    inject_fault();
    ASSERT_TRUE(simulator_.run_until(
        [&] { return success_count + failure_count == storm_.client_count; }, 10min));
    duration = simulator_.get_time() - start_time;
  }

  // What the links of ten nodes need.
  Duration get_link_duration() const {
    return from_seconds(get_needed_bytes() / kDataShardCount / kLinkBytesPerSecond);
  }
  double get_byte_ratio() {
    return (cluster_.sum_metric("storage_read_bytes_total") - initial_bytes_) / get_needed_bytes();
  }

  int success_count = 0;
  int failure_count = 0;
  int failed_write_count = 0;
  Duration duration{0};
  Duration max_write_latency{0};

 private:
  static SimulatedHost& get_host(Client& client) {
    return dynamic_cast<SimulatedHost&>(client.get_runtime());
  }
  SimulatedHost& get_storage_host(int index) { return cluster_.get_host(kVoterCount + index); }
  double get_needed_bytes() const {
    return static_cast<double>(storm_.client_count * storm_.file_size);
  }

  FileHandle create_file(const std::string& name) {
    return get_value(simulator_.run_task(
                         get_host(*writer_),
                         writer_->create_file(kRootInodeId, name, CreateMode::kExclusive)))
        .handle;
  }

  void read_other_file() {
    constexpr uint64_t kSize = 40 * kMebibyte;
    const FileHandle file = create_file("other");
    get_value(simulator_.run_task(
        get_host(*writer_),
        writer_->write_file(file, 0, Buffer::copy_from(std::string(kSize, 'o')))));
    for (const auto& reader : readers_)
      get_value(simulator_.run_task(get_host(*reader), reader->read_file(file, 0, kSize)));
  }

  void inject_fault() {
    const int index = static_cast<int>(simulator_.get_random_engine()() % (kShardCount - 1));
    switch (storm_.fault) {
      case Fault::kNone:
        return;
      case Fault::kPausedNode:
        return get_storage_host(index).set_paused(true);
      case Fault::kCrashedNodes:
        cluster_.crash_node(kVoterCount + index);
        return cluster_.crash_node(kVoterCount + index + 1);
      case Fault::kSlowNode:
        return get_storage_host(index).set_network_delay(2s);
      case Fault::kPausedClients:
        for (int i = 0; i < 20; ++i) get_host(*readers_[i]).set_paused(true);
        simulator_.run_for(1s);
        for (int i = 0; i < 20; ++i) get_host(*readers_[i]).set_paused(false);
        return;
      case Fault::kFivePausedNodes:
        for (int i = 0; i <= kParityShardCount; ++i) get_storage_host(i).set_paused(true);
    }
  }

  Task<void> read_sequentially(Client& client) {
    for (uint64_t offset = 0; offset < storm_.file_size; offset += storm_.read_length) {
      const Result<Buffer> data = co_await client.read_file(file_, offset, storm_.read_length);
      if (!data) {
        EXPECT_TRUE(is_error(data, ErrorCode::kUnavailable));
        ++failure_count;
        co_return;
      }
      EXPECT_TRUE(data->get_view() ==
                  std::string_view(contents_).substr(offset, storm_.read_length));
    }
    ++success_count;
  }

  Task<void> append_records() {
    Runtime& runtime = writer_->get_runtime();
    const Buffer record = Buffer::copy_from(std::string(13'000, 'r'));
    while (true) {
      const TimePoint start_time = runtime.get_time();
      failed_write_count += !co_await writer_->write_file(log_, kAppendOffset, record);
      max_write_latency = std::max(max_write_latency, runtime.get_time() - start_time);
      co_await runtime.sleep_for(50ms);
    }
  }

  const Storm storm_;
  Simulator simulator_;
  SimulatedCluster cluster_{simulator_,
                            {.node_count = kVoterCount + kShardCount,
                             .metadata_node_count = kVoterCount,
                             .partition_count = 1}};
  std::unique_ptr<Client> writer_ = cluster_.connect_client("writer");
  std::vector<std::unique_ptr<Client>> readers_;
  std::string contents_;
  FileHandle file_;
  FileHandle log_;
  double initial_bytes_ = 0;
};

class ReadStormTest : public testing::TestWithParam<Storm> {};

INSTANTIATE_TEST_SUITE_P(
    Storms, ReadStormTest,
    testing::Values(
        Storm{"FewClients", 8, 16 * kMebibyte, 128 << 10},
        Storm{"SmallReads", 48, 16 * kMebibyte, 128 << 10},
        Storm{"MediumReads", 48, 16 * kMebibyte, kMebibyte},
        Storm{"WholeFile", 48, 16 * kMebibyte, 16 * kMebibyte},
        Storm{"SmallReadsAfterOthers", 32, 16 * kMebibyte, 128 << 10, Fault::kNone, true},
        Storm{"MediumReadsAfterOthers", 32, 16 * kMebibyte, kMebibyte, Fault::kNone, true},
        Storm{"SmallReadsOfOneStripe", 160, 4 * kMebibyte, 128 << 10},
        Storm{"SmallReadsOfShortStripe", 300, kMebibyte, 128 << 10},
        Storm{"OneStripe", 160, 4 * kMebibyte, 4 * kMebibyte},
        Storm{"SmallFile", 300, 200'000, kMebibyte},
        Storm{"PausedNode", 64, 12 * kMebibyte, 4 * kMebibyte, Fault::kPausedNode},
        Storm{"CrashedNodes", 64, 12 * kMebibyte, 4 * kMebibyte, Fault::kCrashedNodes},
        Storm{"SlowNode", 64, 12 * kMebibyte, 4 * kMebibyte, Fault::kSlowNode},
        Storm{"PausedClients", 64, 12 * kMebibyte, 4 * kMebibyte, Fault::kPausedClients}),
    testing::PrintToStringParamName());

TEST_P(ReadStormTest, AllReadsAndWritesSucceedWithFewAdditionalBytes) {
  for (const uint64_t seed : get_test_seeds(2)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    StormRun storm(GetParam(), seed);
    storm.run();
    fmt::print("byte_ratio={:.3f} seconds={:.2f} link_seconds={:.2f} max_write_seconds={:.3f}\n",
               storm.get_byte_ratio(), to_seconds(storm.duration),
               to_seconds(storm.get_link_duration()), to_seconds(storm.max_write_latency));
    EXPECT_EQ(storm.failure_count, 0);
    EXPECT_EQ(storm.failed_write_count, 0);
    EXPECT_LE(storm.get_byte_ratio(), 1.25);
  }
}

TEST(ReadStormFailureTest, ReadsWithNineBusyNodesFailInBoundedTime) {
  for (const uint64_t seed : get_test_seeds(2)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    StormRun storm({"", 48, 16 * kMebibyte, 16 * kMebibyte, Fault::kFivePausedNodes}, seed);
    storm.run();
    EXPECT_GT(storm.failure_count, 0);
    EXPECT_LT(storm.duration, storm.get_link_duration() + 4 * kOperationTimeout);
  }
}

}  // namespace
}  // namespace quorumfs
