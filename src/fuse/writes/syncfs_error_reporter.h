#pragma once

#include <fuse_lowlevel.h>

#include <string_view>

#include "io/runtime/task_scope.h"

namespace quorumfs {

struct MountContext;

// Makes syncfs(2) report a loss of buffered writes or of stores, once per descriptor.
//
// The kernel keeps an error for the whole file system only after a failed page write, and then also
// fails the next read or write of that file. So the page that fails is that of a hidden file.
class SyncfsErrorReporter {
 public:
  // Of the hidden file. The NodeTable does not have it.
  static constexpr fuse_ino_t kNodeId = UINT64_MAX;

  SyncfsErrorReporter(Runtime& runtime, MountContext& context)
      : context_(context), scope_(runtime) {}

  void report_loss();
  // Waits briefly until the kernel has the losses so far.
  Task<void> wait_for_reports();
  bool is_idle() const { return scope_.get_task_count() == 0; }
  bool has_reported_all_losses() const { return is_idle() && !has_failed_report_; }

  bool is_own_lookup(fuse_req_t request, std::string_view name) const;
  // Answers that lookup, or any request on kNodeId. Call it from the request's callback.
  void answer_request(fuse_req_t request) const;

 private:
  Task<void> run_reports();

  MountContext& context_;
  bool has_unreported_loss_ = false;
  // Of the last report.
  bool has_failed_report_ = false;
  TaskScope scope_;
};

}  // namespace quorumfs
