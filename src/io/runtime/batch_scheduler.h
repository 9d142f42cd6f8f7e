#pragma once

#include <cstddef>

#include "common/latency_estimate.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Makes concurrent requests start in the same iteration of the event loop, so that they share
// packets and journal writes.
//
// Nothing waits while only a few requests are in flight. Otherwise new requests wait until they
// are as many as those in flight, which both arrivals and completions bring about. A request stops
// counting as in flight after `max_delay` or half of the mean latency, whichever is longer. A slow
// one delays others by at most that long, and batches grow with the queues of the nodes.
class BatchScheduler {
 public:
  // A request, from before it is sent until its response. It must not outlive the scheduler.
  class Request : public ListHook {
   public:
    explicit Request(BatchScheduler& scheduler) : scheduler_(scheduler) {}
    Request(const Request&) = delete;
    ~Request();

    // Call it once. Requests resume in the order of their calls.
    Task<void> wait_until_sendable();

   private:
    friend class BatchScheduler;

    BatchScheduler& scheduler_;
    TimePoint start_time_;
    // kNoDeadline while the request waits.
    TimePoint expiry_time_ = kNoDeadline;
  };

  // With a `max_delay` of 0, no request waits.
  BatchScheduler(Runtime& runtime, Duration max_delay) : runtime_(runtime), max_delay_(max_delay) {}

 private:
  void start_batch_if_due();

  Runtime& runtime_;
  const Duration max_delay_;
  // Both are in order of arrival.
  IntrusiveList<Request> waiting_requests_;
  IntrusiveList<Request> in_flight_requests_;
  LatencyEstimate latency_{0s};
  size_t waiting_count_ = 0;
  size_t in_flight_count_ = 0;
  WaitQueue batch_started_;
  Callback idle_callback_{[this] { start_batch_if_due(); }};
  Callback expiry_timer_{[this] { runtime_.schedule_when_idle(idle_callback_); }};
};

}  // namespace quorumfs
