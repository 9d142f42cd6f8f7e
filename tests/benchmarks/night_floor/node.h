#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace quorumfs::night_floor {

struct NodeOptions {
  // HOST:PORT.
  std::string address;
  std::string journal_path;
  uint32_t journal_mib = 128;
  // A node with followers is a leader. It needs five, of which four must answer.
  std::vector<std::string> followers;
};

// Prints "ready" once it listens. Answers each message after one synchronous write of its batch.
[[noreturn]] void run_node(const NodeOptions& options);

}  // namespace quorumfs::night_floor
