// Opens many authenticated connections from one process to another over loopback. Prints each
// process's processor time and memory per connection, and how late a 1 ms timer ran on the
// listener's event loop.

#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "io/network/threaded_network.h"
#include "io/process/descriptor.h"
#include "io/process/descriptor_table.h"
#include "rpc/secure_network.h"

namespace quorumfs {
namespace {

struct Options {
  size_t connection_count = 3000;
  int arrival_period_ms = 1000;
};

struct DiscardingReceiver final : Stream::Receiver {
  void handle_bytes(std::string_view) override {}
  void handle_close(const Error&) override {}
};

Duration read_clock(clockid_t clock_id) {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

double get_peak_memory_kib() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_maxrss);
}

// One process's side of all connections.
struct Endpoint {
  explicit Endpoint(const ClusterKey& key)
      : network(create_threaded_network(loop, 0, [key](EventLoop& network_loop) {
          return create_secure_network(network_loop, network_loop.get_network(), key, true);
        })) {}

  void add_stream(std::unique_ptr<Stream> stream) {
    streams.emplace_back(std::move(stream))->start_receiving(receiver);
  }

  void print_usage(std::string_view name) const {
    const auto count = static_cast<double>(streams.size());
    fmt::print("{}: {} connections, each {:.0f} us of CPU ({:.1f} us on the loop), {:.1f} KiB\n",
               name, count, (read_clock(CLOCK_PROCESS_CPUTIME_ID) - process_time) / 1.0us / count,
               (read_clock(CLOCK_THREAD_CPUTIME_ID) - thread_time) / 1.0us / count,
               (get_peak_memory_kib() - memory_kib) / count);
  }

  EventLoop loop;
  std::unique_ptr<Network> network;
  DiscardingReceiver receiver;
  std::vector<std::unique_ptr<Stream>> streams;
  const Duration process_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  const Duration thread_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  const double memory_kib = get_peak_memory_kib();
};

// Returns once all connections are accepted, or the client has exited.
Task<void> measure_stalls(Endpoint& server, size_t connection_count, pid_t client_pid) {
  EventLoop& loop = server.loop;
  Duration max_delay{};
  Duration max_processor_time{};
  while (server.streams.size() < connection_count && ::waitpid(client_pid, nullptr, WNOHANG) == 0) {
    const TimePoint due_time = loop.get_time() + 1ms;
    const Duration processor_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    co_await loop.sleep_until(due_time);
    max_delay = std::max(max_delay, loop.get_time() - due_time);
    max_processor_time =
        std::max(max_processor_time, read_clock(CLOCK_THREAD_CPUTIME_ID) - processor_time);
  }
  fmt::print("server: longest stall {:.1f} ms, most CPU between timers {:.1f} ms\n",
             max_delay / 1.0ms, max_processor_time / 1.0ms);
}

Task<Duration> connect_at(Endpoint& client, std::string address, TimePoint start_time) {
  co_await client.loop.sleep_until(start_time);
  if (auto stream = co_await client.network->connect(address)) {
    client.add_stream(std::move(*stream));
  }
  co_return client.loop.get_time() - start_time;
}

Task<void> open_connections(Endpoint& client, std::string address, Options options) {
  const Duration interval = Duration(options.arrival_period_ms * 1ms) / options.connection_count;
  std::vector<Task<Duration>> connects;
  for (TimePoint start_time = client.loop.get_time(); connects.size() < options.connection_count;
       start_time += interval) {
    connects.push_back(connect_at(client, address, start_time));
  }
  std::vector<Duration> latencies = co_await run_all(std::move(connects));
  client.print_usage("client");
  std::ranges::sort(latencies);
  fmt::print("client: latency p50 {:.1f} ms, maximum {:.1f} ms\n",
             latencies[latencies.size() / 2] / 1.0ms, latencies.back() / 1.0ms);
  // A handshake ends later on the server.
  co_await client.loop.sleep_for(200ms);
}

void run_benchmark(const Options& options) {
  reserve_descriptor_table();
  const ClusterKey node_key = generate_node_key();
  std::array<int, 2> address_pipe{};
  throw_on_failure(::pipe(address_pipe.data()), "pipe");
  const pid_t client_pid = throw_on_failure(::fork(), "fork");
  if (client_pid == 0) {
    std::array<char, 64> address{};
    QFS_CHECK(::read(address_pipe[0], address.data(), address.size() - 1) > 0);
    Endpoint client(derive_client_key(node_key));
    return client.loop.run_task(open_connections(client, address.data(), options));
  }
  Endpoint server(node_key);
  const auto listener = server.network->listen(
      "127.0.0.1:0", [&](std::unique_ptr<Stream> stream) { server.add_stream(std::move(stream)); });
  QFS_CHECK(listener.has_value());
  const std::string address = (*listener)->get_address();
  QFS_CHECK(::write(address_pipe[1], address.data(), address.size()) == std::ssize(address));
  server.loop.run_task(measure_stalls(server, options.connection_count, client_pid));
  server.print_usage("server");
  ::waitpid(client_pid, nullptr, 0);
}

}  // namespace
}  // namespace quorumfs

int main(int argc, char** argv) {
  quorumfs::Options options;
  CLI::App app("Measures the cost of connection setup");
  app.add_option("--connections", options.connection_count, "Must be below `ulimit -n`")
      ->check(CLI::PositiveNumber);
  app.add_option("--arrival-period-ms", options.arrival_period_ms, "0 starts all at once")
      ->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argc, argv);
  quorumfs::run_benchmark(options);
}
