#pragma once

#include <sys/epoll.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "common/time.h"
#include "io/descriptor.h"
#include "io/network.h"

namespace quorumfs {

// Selects the ready descriptors for each iteration of an event loop. While there is a backlog of
// them, every InputClass has a share of its own. See journal/overload.md.
class Poller {
 public:
  // See EventLoop::EventLoop().
  Poller(int backlog_event_count, Duration max_iteration_duration);

  // Returns an epoll descriptor that is readable while any registered descriptor is ready.
  int get_number() const { return all_descriptors_.get_number(); }

  // `operation` is that of epoll_ctl().
  void update_registration(int operation, int descriptor, epoll_event event,
                           InputClass input_class);
  void change_class(int descriptor, epoll_event event, InputClass old_class, InputClass new_class);

  // The result is valid until the next call. It can have two events for a descriptor whose class is
  // not kDefault. The call that ends a backlog can return no event, even with `may_block`.
  // `has_deferred_items` continues a backlog, however few descriptors are ready.
  std::span<epoll_event> poll_events(bool may_block, bool has_deferred_items = false);
  bool has_backlog() const { return backlog_start_time_.has_value(); }
  // Returns whether this iteration may run more deferred items after `slice_count` slices of them.
  bool admits_deferred_slice(int slice_count) const;
  // True for a while after a lasting backlog.
  bool is_saturated(TimePoint now) const { return now < saturation_end_time_; }

 private:
  struct Share {
    InputClass input_class;
    int max_event_count;
    bool is_scaled;
    Descriptor descriptors;
  };

  void update_share(int operation, int descriptor, epoll_event event, InputClass input_class);
  void record_backlog();
  void adjust_scale(Duration iteration_duration);
  int scale_event_count(int event_count) const;

  static constexpr int kFullScale = 8;

  const int backlog_event_count_;
  const Duration max_iteration_duration_;
  Descriptor all_descriptors_;
  // Polled only during a backlog.
  std::array<Share, 3> shares_;
  std::vector<epoll_event> events_;
  std::optional<TimePoint> backlog_start_time_;
  TimePoint saturation_end_time_;
  TimePoint last_backlog_time_;
  // From 1 to kFullScale: the part of its share that new work gets.
  int scale_ = kFullScale;
  int short_iteration_count_ = 0;
};

}  // namespace quorumfs
