// Measures bulk reads of one storage node. It stores fragments that belong to no file, so use it on
// a test cluster only. Usage: node_read_benchmark KEY_FILE ADDRESS THREAD_COUNT
#include <atomic>
#include <thread>

#include "common/checksum.h"
#include "io/runtime/concurrent_loop.h"
#include "io/runtime/event_loop.h"
#include "protocol/fragment_layout.h"
#include "protocol/storage_methods.h"
#include "rpc/rpc_client.h"
#include "rpc/secure_network.h"

namespace quorumfs {
namespace {

// About one shard of the largest stripe.
constexpr uint64_t kReadLength = 100 * kBlockLength;
constexpr size_t kReadersPerThread = 8;
constexpr Duration kDuration = 4s;

Task<void> read_repeatedly(RpcClient& client, Peer node, std::atomic<uint64_t>& read_count) {
  Runtime& runtime = client.get_runtime();
  Buffer shard = Buffer::allocate(kReadLength);
  std::generate_n(shard.get_mutable_data(), shard.size(), [&] { return runtime.get_random(); });
  proto::WriteShardRequest write;
  write.set_segment_id(runtime.get_random());
  write.set_checksum(compute_crc32c(shard.get_view()));
  const auto written = co_await client.call_with_payload(node, kWriteShard, write, shard,
                                                         runtime.get_time() + 10s, Lane::kBulk);
  QFS_CHECK(written.has_value());
  proto::ReadFragmentRequest read;
  read.set_segment_id(write.segment_id());
  *read.mutable_ranges() = RangeSet({0, kReadLength}).to_proto();
  for (const TimePoint end_time = runtime.get_time() + kDuration; runtime.get_time() < end_time;) {
    const auto response = co_await client.call_with_payload(node, kReadFragment, read, {},
                                                            end_time + 10s, Lane::kBulk);
    QFS_CHECK(response && response->payload.get_view() == shard.get_view());
    ++read_count;
  }
}

void run_client(const ClusterKey& key, const Peer& node, std::atomic<uint64_t>& read_count) {
  EventLoop loop;
  const auto network = create_secure_network(loop, loop.get_network(), key, /*encrypt=*/true);
  RpcClient client(loop, *network);
  loop.run_task(run_concurrently(
      kReadersPerThread, [&](size_t) { return read_repeatedly(client, node, read_count); }));
}

}  // namespace
}  // namespace quorumfs

int main(int argument_count, char** arguments) {
  using namespace quorumfs;
  const Result<ClusterKey> key =
      argument_count == 4
          ? read_key_file(arguments[1])
          : make_error(ErrorCode::kInvalidArgument, "expected KEY_FILE ADDRESS THREAD_COUNT");
  if (!key) {
    fmt::print(stderr, "{}\n", format_error(key.error()));
    return 1;
  }
  std::atomic<uint64_t> read_count = 0;
  std::vector<std::jthread> threads(std::stoul(arguments[3]));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] { run_client(*key, {.address = arguments[2]}, read_count); });
  }
  threads.clear();
  fmt::print("{:.2f} GB/s\n",
             static_cast<double>(read_count * kReadLength) / to_seconds(kDuration) / 1e9);
}
