#pragma once

#include <fuse_lowlevel.h>

#include <functional>
#include <optional>
#include <vector>

#include "common/time.h"

namespace quorumfs {

// Raises the kernel's size of a file to at least `size`. It is async-signal-safe, and can wait for
// the lock of the last page.
void raise_kernel_size(int device_descriptor, fuse_ino_t node_id, uint64_t size);

// A table in shared memory, with the sizes that the ConnectionWatchdog's process stores in the
// kernel if this process stops running. See docs/design/file-watches.md.
class PauseGuard {
 public:
  using SlotIndex = uint32_t;

  PauseGuard();
  PauseGuard(const PauseGuard&) = delete;
  ~PauseGuard();

  // Returns nullopt if the table is full.
  std::optional<SlotIndex> add_size(fuse_ino_t node_id, uint64_t size);
  // Returns the slot's size if the kernel has got it. Otherwise it will not get it.
  std::optional<uint64_t> remove_size(SlotIndex index);
  // Returns whether the watchdog has begun to store the slot's size.
  bool is_size_stored(SlotIndex index) const;
  // The sizes are stored unless the next call follows within `timeout`.
  void extend_deadline(Duration timeout);
  void set_expiry_handler(std::function<void()> handler) { expiry_handler_ = std::move(handler); }
  // Calls that handler if the deadline has passed since the last call. Call it after the receipt of
  // each request, which can already depend on such a size.
  void check_expiry();

  // For the watchdog's process, and async-signal-safe. Returns the time until its next call.
  Duration store_sizes_if_expired(int device_descriptor);

 private:
  struct Table;

  Table* const table_;
  std::vector<SlotIndex> free_indexes_;
  std::function<void()> expiry_handler_;
};

}  // namespace quorumfs
