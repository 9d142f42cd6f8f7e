#pragma once

#include <sys/types.h>

#include <tuple>

#include "common/ids.h"
#include "common/result.h"
#include "common/token_bucket.h"
#include "io/runtime/runtime.h"

namespace quorumfs {

// The file of a request, and the program for which it is made.
struct RequestOrigin {
  auto get_state_fields() { return std::tie(inode_id, uid, thread_id, generation); }

  InodeId inode_id = 0;
  uid_t uid = 0;
  pid_t thread_id = 0;
  uint64_t generation = 0;
};

// Logs the causes of one kind of failure, which an errno cannot carry. Failures beyond the rate
// limit are counted, and their count is logged a second later.
class FailureLog {
 public:
  // Each message starts with `description`.
  FailureLog(Runtime& runtime, std::string description);
  FailureLog(const FailureLog&) = delete;
  ~FailureLog() { report_omitted_failures(); }

  void record_failure(const RequestOrigin& origin, const Error& error);

 private:
  void report_omitted_failures();

  Runtime& runtime_;
  const std::string description_;
  TokenBucket message_tokens_;
  uint64_t omitted_count_ = 0;
  Callback report_callback_{[this] { report_omitted_failures(); }};
};

}  // namespace quorumfs
