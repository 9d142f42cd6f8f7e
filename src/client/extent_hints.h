#pragma once

#include <deque>
#include <vector>

#include "common/ids.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

// Keeps the extents that came with the latest lookups of small files. They may be stale, so they
// only tell the first read which data to fetch while it waits for its own extents.
class ExtentHints {
 public:
  // False while lookups are not followed by reads, as in `ls -l`, which avoids extent scans.
  bool should_request_extents() const { return unread_lookup_count_ < kMaxHintCount; }

  void record_lookup(const proto::LookupResponse& response);
  // Removes and returns the file's extents, or none.
  std::vector<proto::Extent> take_extents(FileHandle handle);

 private:
  static constexpr size_t kMaxHintCount = 64;

  struct Hint {
    FileHandle handle;
    std::vector<proto::Extent> extents;
  };

  // Latest first.
  std::deque<Hint> hints_;
  size_t unread_lookup_count_ = 0;
};

}  // namespace quorumfs
