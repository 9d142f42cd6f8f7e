#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace quorumfs {

// A read that meets a damaged or unreadable block fails. It never omits a key.
class KeyValueReader {
 public:
  // Returns false to stop the scan. The views are valid during the call only.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;
  // Returns false to stop the scan. The keys below `resume_key` have been visited, and no others.
  using GapHandler = std::function<bool(std::string_view resume_key)>;

  virtual ~KeyValueReader() = default;

  virtual Result<std::optional<std::string>> get(std::string_view key) const = 0;
  // Visits the keys in [begin, end) in ascending order. `visitor` must not modify the store.
  virtual Result<void> scan(std::string_view begin, std::string_view end,
                            const Visitor& visitor) const = 0;
  // Deleted keys slow a scan down until they are compacted. This scan calls `gap_handler` whenever
  // it has passed over about a thousand of them in a row, so that the caller can bound its time.
  virtual Result<void> scan_interruptibly(std::string_view begin, std::string_view end,
                                          const Visitor& visitor,
                                          const GapHandler& gap_handler) const {
    return scan(begin, end, visitor);
  }
};

// A view that later writes do not change.
class KeyValueSnapshot : public KeyValueReader {
 public:
  // Visits the keys in [begin, end) in descending order.
  virtual Result<void> scan_descending(std::string_view begin, std::string_view end,
                                       const Visitor& visitor) const = 0;
};

struct KeyValueUpdate {
  // kDiscardRange is for a range that is never used again. get() no longer finds its keys, but
  // scans may visit them until a compaction has freed their space.
  enum class Kind { kPut, kErase, kDiscardRange };

  Kind kind = Kind::kPut;
  std::string_view key;
  // The value for kPut, and the exclusive end key for kDiscardRange.
  std::string_view value;
};

// An ordered store without a write-ahead log: callers keep their own journal. After a crash it
// holds a prefix of the batches that were written, which includes all before the last flush().
// Thread-safe. Reads block on a cache miss, and write() while flushes or compactions lag; call them
// inside Disk::run().
class KeyValueStore : public KeyValueReader {
 public:
  // Calls its argument once, on any thread, and then returns. If it omits the call, the result of
  // the read is unspecified.
  using DiskReadRunner = std::function<void(absl::FunctionRef<void()>)>;

  // Returns a view of the current contents that passes each step that waits for the disk to
  // `runner`. Visitors run outside those steps. It must not outlive the store.
  virtual std::unique_ptr<KeyValueReader> create_reader(DiskReadRunner runner) = 0;
  // Applies `updates` in order, atomically.
  virtual Result<void> write(std::span<const KeyValueUpdate> updates) = 0;
  // The result must not outlive the store.
  virtual std::unique_ptr<KeyValueSnapshot> create_snapshot() = 0;
  // Makes all earlier writes durable. Blocks; call it inside Disk::run().
  virtual Result<void> flush() = 0;
  // Starts to free the space of deleted keys in the background. It does nothing while such a
  // compaction runs, and for nine times its duration afterwards.
  virtual void start_compaction() = 0;
  // Returns the arguments for verify_file() that together cover what a restart depends on.
  virtual std::vector<std::string> list_files() = 0;
  // Verifies the checksums on the device, bypassing all caches, and returns the file's size. A file
  // that the store has deleted since list_files() has size 0. Errors: kCorruption, kIoError.
  virtual Result<uint64_t> verify_file(const std::string& name) = 0;
};

}  // namespace quorumfs
