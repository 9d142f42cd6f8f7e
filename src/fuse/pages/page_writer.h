#pragma once

#include <optional>

#include "client/client.h"
#include "fuse/mount_options.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Writes the dirty pages of shared mappings. The kernel sends hundreds of MiB of them at once, and
// discards those whose write fails. So the writes wait here until few enough are in flight to meet
// their deadline, and a failed one is repeated.
class PageWriter {
 public:
  PageWriter(Client& client, const MountOptions& options);

  // With `process_session_id`, each attempt first verifies that session's locks on other files.
  // Errors: those of Client::write_file(). Transient ones only after no page write has succeeded
  // until MountOptions::get_retry_deadline().
  Task<Result<void>> write_pages(FileHandle handle, uint64_t offset, Buffer data,
                                 std::optional<uint32_t> process_session_id = {});

 private:
  Task<Result<void>> write_part(FileHandle handle, uint64_t offset, Buffer data,
                                std::optional<uint32_t> process_session_id);
  Task<Result<void>> attempt_write(FileHandle handle, uint64_t offset, Buffer data,
                                   TimePoint arrival_time,
                                   std::optional<uint32_t> process_session_id);
  bool has_expired(TimePoint arrival_time) const;

  Client& client_;
  const MountOptions& options_;
  Semaphore in_flight_bytes_;
  // The first transient failure since the last success, and its time.
  std::optional<std::pair<Error, TimePoint>> first_failure_;
};

}  // namespace quorumfs
