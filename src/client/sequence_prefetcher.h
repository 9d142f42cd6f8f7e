#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "client/file_types.h"
#include "common/result.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// A name such as "shot_v2.0101.exr", split at its last number before the extension.
struct NumberedName {
  static std::optional<NumberedName> parse(std::string_view name);
  std::string format_with_number(int64_t other_number) const;

  std::string prefix;
  std::string suffix;
  int64_t number = 0;
  size_t digit_count = 0;
};

// Detects that the files of a numbered sequence are read whole and at a constant step, and fetches
// the following ones into the read cache. That holds only immutable segment data, so each read
// still validates its extents. At most a quarter of the bytes read in sequence is fetched in vain.
class SequencePrefetcher {
 public:
  using LookupFunction = std::function<Task<Result<FileAttributes>>(InodeId, std::string)>;
  // Ends once the fetch of the file's first `length` bytes has started.
  using FetchFunction = std::function<Task<void>(FileHandle, uint64_t length)>;

  // All sequences together are at most `max_total_bytes` ahead.
  SequencePrefetcher(Runtime& runtime, uint64_t max_total_bytes, LookupFunction look_up_entry,
                     FetchFunction fetch_file);

  // Call it for a file that may be read next.
  void record_entry(InodeId directory_id, std::string_view name, const FileAttributes& attributes);
  // Call it when a read starts. Returns true if the whole file has just been prefetched.
  bool record_read(FileHandle handle, uint64_t offset, uint64_t length);

 private:
  struct File {
    InodeId directory_id = 0;
    NumberedName name;
    uint64_t size = 0;
    uint64_t read_bytes = 0;
    // Until then its prefetched bytes are expected in the cache.
    TimePoint prefetch_expiry_time;
  };
  struct Sequence {
    explicit Sequence(Runtime& runtime) : tasks(runtime) {}

    // The file whose first read was the latest.
    File file;
    FileHandle handle;
    TimePoint start_time;
    int64_t step = 0;
    // Of the preceding files.
    uint64_t read_bytes = 0;
    // Counted in steps from `file`: the next to fetch, and the last.
    int64_t next_distance = 0;
    int64_t max_distance = 0;
    uint64_t max_file_bytes = 0;
    TaskScope tasks;
  };
  // The directory, the prefix and the suffix.
  using SequenceKey = std::tuple<InodeId, std::string, std::string>;

  Sequence& find_or_add_sequence(const File& file);
  void advance_sequence(Sequence& sequence, FileHandle handle, const File& file);
  Task<void> fetch_following_files(Sequence& sequence);

  Runtime& runtime_;
  const uint64_t max_total_bytes_;
  const LookupFunction look_up_entry_;
  const FetchFunction fetch_file_;
  absl::flat_hash_map<FileHandle, File> files_;
  std::map<SequenceKey, Sequence> sequences_;
};

}  // namespace quorumfs
