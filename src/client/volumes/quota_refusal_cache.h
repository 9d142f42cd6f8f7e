#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"

namespace quorumfs {

// Repeats a file's kQuotaExceeded for a while, so that a job that ignores the error does not fill
// the storage nodes with shards that are never committed.
class QuotaRefusalCache {
 public:
  void record_refusal(FileHandle handle, const Error& error, TimePoint now) {
    if (errors_.try_emplace(handle, error).second) expiries_.emplace_back(now + kLifetime, handle);
  }

  Result<void> check_not_refused(FileHandle handle, TimePoint now) {
    for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
      errors_.erase(expiries_.front().second);
    }
    const auto found = errors_.find(handle);
    return found == errors_.end() ? Result<void>() : Failure(found->second);
  }

 private:
  static constexpr Duration kLifetime = 1s;

  absl::flat_hash_map<FileHandle, Error> errors_;
  std::deque<std::pair<TimePoint, FileHandle>> expiries_;
};

}  // namespace quorumfs
