#pragma once

#include "client/client_options.h"
#include "client/data/data_path.h"
#include "client/extent_hints.h"
#include "client/extent_query_batcher.h"
#include "client/read_ahead_planner.h"

namespace quorumfs {

// Implements Client::read_file(). Every read fetches its extents from the file's partition; only
// the immutable segment data is cached.
class FileReader {
 public:
  FileReader(Runtime& runtime, MetadataSession& session, DataPath& data_path,
             const WriteLeaseSet& write_leases, const ClientOptions& options);

  Task<Result<Buffer>> read_file(FileHandle handle, uint64_t offset, uint64_t length);
  ExtentHints& get_extent_hints() { return hints_; }

 private:
  // A range of one version of a file.
  struct MappedRange {
    // Trimmed to `file_size`.
    Range range;
    uint64_t file_size = 0;
    std::vector<proto::Extent> extents;
  };

  // Errors: kConflict if the file was rewritten between two pages.
  Task<Result<MappedRange>> map_range(FileHandle handle, Range range, Deadline deadline);
  Task<Result<Buffer>> read_one_version(FileHandle handle, Range range, Deadline deadline);
  void start_hinted_fetch(FileHandle handle, Range range, Deadline deadline);
  void start_read_ahead(FileHandle handle, const MappedRange& mapped);
  Task<void> fetch_into_cache(FileHandle handle, Range range, Semaphore::Permit permit);
  Task<void> fetch_extents_into_cache(std::vector<proto::Extent> extents, Range range,
                                      Deadline deadline, Semaphore::Permit permit);

  Runtime& runtime_;
  DataPath& data_path_;
  const ClientOptions& options_;
  prometheus::Histogram& latency_histogram_;
  prometheus::Counter& read_bytes_counter_;
  ExtentQueryBatcher batcher_;
  ExtentHints hints_;
  ReadAheadPlanner planner_;
  Semaphore read_ahead_bytes_;
  TaskScope scope_;
};

}  // namespace quorumfs
