#pragma once

#include "client/client_options.h"
#include "client/data/data_path.h"
#include "client/extent_query_batcher.h"
#include "client/file_types.h"
#include "client/read_ahead_planner.h"
#include "client/sequence_prefetcher.h"
#include "protocol/file_extent.h"

namespace quorumfs {

class FinalExtentCache;

// A range of one version of a file.
struct MappedRange {
  // Trimmed to `file_size`.
  Range range;
  uint64_t file_size = 0;
  std::vector<proto::Extent> extents;
};

// Implements Client::read_file(). A read takes its extents from the file's partition. Segment data
// is immutable, and therefore cached.
class FileReader {
 public:
  FileReader(Runtime& runtime, MetadataSession& session, DataPath& data_path,
             FinalExtentCache& final_extents, const ClientOptions& options,
             SequencePrefetcher::LookupFunction look_up_entry);

  Task<Result<Buffer>> read_file(FileHandle handle, uint64_t offset, uint64_t length,
                                 std::vector<FileExtent>* extents, bool reads_ahead);
  void read_extents_ahead(std::vector<proto::Extent> extents);
  SequencePrefetcher& get_sequence_prefetcher() { return sequence_prefetcher_; }

  using RangeMapper = std::function<Task<Result<MappedRange>>(Range, Deadline)>;
  // Records the read of `mapped`. Without `map_chunk`, `handle` is that of a live file. With it,
  // `handle` only identifies a sequence of reads.
  void start_read_ahead(FileHandle handle, const MappedRange& mapped,
                        const RangeMapper& map_chunk = nullptr);

 private:
  // Errors: kConflict if the file was rewritten between two pages, and the second has no update.
  Task<Result<MappedRange>> map_range(FileHandle handle, Range range, Deadline deadline);
  Task<Result<Buffer>> read_one_version(FileHandle handle, Range range, Deadline deadline,
                                        std::vector<FileExtent>* extents, bool reads_ahead);
  Task<void> fetch_into_cache(FileHandle handle, Range range, RangeMapper map_chunk,
                              Semaphore::Permit permit);
  Task<void> fetch_extents(MappedRange mapped, Semaphore::Permit permit);
  // Returns once the fetch of the last chunk has started.
  Task<void> prefetch_file(FileHandle handle, uint64_t length);
  uint64_t get_pending_read_ahead_bytes() const;
  // Further read-ahead would only wait for the congestion window, and delay other reads there.
  uint64_t get_read_ahead_limit() const;

  Runtime& runtime_;
  DataPath& data_path_;
  FinalExtentCache& final_extents_;
  const ClientOptions& options_;
  prometheus::Histogram& latency_histogram_;
  prometheus::Counter& read_bytes_counter_;
  ExtentQueryBatcher batcher_;
  ReadAheadPlanner planner_;
  Semaphore read_ahead_bytes_;
  WaitQueue read_ahead_ended_;
  TaskScope scope_;
  SequencePrefetcher sequence_prefetcher_;
};

}  // namespace quorumfs
