#pragma once

#include "client/timeout_backoff.h"
#include "common/result.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Limits one client's writes in flight to one target, so that excess load waits in the client,
// where a refusal is definite and costs the cluster nothing.
//
// The limit is what the target acknowledges in `target_latency` at its latest rate, plus an
// allowance. The queue of any bottleneck therefore holds `target_latency` of work and one allowance
// per client, and the clients that fill their windows converge to equal rates. The allowance
// shrinks where so many clients share a bottleneck that it would make the queue too long.
class WriteWindow {
 public:
  // The share of one write. It must not outlive the window.
  class Permit : public ListHook {
   public:
    Permit(WriteWindow& window, uint64_t byte_count) : window_(window), byte_count_(byte_count) {}
    Permit(const Permit&) = delete;
    ~Permit();

    // Waits until the write may be sent, unless it is admitted already. It should end by
    // `deadline`. Errors: kOverloaded, at `deadline`.
    Task<Result<void>> wait_for_admission(Deadline deadline);
    // Keeps an admitted write's share while it is not at the target yet. The time until the next
    // wait_for_admission() is not the target's latency, and a failure in it not the target's.
    void suspend_measurement() { is_measured_ = false; }
    // Frees the share. A write that fails only destroys its permit.
    void record_success() { end_write(/*has_succeeded=*/true); }

   private:
    friend class WriteWindow;
    enum class State { kIdle, kWaiting, kInFlight };

    Duration get_timeout() const { return deadline_ - arrival_time_; }
    void start_write();
    void start_measurement();
    void end_write(bool has_succeeded);

    WriteWindow& window_;
    const uint64_t byte_count_;
    // A small write does not wait behind large ones.
    const bool is_small_ = byte_count_ <= kAllowanceBytes;
    State state_ = State::kIdle;
    bool is_measured_ = false;
    // The last write that ended before its start had timed out.
    bool follows_timeout_ = false;
    Deadline deadline_;
    TimePoint arrival_time_;
    TimePoint start_time_;
    uint64_t initial_acknowledged_bytes_ = 0;
    WaitQueue admitted_;
  };

  // What the requests of a write count for, beyond the bytes that they carry.
  static constexpr uint64_t kRequestBytes = 16 << 10;
  static constexpr uint64_t kAllowanceBytes = 8 * kRequestBytes;

  // With a `target_latency` of 0, only `max_bytes` applies. `max_backoff` limits the pause between
  // writes after timeouts. A target that discards expired requests by itself needs none.
  WriteWindow(Runtime& runtime, Duration target_latency, uint64_t max_bytes, Duration max_backoff);

  void set_target_latency(Duration target_latency) { target_latency_ = target_latency; }
  // True while writes wait that will probably be refused.
  bool has_late_writes() const { return !late_writes_.empty(); }

 private:
  double decay_rate(double bytes_per_second) const;
  uint64_t compute_limit() const;
  void admit_waiting_writes();
  void admit_burst(uint64_t limit);
  // Whether all waiting writes and those in flight would end within the timeout of `write`.
  bool can_drain_backlog(const Permit& write) const;
  TimePoint get_latest_safe_start(const Permit& write) const;
  Duration get_min_remaining_time(const Permit& write) const;
  void record_sample(const Permit& write, Duration latency, bool has_succeeded);
  void adjust_allowance(double weight);
  Duration compute_pause(const Permit& write, bool has_succeeded) const;

  Runtime& runtime_;
  Duration target_latency_;
  const uint64_t max_bytes_;
  uint64_t in_flight_bytes_ = 0;
  uint64_t small_in_flight_bytes_ = 0;
  uint64_t acknowledged_bytes_ = 0;
  // Of the write that ended last: its end, its latency and the rate of acknowledgements meanwhile.
  TimePoint sample_time_;
  Duration sample_latency_{0};
  double sample_bytes_per_second_ = 0;
  bool is_sample_timeout_ = false;
  // Over about one round trip. In slow start it is the latest sample.
  double mean_bytes_per_second_ = 0;
  // The lower one of the last two latencies, because one slow write shows no queue.
  Duration latency_{0};
  // How often the allowance has been halved.
  double allowance_exponent_ = 0;
  TimeoutBackoff backoff_;
  // Slow start resumes then, after a latency above the target.
  TimePoint slow_start_time_;
  // Both are in arrival order. The late writes would probably miss their deadlines.
  IntrusiveList<Permit> waiting_writes_;
  IntrusiveList<Permit> late_writes_;
  // Of both lists.
  uint64_t waiting_bytes_ = 0;
  Callback admission_callback_{[this] { admit_waiting_writes(); }};
  Callback burst_timer_{[this] { admit_waiting_writes(); }};
  // Scheduled during a pause. That after a large write does not apply to new small ones.
  Callback pacing_timer_{[this] { admit_waiting_writes(); }};
  bool is_pause_for_small_writes_ = false;
  prometheus::Counter& wait_counter_;
};

}  // namespace quorumfs
