#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <tuple>

namespace quorumfs {

// The sizes of a file that the kernel can have used for a write whose request has not arrived yet.
// An append starts at one of them, and a write that ends beyond all of them blocks its thread.
class PossibleSizes {
 public:
  void add_size(uint64_t size);
  // The kernel raises its size to at least `size`.
  void raise_sizes(uint64_t size);
  // Returns the number of calls of add_size() so far.
  uint64_t get_sequence_number() const { return sequence_number_; }
  // Removes the sizes that were not added again after `sequence_number`.
  void remove_sizes(uint64_t sequence_number);

  bool has_size(uint64_t size) const;
  uint64_t get_max_size() const;
  bool has_several_sizes() const;
  auto get_state_fields() { return std::tie(intervals_, sequence_number_); }

 private:
  // From `min_size` to `max_size` inclusive.
  struct Interval {
    auto get_state_fields() { return std::tie(min_size, max_size, sequence_number); }

    uint64_t min_size = 0;
    uint64_t max_size = 0;
    uint64_t sequence_number = 0;
  };

  // The oldest is first.
  absl::InlinedVector<Interval, 1> intervals_;
  uint64_t sequence_number_ = 0;
};

}  // namespace quorumfs
