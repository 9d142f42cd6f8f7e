#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "client/data/segment_reader.h"

namespace quorumfs {

// Merges the small reads of one segment that start in one iteration of the event loop, so that
// they share one request per node. If a merged read fails, each of its parts is read separately.
class ReadCoalescer {
 public:
  ReadCoalescer(DataPathContext& context, SegmentReader& reader)
      : context_(context), reader_(reader), scope_(context.runtime) {}

  // The contract is that of SegmentReader::read_slices(). `slices` must not be empty.
  Task<Result<void>> read_slices(std::vector<StripeSlice> slices, char* output,
                                 ReadDeadline deadline);

 private:
  struct MergedRead {
    // Their output offsets refer to `output`.
    std::vector<StripeSlice> slices;
    uint64_t length = 0;
    int part_count = 0;
    Deadline deadline = kNoDeadline;
    // Empty unless the read has succeeded.
    Buffer output;
    Event finished;
  };

  void start_open_reads();
  void start_merged_read(std::shared_ptr<MergedRead> read);
  Task<void> run_merged_read(std::shared_ptr<MergedRead> read);

  DataPathContext& context_;
  SegmentReader& reader_;
  absl::btree_map<SegmentId, std::shared_ptr<MergedRead>> open_reads_;
  Callback start_callback_{[this] { start_open_reads(); }};
  TaskScope scope_;
};

}  // namespace quorumfs
