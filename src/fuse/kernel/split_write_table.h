#pragma once

#include <cstdint>

namespace quorumfs {

// A table in shared memory, with the write calls that the kernel has split and whose data is
// committed. If this process ends, the ConnectionWatchdog's process answers their remaining
// requests. The kernel would otherwise return a short count for them.
class SplitWriteTable {
 public:
  // The last request of a call that may be answered.
  struct Part {
    uint32_t thread_id = 0;
    uint32_t length = 0;
    uint64_t request_id = 0;
    uint64_t open_handle = 0;
    // The kernel's offsets of the next request, and of the end of the written data.
    uint64_t next_offset = 0;
    uint64_t written_offset = 0;
  };

  SplitWriteTable();
  SplitWriteTable(const SplitWriteTable&) = delete;
  ~SplitWriteTable();

  // It can replace the part of another thread.
  void record_part(const Part& part);
  // Call it before any further data of the thread is written.
  void remove_part(uint32_t thread_id);

  // For the watchdog's process, and async-signal-safe. It discards all other requests.
  void answer_remaining_parts(int device_descriptor);

 private:
  struct Slot;

  bool has_unfinished_call() const;

  Slot* const slots_;
  const bool may_resend_requests_;
};

}  // namespace quorumfs
