#pragma once

#include <sys/types.h>

#include <cstdint>
#include <utility>

namespace quorumfs {

// Guesses which lookup in one directory belongs to an open with O_EXCL, so that other lookups do
// not wait for an inspection of their caller. A program that copies files repeats the same calls.
class CreationPredictor {
 public:
  // Returns whether a creation is expected to follow.
  bool record_lookup(uid_t uid) { return ++lookup_count_ == period_ && uid == creator_uid_; }
  void record_exclusive_creation(uid_t uid) {
    period_ = std::exchange(lookup_count_, 0);
    creator_uid_ = uid;
  }

 private:
  // The lookups since the last creation, and between the last two.
  uint32_t lookup_count_ = 0;
  uint32_t period_ = 0;
  uid_t creator_uid_ = 0;
};

}  // namespace quorumfs
