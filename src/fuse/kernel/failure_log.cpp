#include "fuse/kernel/failure_log.h"

#include "common/inode_numbers.h"
#include "common/log.h"
#include "fuse/caller/caller_inspector.h"

namespace quorumfs {
namespace {

constexpr double kMessagesPerSecond = 1;
constexpr double kMaxBurstMessageCount = 100;

}  // namespace

FailureLog::FailureLog(Runtime& runtime, std::string description)
    : runtime_(runtime),
      description_(std::move(description)),
      message_tokens_(kMessagesPerSecond, kMaxBurstMessageCount) {}

void FailureLog::record_failure(const RequestOrigin& origin, const Error& error) {
  const TimePoint now = runtime_.get_time();
  if (message_tokens_.try_acquire_token(now)) {
    QFS_LOG_WARNING("{}: inode={} uid={} pid={}: {}", description_,
                    make_inode_number({origin.inode_id, origin.generation}), origin.uid,
                    read_process_id(origin.thread_id), format_error(error));
  } else if (omitted_count_++ == 0) {
    runtime_.schedule_at(report_callback_, now + 1s);
  }
}

void FailureLog::report_omitted_failures() {
  if (omitted_count_ == 0) return;
  QFS_LOG_WARNING("{}: {} more times", description_, std::exchange(omitted_count_, 0));
}

}  // namespace quorumfs
