// Matches read and write requests with the transfers that their callers have submitted, to learn
// what the requests leave out. Without a match, a request stands for itself.
#pragma once

#include <tuple>

#include "common/buffer.h"
#include "fuse/caller/call_transfers.h"

namespace quorumfs {

struct TransferRequest {
  uint64_t get_end_offset() const { return offset + data.size(); }

  InodeId inode_id = 0;
  // In an append, this is the size that the kernel last saw.
  uint64_t offset = 0;
  // The descriptor's O_* flags.
  int file_flags = 0;
  // See KernelSession::uses_async_dio().
  bool uses_async_dio = false;
  // Empty in a read.
  Buffer data;
  // The kernel's size of the file can have been `offset`.
  bool is_at_possible_size = false;
  // It can have been at least get_end_offset(). Otherwise the thread waits in the write's call.
  bool may_be_within_size = false;
  // It starts where an unfinished append of the thread to the inode has ended.
  bool follows_append = false;
  // That append may have been an overwrite at the end of the file.
  bool follows_ambiguous_write = false;
  // Of the thread's later write requests that are queued for the file.
  uint64_t later_length = 0;
  // An earlier write through the handle at `offset` had WriteMatch::may_use_file_offset. In a read,
  // it repeats the last one.
  bool is_at_unadvanced_offset = false;
  // 0 in a write.
  uint64_t read_length = 0;
};

// Returns whether the kernel sends all parts of an AIO or io_uring call at once, and does not
// advance the file offset. Otherwise the call's thread waits for each part.
bool takes_asynchronous_path(const TransferRequest& request);
// Returns whether the kernel can have split a call of `buffer_count` buffers after `write`.
bool may_have_next_part(const TransferRequest& write, uint64_t buffer_count);

// kAmbiguous can be an append or an overwrite, which agree only at the end of the file.
enum class WriteKind { kOverwrite, kAppend, kAmbiguous };

struct WriteMatch {
  WriteKind kind = WriteKind::kOverwrite;
  // The request is known to come from AIO or io_uring.
  bool is_asynchronous = false;
  // It is known to be a whole call.
  bool is_complete = false;
  // Of an append that the kernel may have split, if it is known.
  std::optional<uint64_t> call_length;
  // From the start of an asynchronous request to the end of its call, or 0 if that is unknown.
  uint64_t min_remaining_length = 0;
  // It may come from an unreadable entry of io_uring with offset -1.
  bool may_use_file_offset = false;
  // The matching transfers that start with the request and may be unfinished, with their lengths.
  std::vector<std::pair<Transfer, uint64_t>> candidates;
};

// Follows the descriptor's O_APPEND, unless `write` was submitted with RWF_APPEND or RWF_NOAPPEND.
// Errors: kNotSupported if an io_submit(2) has both kinds of write to the inode, for a write at a
// file offset that io_uring does not advance.
Task<Result<WriteMatch>> classify_write(CallerInspector& inspector, SystemCall call,
                                        TransferRequest write);

// Returns whether the write's thread waits in a call that certainly has an explicit offset.
bool keeps_file_offset(const SystemCall& call, const TransferRequest& write,
                       const WriteMatch& match);

// The requests of the last read through a handle.
class LastRead {
 public:
  // Returns whether the request repeats one of them.
  bool record_request(uint64_t offset, uint64_t length);
  auto get_state_fields() { return std::tie(first_offset_, last_offset_, next_offset_); }

 private:
  uint64_t first_offset_ = UINT64_MAX;
  uint64_t last_offset_ = 0;
  // Present if the kernel can have split the call there.
  std::optional<uint64_t> next_offset_;
};

// Errors: kNotSupported for a read of io_uring at a file offset that the kernel would not advance.
Task<Result<void>> check_read_offset(CallerInspector& inspector, SystemCall call,
                                     TransferRequest read);

struct CallData {
  // The bytes of a request and of the call's next ones, up to kMaxWriteLength.
  Buffer data;
  // From the start of the request to the end of the call.
  uint64_t remaining_length = 0;
};

// Returns nullopt unless `write` has the bytes at `position` of a synchronous `call`.
// Errors of this and of classify_write(): kInterrupted if the write would deadlock with an mmap(2).
Task<Result<std::optional<CallData>>> read_call_data(CallerInspector& inspector, SystemCall call,
                                                     TransferRequest write, bool is_append,
                                                     uint64_t position);
// The same for the first request of an AIO or io_uring write whose thread waits for each part.
// Errors: also kNotSupported if the call may have further parts, which cannot be read.
Task<Result<CallData>> read_submitted_data(CallerInspector& inspector, SystemCall call,
                                           TransferRequest write, WriteMatch match);

}  // namespace quorumfs
