#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "client/data/read_deadline.h"
#include "io/runtime/sync.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// The congestion window of a client's reads. It admits the bytes that were recently delivered in
// 250 ms, and bounds the memory of the responses. Each Lane has its own queue.
class ReadWindow {
 public:
  // A whole stripe, so that a sequential reader uses ten nodes even while they are busy.
  static constexpr uint64_t kMinLimitBytes = 5 << 20;

  // The share of one batch. Must not outlive the window.
  class Permit : public ListHook {
   public:
    enum class State {
      // Counts against the window.
      kActive,
      // Waits in the queues of busy nodes, and so counts only for the batches of its segment.
      kDeferred,
      // Waits for silent nodes, and counts only as memory.
      kStalled,
    };

    Permit(ReadWindow& window, Lane lane, SegmentId segment_id, uint64_t length,
           uint64_t memory_bytes);
    Permit(const Permit&) = delete;
    ~Permit();

    // Call once. Extends `deadline` while other batches make progress. Errors: kUnavailable.
    Task<Result<void>> wait_for_admission(ReadDeadline& deadline);
    void set_state(State state);
    // With `is_rate_sample` false, the latency is that of a few nodes and does not adapt the limit.
    void record_success(bool is_rate_sample);

   private:
    friend class ReadWindow;

    // `sign` is 1 or -1.
    void count_bytes(int64_t sign);

    ReadWindow& window_;
    const Lane lane_;
    const SegmentId segment_id_;
    const uint64_t length_;
    const uint64_t memory_bytes_;
    State state_ = State::kActive;
    TimePoint admission_time_;
    uint64_t initial_delivered_bytes_ = 0;
    Event admitted_;
  };

  explicit ReadWindow(Runtime& runtime) : runtime_(runtime) {}

  // That of Lane::kBulk. Small reads have a quarter of it.
  uint64_t get_limit_bytes() const { return limit_bytes_; }
  // When a read that had waited for long last made progress. That explains the wait of the others.
  TimePoint get_slow_progress_time() const { return slow_progress_time_; }
  void record_slow_progress(TimePoint time) {
    slow_progress_time_ = std::max(slow_progress_time_, time);
  }
  // Waits for `event`, and extends `deadline` while reads make slow progress.
  Task<bool> wait_for_event(Event& event, ReadDeadline& deadline) const;

 private:
  struct LaneState {
    uint64_t active_bytes = 0;
    uint64_t memory_bytes = 0;
    absl::btree_map<SegmentId, uint64_t> deferred_bytes;
    IntrusiveList<Permit> waiters;
  };

  LaneState& get_lane_state(Lane lane) { return lanes_[static_cast<int>(lane)]; }
  void admit_waiters(Lane lane);

  Runtime& runtime_;
  uint64_t limit_bytes_ = kMinLimitBytes;
  uint64_t delivered_bytes_ = 0;
  TimePoint slow_progress_time_;
  std::array<LaneState, kLaneCount> lanes_;
};

}  // namespace quorumfs
