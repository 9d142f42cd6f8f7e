#pragma once

#include <optional>

#include "client/client.h"
#include "fuse/mount_options.h"
#include "fuse/pages/shared_pages.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Writes the dirty pages of shared mappings. The kernel sends hundreds of MiB of them at once, and
// discards those whose write fails. So the writes wait here until few enough are in flight to meet
// their deadline, and a failed one is repeated.
//
// Invariant: a page is committed only over the bytes that it was read from. Each attempt reads the
// stored pages, compares them with SharedPages, and commits only if their extents are the same.
class PageWriter {
 public:
  struct Target {
    FileHandle handle;
    SharedPages& pages;
    // If present, each attempt first verifies that session's locks on other files.
    std::optional<uint32_t> process_session_id;
  };

  PageWriter(Client& client, const MountOptions& options);

  // Errors: kConflict if another client has changed some of the pages; the others are written.
  // Those of Client::read_file() and Client::write_file(). Transient ones only after no page write
  // has succeeded until MountOptions::get_retry_deadline().
  Task<Result<void>> write_pages(Target target, uint64_t offset, Buffer data);

 private:
  struct Request {
    Buffer get_data(Range range) const {
      return data.get_slice(range.begin - offset, range.get_length());
    }

    Target target;
    uint64_t offset = 0;
    Buffer data;
    TimePoint arrival_time;
    RangeSet conflicts;
  };

  Task<Result<void>> write_part(Request& request, Range part);
  // Removes what it has written, and the conflicts that it has found, from `remaining_ranges`.
  Task<Result<void>> attempt_write(Request& request, RangeSet& remaining_ranges);
  Task<Result<void>> compare_and_write(Request& request, RangeSet& remaining_ranges);
  bool has_expired(TimePoint arrival_time) const;

  Client& client_;
  const MountOptions& options_;
  Semaphore in_flight_bytes_;
  // The first transient failure since the last success, and the start of its attempt.
  std::optional<std::pair<Error, TimePoint>> first_failure_;
};

}  // namespace quorumfs
