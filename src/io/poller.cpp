#include "io/poller.h"

#include <algorithm>

#include "common/check.h"

namespace quorumfs {
namespace {

// A backlog begins with this many ready descriptors, unless `backlog_event_count` is higher.
constexpr int kMinBacklogEventCount = 64;
// A backlog of this duration counts as saturation for kSaturationPeriod.
constexpr Duration kSaturatingBacklogDuration = 50ms;
constexpr Duration kSaturationPeriod = 2s;
// This many iterations of less than half the maximum duration raise the scale by one.
constexpr int kShortIterationsPerStep = 4;

Descriptor create_epoll_descriptor() {
  return Descriptor(throw_on_failure(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
}

void control_epoll(const Descriptor& epoll, int operation, int descriptor, epoll_event event) {
  const int return_value = ::epoll_ctl(epoll.get_number(), operation, descriptor, &event);
  if (operation != EPOLL_CTL_DEL) throw_on_failure(return_value, "epoll_ctl");
}

int wait_for_events(const Descriptor& epoll, epoll_event* events, int max_count, bool may_block) {
  int event_count = -1;
  // A wait is interrupted when the process continues after SIGSTOP.
  for (int timeout_ms = may_block ? -1 : 0; event_count < 0; timeout_ms = 0) {
    event_count = ::epoll_wait(epoll.get_number(), events, max_count, timeout_ms);
    QFS_CHECK(event_count >= 0 || errno == EINTR);
  }
  return event_count;
}

}  // namespace

Poller::Poller(int backlog_event_count, Duration max_iteration_duration)
    : backlog_event_count_(backlog_event_count),
      max_iteration_duration_(max_iteration_duration),
      all_descriptors_(create_epoll_descriptor()),
      // A handshake costs as much as several requests. Reading kControl costs little, because the
      // requests that may wait are deferred.
      shares_{{{InputClass::kConnectionSetup, 8, /*is_scaled=*/true, create_epoll_descriptor()},
               {InputClass::kControl, 128, /*is_scaled=*/false, create_epoll_descriptor()},
               {InputClass::kCompletion, 64, /*is_scaled=*/false, create_epoll_descriptor()}}} {
  int capacity = std::max(backlog_event_count, kMinBacklogEventCount);
  for (const Share& share : shares_) capacity += share.max_event_count;
  events_.resize(capacity);
}

void Poller::update_registration(int operation, int descriptor, epoll_event event,
                                 InputClass input_class) {
  control_epoll(all_descriptors_, operation, descriptor, event);
  update_share(operation, descriptor, event, input_class);
}

void Poller::change_class(int descriptor, epoll_event event, InputClass old_class,
                          InputClass new_class) {
  update_share(EPOLL_CTL_DEL, descriptor, event, old_class);
  update_share(EPOLL_CTL_ADD, descriptor, event, new_class);
}

void Poller::update_share(int operation, int descriptor, epoll_event event,
                          InputClass input_class) {
  const auto share = std::ranges::find(shares_, input_class, &Share::input_class);
  if (share != shares_.end()) control_epoll(share->descriptors, operation, descriptor, event);
}

std::span<epoll_event> Poller::poll_events(bool may_block, bool has_deferred_items) {
  const int max_count = backlog_start_time_ ? scale_event_count(backlog_event_count_)
                                            : std::max(backlog_event_count_, kMinBacklogEventCount);
  // A blocking wait returns at least one event, which would continue a backlog with max_count=1.
  int event_count = wait_for_events(all_descriptors_, events_.data(), max_count,
                                    may_block && !backlog_start_time_);
  if (event_count < max_count && !has_deferred_items) {
    backlog_start_time_.reset();
  } else {
    record_backlog();
    for (const Share& share : shares_) {
      const int share_count =
          share.is_scaled ? scale_event_count(share.max_event_count) : share.max_event_count;
      event_count += wait_for_events(share.descriptors, &events_[event_count], share_count,
                                     /*may_block=*/false);
    }
  }
  return std::span(events_).first(event_count);
}

// The scale follows only in the next iteration, which is too late for the first of a backlog.
bool Poller::admits_deferred_slice(int slice_count) const {
  return slice_count == 0 || (slice_count < scale_ &&
                              BootClock::now() - last_backlog_time_ < max_iteration_duration_ / 2);
}

void Poller::record_backlog() {
  const TimePoint now = BootClock::now();
  if (backlog_start_time_) {
    adjust_scale(now - last_backlog_time_);
  } else {
    backlog_start_time_ = now;
    scale_ = kFullScale;
  }
  last_backlog_time_ = now;
  if (now - *backlog_start_time_ >= kSaturatingBacklogDuration) {
    saturation_end_time_ = now + kSaturationPeriod;
  }
}

// Work in progress needs several iterations, so it must not wait for much new work in each.
void Poller::adjust_scale(Duration iteration_duration) {
  if (iteration_duration > max_iteration_duration_) {
    scale_ =
        std::max(static_cast<int>(scale_ / (1 + iteration_duration / max_iteration_duration_)), 1);
    short_iteration_count_ = 0;
  } else if (iteration_duration < max_iteration_duration_ / 2 &&
             ++short_iteration_count_ == kShortIterationsPerStep) {
    scale_ = std::min(scale_ + 1, kFullScale);
    short_iteration_count_ = 0;
  }
}

int Poller::scale_event_count(int event_count) const {
  return std::max(event_count * scale_ / kFullScale, 1);
}

}  // namespace quorumfs
