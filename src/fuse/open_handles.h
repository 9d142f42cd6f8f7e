// The state of the files and directories that the kernel has opened.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <tuple>

#include "client/client.h"
#include "fuse/caller/request_matching.h"
#include "fuse/kernel/failure_log.h"
#include "fuse/nodes/node_table.h"

namespace quorumfs {

struct OpenFile {
  // A synchronous write that the kernel splits, and whose first request has written ahead.
  struct SplitWrite {
    auto get_state_fields() {
      return std::tie(call, start_offset, end_offset, next_offset, written_offset, size_excess);
    }

    SystemCall call;
    // The kernel's offsets of the call, of its next request, and of the end of the written data.
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    uint64_t next_offset = 0;
    uint64_t written_offset = 0;
    // The part of those offsets that an append has taken from an inflated size.
    uint64_t size_excess = 0;
  };

  // A copy to this handle that the mount has left to the kernel.
  struct KernelCopy {
    // The requested range of the target. `data` is shorter if the source has ended.
    Range range;
    Buffer data;
  };

  auto get_state_fields() {
    return std::tie(origin, process_session_id, is_registered_writer, page_write_error, claim,
                    split_writes, last_read, unadvanced_offset, is_kernel_copy_source, is_core_dump,
                    is_writable, buffer_error, has_reported_page_write_error, reads_as_empty,
                    writer_claim, opener_session_id);
  }

  std::shared_ptr<MountNode> node;
  // Of the open. Failures of buffered writes and of page writes are logged with it.
  RequestOrigin origin;
  // Of the opener, if the handle can have writable mappings.
  std::optional<uint32_t> process_session_id;
  // Present if this handle's writes are buffered.
  std::shared_ptr<WriteBuffer> write_buffer;
  // The handle counts in the WriterRegistry.
  bool is_registered_writer = false;
  // Only the kernel has the handle.
  bool is_core_dump = false;
  // Why pages of a mapping of the file were lost while this handle was open.
  std::optional<Error> page_write_error;
  // Present if the handle can read or has requested a lock. The kernel releases a handle only after
  // its last mapping.
  FileClaim claim;
  // See kWriterClaimGeneration.
  FileClaim writer_claim;
  // Present if calls through the handle can depend on the kernel's size. See OpenFileUpdater.
  std::shared_ptr<void> watch;
  // See MountClone.
  std::shared_ptr<void> mount_reference;
  // Keyed by thread id.
  std::map<pid_t, SplitWrite> split_writes;
  // Keyed by thread id. After a takeover, such a copy stores the kernel's data.
  std::map<pid_t, KernelCopy> kernel_copies;
  LastRead last_read;
  // Of the last write with WriteMatch::may_use_file_offset.
  std::optional<uint64_t> unadvanced_offset;
  // The mount has left a copy from this handle to the kernel, which can need the page cache.
  bool is_kernel_copy_source = false;
  bool is_writable = false;
  // Why buffered writes of any handle of the file were lost while this handle was open.
  std::optional<Error> buffer_error;
  // An fsync of this handle has returned the last `page_write_error`.
  bool has_reported_page_write_error = false;
  // The open's truncation counts as made before the file's deletion, which has kept the contents.
  bool reads_as_empty = false;
  // For the search for blocked writes, also after the opener's exit.
  uint32_t opener_session_id = 0;
};

// The entries that one descriptor has listed. Their offsets do not expire while it is open.
struct OpenDirectory {
  struct Entry {
    auto get_state_fields() { return std::tie(name, inode_number, file_type, offset); }

    std::string name;
    uint64_t inode_number = 0;
    uint32_t file_type = 0;
    // Released when the kernel has received them.
    std::unique_ptr<FileAttributes> attributes;
    // The listing continues after this entry at that offset.
    off_t offset = 0;
  };

  auto get_state_fields() { return std::tie(entries, next_indexes_by_offset, has_more); }

  std::vector<Entry> entries;
  absl::flat_hash_map<off_t, size_t> next_indexes_by_offset;
  bool has_more = true;
  // Only the entries of the last page, which starts at this index, have usable attributes.
  size_t page_index = 0;
  TimePoint fetch_time;
  // Present if Ganesha lists the directory. The entries then keep their attributes.
  std::optional<std::pair<pid_t, fuse_ino_t>> server_thread_and_node_ids;
};

}  // namespace quorumfs
