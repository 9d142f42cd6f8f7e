#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace quorumfs::night_floor {

inline constexpr int kShardCount = 14;

struct LoadOptions {
  // At least kShardCount.
  std::vector<std::string> storage_nodes;
  std::vector<std::string> leaders;
  uint32_t thread_count = 1;
  uint32_t client_count = 1;
  // Writes per second of all clients.
  double rate = 50;
  double warmup_seconds = 3;
  double duration_seconds = 14;
  // Longer requests use TCP.
  uint32_t max_datagram_bytes = 8000;
  // Once the clients are connected, print "ready" and read the Unix time at which the warm-up
  // starts from standard input.
  bool waits_for_start = false;
};

// Returns the rate and the latency quantiles, from each write's intended start, as a JSON object.
std::string run_load(const LoadOptions& options);

}  // namespace quorumfs::night_floor
