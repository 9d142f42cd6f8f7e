#pragma once

#include <sys/uio.h>

#include <optional>
#include <vector>

#include "fuse/caller/caller_inspector.h"

namespace quorumfs {

// One read or write, as a program has submitted it. The functions here read the program's memory,
// so call them within CallerInspector::run_memory_reader().
struct Transfer {
  static constexpr uint64_t kFileOffset = UINT64_MAX;

  bool has_same_buffers(const Transfer& other) const {
    return address == other.address && count == other.count && is_vectored == other.is_vectored;
  }

  // Absent for a registered file of io_uring.
  std::optional<uint32_t> descriptor;
  // Of a buffer, or with `is_vectored` of an array of iovec.
  uint64_t address = 0;
  uint64_t count = 0;
  bool is_vectored = false;
  uint64_t offset = kFileOffset;
  // RWF_*.
  uint32_t flags = 0;
  bool is_32_bit = false;
  // For io_uring, the number of entries that its ring has consumed since. Those of an idle ring
  // are older than all others.
  uint64_t age = 0;
  // Its ring has as many completions as submissions. The completions of multishot requests count
  // too, so the entry can still be in progress.
  bool is_in_drained_ring = false;
  // The call that submits it has not returned, so the program cannot have reused it.
  bool is_being_submitted = false;
};

enum class TransferDirection { kRead, kWrite };

// Requires a synchronous read or write. Reads no memory.
Transfer get_synchronous_transfer(const SystemCall& call);
// Returns the writes of an io_submit(2).
std::vector<Transfer> read_aio_writes(const SystemCall& call);
// Returns the entries in the submission queues of all io_uring instances of the thread's process.
// They include finished entries, and lack those in progress whose slot has been reused.
std::vector<Transfer> read_ring_transfers(pid_t thread_id, TransferDirection direction);
// Returns whether the thread's process maps a queue of AIO or io_uring.
bool has_asynchronous_queue(pid_t thread_id);
bool has_aio_context(pid_t thread_id);
bool may_have_unfinished_ring_entry(pid_t thread_id);

// Removes the transfers whose descriptor names another inode.
void filter_by_inode(pid_t thread_id, InodeId inode_id, std::vector<Transfer>& transfers);
std::vector<iovec> read_buffer_list(pid_t thread_id, const Transfer& transfer);

}  // namespace quorumfs
