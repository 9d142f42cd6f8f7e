#pragma once

#include <limits>
#include <optional>
#include <string>

#include "common/result.h"
#include "io/sync.h"
#include "rpc/saturation_estimate.h"

namespace quorumfs {

// Limits one client's writes in flight to a resource that it shares with other clients, so that
// the resource's queue stays well below the write deadline. Excess writes wait here in arrival
// order, and are refused before they have cost the cluster anything.
//
// The window is unlimited until a latency exceeds the target or the nodes report saturation. It
// then keeps the mean latency at the target. A smaller window has a higher target, which makes the
// windows of all clients converge to one size. Below one write, the window is a duty cycle: a pause
// follows each write. See journal/overload.md.
class CongestionWindow {
 public:
  // The window when a write started.
  struct InitialState {
    double size;
    uint64_t write_count;
  };

  // Counts as one write in flight until it is destroyed. Must not outlive the window.
  class Permit {
   public:
    explicit Permit(CongestionWindow& window)
        : window_(&window), initial_state_{window.size_, ++window.write_count_} {}
    Permit(Permit&& other) noexcept
        : window_(std::exchange(other.window_, nullptr)), initial_state_(other.initial_state_) {}
    ~Permit();

    bool is_duty_cycle() const { return initial_state_.size < 1; }

    // Adjusts the window to the `latency` with which the resource produced `result`.
    // `is_retrying_refusals` means that other requests are waiting for a retry after kOverloaded.
    template <typename T>
    void record_result(const Result<T>& result, Duration latency,
                       bool is_retrying_refusals = false) const {
      window_->adjust_size(initial_state_, latency,
                           result ? std::nullopt : std::optional(result.error().code),
                           is_retrying_refusals);
    }

    // For a window that several resources share: without saturation, a slow or failed one must not
    // limit the others, so the window only grows.
    template <typename T>
    void record_result_if_saturated(const Result<T>& result, Duration latency) const {
      window_->is_saturated() ? record_result(result, latency) : record_result(Result<void>(), 0s);
    }

   private:
    CongestionWindow* window_;
    InitialState initial_state_;
  };

  // `latency_target` applies to a large window; 0 admits every write. It is lower while
  // `saturation`, which may be null, is reported: latency alone cannot tell a queue from a slow
  // network or disk.
  CongestionWindow(Runtime& runtime, std::string resource_name, Duration latency_target,
                   const SaturationEstimate* saturation = nullptr);

  // Waits for as long as the write can still be expected to end by `deadline`.
  // Errors: kOverloaded, only while recent latencies are near the target or above it.
  Task<Result<Permit>> acquire_permit(Deadline deadline);

 private:
  struct Waiter : ListHook {
    std::optional<Permit> permit;
    WaitQueue granted;
  };

  void update_saturation();
  bool is_saturated() const;
  bool has_capacity() const;
  Duration get_regular_target(double size) const;
  Duration get_current_target(double size) const;
  void grant_permits();
  void adjust_size(InitialState initial, Duration latency, std::optional<ErrorCode> error,
                   bool is_retrying_refusals);

  Runtime& runtime_;
  const std::string resource_name_;
  const Duration min_latency_target_;
  const SaturationEstimate* const saturation_;
  double size_ = std::numeric_limits<double>::infinity();
  uint64_t write_count_ = 0;
  // At the last call of acquire_permit().
  bool was_saturated_ = false;
  // Until then, saturation counts as a continuation of the last one.
  TimePoint saturation_end_time_;
  // When the window becomes unlimited again. Set only after saturation has limited it.
  std::optional<TimePoint> reset_time_;
  // Consecutive writes whose latency exceeded the target.
  uint64_t late_write_count_ = 0;
  // Since when all latencies have been well below the target; kNoDeadline if the last was not.
  TimePoint congestion_end_time_;
  IntrusiveList<Waiter> waiters_;
  // Scheduled during the pause that follows a write while `size_` is below 1.
  Callback pause_timer_{[this] { grant_permits(); }};
  prometheus::Counter& delayed_write_counter_;
};

}  // namespace quorumfs
