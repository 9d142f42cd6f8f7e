#pragma once

#include "fuse/node_table.h"
#include "io/task_scope.h"

namespace quorumfs {

struct MountContext;

// Bounds the memory of all SharedPages. The kernel does not report which pages it evicts, so this
// makes it write and drop those of the file with the most copies.
class PageCopyLimiter {
 public:
  PageCopyLimiter(Runtime& runtime, MountContext& context) : context_(context), scope_(runtime) {}

  // As SharedPages::record_contents(), if the file is open for writing.
  void record_contents(MountNode& node, uint64_t offset, const Buffer& data);

 private:
  // Updates `memory_bytes_`, and returns the node with the most copies, or null.
  std::shared_ptr<MountNode> measure_memory();
  Task<void> discard_pages();

  MountContext& context_;
  // An upper bound, because other code removes copies.
  uint64_t memory_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace quorumfs
