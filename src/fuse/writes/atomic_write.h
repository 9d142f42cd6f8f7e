// Applies one write to the cluster or to a buffer, in order with the kernel's pages.
#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// How long a write waits for the update of the kernel's size.
inline constexpr Duration kSizeUpdateTimeout = 1s;
// For the calls that do not have the deadline of a write.
inline constexpr Duration kInvalidationTimeout = 10s;

struct WriteArguments {
  uint64_t request_id = 0;
  uint64_t open_handle = 0;
  uint64_t offset = 0;
  Buffer data;
  SetIdBits set_id_bits = SetIdBits::kKeep;
  bool may_be_buffered = true;
  // Where the kernel expects an append to start.
  uint64_t kernel_offset = UINT64_MAX;

  Range get_possible_range() const {
    return kernel_offset == UINT64_MAX ? Range{offset, offset + data.size()}
                                       : Range{kernel_offset, UINT64_MAX};
  }
};

Task<Result<void>> invalidate_with_timeout(MountContext& context, const MountNode& node,
                                           PageAccessQueue::Access& change);
// Writes or buffers all of the data, or none.
Task<Result<void>> write_atomically(KernelRequest& request, WriteArguments write);
// `write.offset` is the offset in the request, also for an append.
KernelRequest::Handler reply_to_write(KernelRequest& request, const WriteArguments& write,
                                      size_t length);

}  // namespace quorumfs
