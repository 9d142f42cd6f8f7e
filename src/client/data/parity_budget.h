#pragma once

#include <algorithm>
#include <cstdint>

namespace quorumfs {

// Limits the bytes that a client fetches to read around nodes that still answer to a tenth of the
// bytes that it reads. Silent and failed nodes need no budget.
class ParityBudget {
 public:
  // A larger hedge waits for the budget of the reads before it.
  static constexpr uint64_t kInitialBytes = 3 << 19;

  bool has_bytes(uint64_t byte_count) const { return byte_count <= available_bytes_; }
  // Requires has_bytes().
  void spend_bytes(uint64_t byte_count) { available_bytes_ -= byte_count; }
  void refund_bytes(uint64_t byte_count) {
    available_bytes_ = std::min(available_bytes_ + byte_count, kMaxBytes);
  }
  void record_read(uint64_t length) { refund_bytes(std::max(length, kMinReadCost) / 10); }

 private:
  // Covers the decoding of the largest batch.
  static constexpr uint64_t kMaxBytes = 5 << 20;
  // The cost of a smaller read is that of its requests.
  static constexpr uint64_t kMinReadCost = 32 << 10;

  uint64_t available_bytes_ = kInitialBytes;
};

}  // namespace quorumfs
