// Measures the least that a replicated operation costs one client on this machine: a request to a
// leader, which exchanges a message with a majority of the voters. Nodes are threads with blocking
// loopback sockets, without TLS, encoding or a state machine.
#include <netinet/in.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <span>
#include <thread>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/time.h"
#include "io/process/descriptor.h"

namespace quorumfs {
namespace {

constexpr int kFollowerCount = kVoterCount / 2;
constexpr int kSampleCount = 500;

// A message is one of these bytes.
enum class Round : char { kReadBarrier, kDurable, kStop };

struct Connection {
  Descriptor near_end;
  Descriptor far_end;
};

Connection connect_on_loopback() {
  const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  QFS_CHECK(bind(listener.get_number(), generic_address, length) == 0);
  QFS_CHECK(listen(listener.get_number(), 1) == 0);
  QFS_CHECK(getsockname(listener.get_number(), generic_address, &length) == 0);
  Descriptor near_end(socket(AF_INET, SOCK_STREAM, 0));
  QFS_CHECK(connect(near_end.get_number(), generic_address, length) == 0);
  return {std::move(near_end), Descriptor(accept(listener.get_number(), nullptr, nullptr))};
}

void send_message(const Descriptor& socket, Round round) {
  QFS_CHECK(write(socket.get_number(), &round, 1) == 1);
}

Round receive_message(const Descriptor& socket) {
  Round round{};
  QFS_CHECK(read(socket.get_number(), &round, 1) == 1);
  return round;
}

// A durable round overwrites one block of `journal_path` on each node, as a journal does.
void run_node(const std::string& journal_path, const Descriptor& upstream,
              std::span<const Connection> followers) {
  const Descriptor journal(open(journal_path.c_str(), O_CREAT | O_RDWR | O_DIRECT | O_DSYNC, 0600));
  Buffer block = Buffer::allocate_aligned(kDirectIoAlignment);
  std::fill_n(block.get_mutable_data(), block.size(), 'x');
  for (Round round{}; round != Round::kStop;) {
    round = receive_message(upstream);
    for (const Connection& follower : followers) send_message(follower.near_end, round);
    if (round == Round::kDurable) {
      QFS_CHECK(pwrite(journal.get_number(), block.data(), block.size(), 0) > 0);
    }
    for (const Connection& follower : followers) receive_message(follower.near_end);
    send_message(upstream, round);
  }
}

double measure_median_us(const Descriptor& leader, Round round) {
  std::vector<Duration> durations;
  for (int i = 0; i < kSampleCount; ++i) {
    const TimePoint start_time = BootClock::now();
    send_message(leader, round);
    receive_message(leader);
    durations.push_back(BootClock::now() - start_time);
  }
  std::ranges::sort(durations);
  return to_seconds(durations[kSampleCount / 2]) * 1e6;
}

void measure_rounds(const std::string& directory) {
  const Connection leader = connect_on_loopback();
  std::vector<Connection> followers;
  std::generate_n(std::back_inserter(followers), kFollowerCount, connect_on_loopback);
  std::vector<std::jthread> nodes;
  nodes.emplace_back([&] { run_node(directory + "/leader", leader.far_end, followers); });
  for (int i = 0; i < kFollowerCount; ++i) {
    nodes.emplace_back(
        [&, i] { run_node(fmt::format("{}/follower{}", directory, i), followers[i].far_end, {}); });
  }
  fmt::print("read_barrier_us={:.0f}\n", measure_median_us(leader.near_end, Round::kReadBarrier));
  fmt::print("durable_round_us={:.0f}\n", measure_median_us(leader.near_end, Round::kDurable));
  send_message(leader.near_end, Round::kStop);
}

}  // namespace
}  // namespace quorumfs

int main(int argument_count, char** arguments) {
  CLI::App application("Measures the median latency of a bare read barrier and Raft round");
  std::string directory;
  application.add_option("directory", directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  CLI11_PARSE(application, argument_count, arguments);
  std::filesystem::create_directories(directory);
  quorumfs::measure_rounds(directory);
  std::filesystem::remove_all(directory);
}
