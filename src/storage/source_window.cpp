#include "storage/source_window.h"

#include "storage/fragment_fetch.h"

namespace quorumfs {
namespace {

// The responses of 13 sources then take half of kFragmentFetchTimeout at 3 Mbit/s.
constexpr uint64_t kMinLengthLimit = 128 << 10;
// The limit after the first timeout. It ends once it has grown to kMaxLengthLimit.
constexpr uint64_t kInitialLengthLimit = 512 << 10;
constexpr uint64_t kMaxLengthLimit = 16 << 20;
constexpr uint64_t kConcurrentReadCount = 4;
// Only faster reads raise the limit, which thus stays far below the one that causes timeouts.
constexpr Duration kFastReadDuration = kFragmentFetchTimeout / 5;

}  // namespace

SourceWindow::Read::Read(SourceWindow& window, uint64_t length)
    : window_(window), length_(length), start_time_(window.runtime_.get_time()) {
  window_.pending_length_ += length_;
}

SourceWindow::Read::~Read() {
  window_.pending_length_ -= length_;
  window_.read_finished_.notify_all();
}

void SourceWindow::Read::record_outcome(bool has_succeeded) {
  const TimePoint now = window_.runtime_.get_time();
  std::optional<uint64_t>& limit = window_.length_limit_;
  if (has_succeeded && limit && now - start_time_ < kFastReadDuration) {
    *limit += length_ / 2;
    if (*limit >= kMaxLengthLimit) limit.reset();
  } else if (!has_succeeded && now - start_time_ >= kFragmentFetchTimeout / 2 &&
             start_time_ >= window_.decrease_time_) {
    limit = std::clamp(limit.value_or(kMaxLengthLimit) / 2, kMinLengthLimit, kInitialLengthLimit);
    window_.decrease_time_ = now;
  }
}

uint64_t SourceWindow::get_max_read_length() const {
  return length_limit_ ? *length_limit_ / kConcurrentReadCount : UINT64_MAX;
}

Task<bool> SourceWindow::wait_for_space(Deadline deadline) {
  co_return co_await read_finished_.wait_until(
      [this] { return pending_length_ < length_limit_.value_or(UINT64_MAX); }, deadline);
}

}  // namespace quorumfs
