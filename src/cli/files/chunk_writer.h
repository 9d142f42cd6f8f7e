#pragma once

#include <vector>

#include "cli/files/transfer.h"
#include "client/transient_error.h"

namespace quorumfs {

// Writes chunks, and narrows the window of bytes in flight while writes fail. The deadline of a
// write is fixed, so on a slow network a wide window would make all of them miss it.
class ChunkWriter {
 public:
  explicit ChunkWriter(Client& client) : client_(client) {}

  // Writing the same bytes to the same offset again is safe, whatever the outcome of an attempt.
  Task<Result<void>> write_chunk(FileHandle handle, uint64_t offset, Buffer data) {
    Runtime& runtime = client_.get_runtime();
    Deadline retry_deadline = kNoDeadline;
    while (true) {
      std::optional<Semaphore::Permit> permit = co_await window_.acquire(data.size());
      const Result<WriteResult> result = co_await client_.write_file(handle, offset, data);
      if (result) {
        if (++success_count_ % kSuccessesPerWidening == 0) widen_window();
        co_return Result<void>{};
      }
      retry_deadline = std::min(retry_deadline, runtime.get_time() + kRetryTimeout);
      if (!is_transient_error(result.error()) || runtime.get_time() >= retry_deadline) {
        co_return Failure(result.error());
      }
      narrow_window(*std::exchange(permit, std::nullopt), data.size());
      co_await runtime.sleep_for(runtime.add_jitter(kRetryDelay));
    }
  }

 private:
  // Counted from a chunk's first failure.
  static constexpr Duration kRetryTimeout = 10s;
  static constexpr Duration kRetryDelay = 300ms;
  static constexpr uint64_t kSuccessesPerWidening = 8;
  static constexpr uint64_t kWindowBytes = kChunkConcurrency * kTransferChunkBytes;

  // Keeps `permit`, unless that would leave no room for one chunk.
  void narrow_window(Semaphore::Permit permit, uint64_t byte_count) {
    if (withheld_bytes_ + byte_count + kTransferChunkBytes > kWindowBytes) return;
    withheld_bytes_ += byte_count;
    withheld_permits_.emplace_back(std::move(permit), byte_count);
  }

  void widen_window() {
    if (withheld_permits_.empty()) return;
    withheld_bytes_ -= withheld_permits_.back().second;
    withheld_permits_.pop_back();
  }

  Client& client_;
  Semaphore window_{kWindowBytes};
  std::vector<std::pair<Semaphore::Permit, uint64_t>> withheld_permits_;
  uint64_t withheld_bytes_ = 0;
  uint64_t success_count_ = 0;
};

}  // namespace quorumfs
