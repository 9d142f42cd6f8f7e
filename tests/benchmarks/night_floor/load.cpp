#include "load.h"

#include <algorithm>
#include <future>
#include <iostream>
#include <latch>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/night_mix.h"
#include "transport.h"

namespace quorumfs::night_floor {
namespace {

constexpr int kShardQuorum = 12;
constexpr int kDataShardCount = 10;
constexpr int kMaxArrivalsPerIteration = 16;
constexpr double kAnswerTimeoutSeconds = 2;

struct Latencies {
  std::vector<double> shard_ms;
  std::vector<double> commit_ms;
  std::vector<double> write_ms;
  size_t unanswered_count = 0;
};

// The clients of one thread.
class Generator {
 public:
  Generator(const LoadOptions& options, size_t client_count, std::vector<sockaddr_in> storage_nodes,
            const std::vector<sockaddr_in>& leaders)
      : options_(options), routes_(client_count) {
    for (std::vector<Route>& routes : routes_) {
      const int datagram_socket = transport_.open_datagram_socket();
      std::ranges::shuffle(storage_nodes, random_engine_);
      std::vector<sockaddr_in> addresses(storage_nodes.begin(),
                                         storage_nodes.begin() + kShardCount);
      addresses.insert(addresses.end(), leaders.begin(), leaders.end());
      for (const sockaddr_in& address : addresses) {
        routes.push_back({transport_.connect_stream(address), {datagram_socket, address}});
      }
    }
  }

  Latencies generate_writes(double start_time) {
    measurement_time_ = start_time + options_.warmup_seconds;
    const double end_time = measurement_time_ + options_.duration_seconds;
    std::exponential_distribution<double> interval(options_.rate * routes_.size() /
                                                   options_.client_count);
    double arrival_time = start_time + interval(random_engine_);
    while (get_seconds() < end_time + (writes_.empty() ? 0 : kAnswerTimeoutSeconds)) {
      for (int count = 0;
           count < kMaxArrivalsPerIteration && arrival_time <= std::min(get_seconds(), end_time);
           ++count) {
        start_write(arrival_time);
        arrival_time += interval(random_engine_);
      }
      transport_.receive_messages(
          arrival_time < end_time ? arrival_time - get_seconds() : 0.1,
          [this](const Peer&, const Header& header) { handle_response(header); });
    }
    latencies_.unanswered_count = writes_.size();
    return latencies_;
  }

 private:
  struct Route {
    Peer stream;
    Peer datagram;
  };

  struct Write {
    double start_time = 0;
    size_t client_index = 0;
    int response_count = 0;
    double quorum_time = 0;
  };

  uint32_t draw_write_bytes() {
    const bench::FileKind& kind = *bench::kFileKinds[kind_distribution_(random_engine_)];
    return std::uniform_int_distribution(kind.min_record_bytes,
                                         kind.max_record_bytes)(random_engine_);
  }

  void send_request(const Route& route, const Header& header) {
    transport_.send_message(
        header.length <= options_.max_datagram_bytes ? route.datagram : route.stream, header);
  }

  void start_write(double arrival_time) {
    const uint64_t id = next_id_++;
    const Write& write = writes_[id] = {arrival_time, random_engine_() % routes_.size()};
    const Header header{draw_write_bytes() / kDataShardCount, MessageType::kStore, id};
    for (int index = 0; index < kShardCount; ++index) {
      send_request(routes_[write.client_index][index], header);
    }
  }

  void handle_response(const Header& header) {
    const auto entry = writes_.find(header.id);
    if (entry == writes_.end()) return;
    Write& write = entry->second;
    if (header.type == MessageType::kStored) {
      if (++write.response_count != kShardQuorum) return;
      write.quorum_time = get_seconds();
      const size_t leader_index = kShardCount + random_engine_() % options_.leaders.size();
      send_request(routes_[write.client_index][leader_index],
                   {kCommitBytes, MessageType::kCommit, header.id});
      return;
    }
    if (write.start_time >= measurement_time_) {
      const double now = get_seconds();
      latencies_.shard_ms.push_back((write.quorum_time - write.start_time) * 1e3);
      latencies_.commit_ms.push_back((now - write.quorum_time) * 1e3);
      latencies_.write_ms.push_back((now - write.start_time) * 1e3);
    }
    writes_.erase(entry);
  }

  const LoadOptions& options_;
  std::mt19937_64 random_engine_{std::random_device()()};
  std::discrete_distribution<size_t> kind_distribution_{
      bench::kLog.share_of_writes, bench::kCache.share_of_writes, bench::kFrame.share_of_writes};
  Transport transport_;
  // For each client, its storage nodes and then all leaders.
  std::vector<std::vector<Route>> routes_;
  std::unordered_map<uint64_t, Write> writes_;
  uint64_t next_id_ = 0;
  double measurement_time_ = 0;
  Latencies latencies_;
};

nlohmann::json summarize_latencies(const std::vector<Latencies>& results,
                                   std::vector<double> Latencies::* member) {
  std::vector<double> values;
  for (const Latencies& result : results) {
    values.insert(values.end(), (result.*member).begin(), (result.*member).end());
  }
  if (values.empty()) return {{"count", 0}};
  std::ranges::sort(values);
  const auto get_quantile = [&](double fraction) {
    return values[static_cast<size_t>(static_cast<double>(values.size()) * fraction)];
  };
  return {{"count", values.size()},
          {"p50_ms", get_quantile(0.5)},
          {"p99_ms", get_quantile(0.99)},
          {"p999_ms", get_quantile(0.999)}};
}

double read_start_time() {
  std::cout << "ready\n" << std::flush;
  double start_time = 0;
  if (std::cin >> start_time) return start_time;
  std::cerr << "night_floor: --wait-for-start: expected a Unix time on standard input\n";
  std::_Exit(1);
}

}  // namespace

std::string run_load(const LoadOptions& options) {
  const std::vector<sockaddr_in> storage_nodes = resolve_addresses(options.storage_nodes);
  const std::vector<sockaddr_in> leaders = resolve_addresses(options.leaders);
  const size_t thread_count = std::min(options.thread_count, options.client_count);
  std::vector<Latencies> results(thread_count);
  {
    std::latch connected(static_cast<ptrdiff_t>(thread_count));
    std::promise<double> start_time;
    const std::shared_future<double> start_time_future = start_time.get_future();
    std::vector<std::jthread> threads;
    threads.reserve(thread_count);
    for (size_t index = 0; index < thread_count; ++index) {
      threads.emplace_back([&, index, start_time_future] {
        const size_t client_count =
            (options.client_count + thread_count - 1 - index) / thread_count;
        Generator generator(options, client_count, storage_nodes, leaders);
        connected.count_down();
        results[index] = generator.generate_writes(start_time_future.get());
      });
    }
    connected.wait();
    start_time.set_value(options.waits_for_start ? read_start_time() : get_seconds());
  }
  size_t unanswered_count = 0;
  for (const Latencies& result : results) unanswered_count += result.unanswered_count;
  return nlohmann::json{{"write", summarize_latencies(results, &Latencies::write_ms)},
                        {"shards", summarize_latencies(results, &Latencies::shard_ms)},
                        {"commit", summarize_latencies(results, &Latencies::commit_ms)},
                        {"unanswered_count", unanswered_count}}
      .dump();
}

}  // namespace quorumfs::night_floor
