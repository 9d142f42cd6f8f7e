#pragma once

#include "io/runtime/admission_queue.h"
#include "simulation/simulator.h"

namespace quorumfs {

// Uses `turn_duration` of processor time in each turn of `flow`, until it is cancelled.
inline Task<void> occupy_queue(SimulatedHost& host, AdmissionQueue& queue,
                               AdmissionQueue::FlowKey flow, Duration turn_duration) {
  while (true) {
    co_await queue.wait_for_turn(flow, kNoDeadline);
    host.consume_processor_time(turn_duration);
  }
}

}  // namespace quorumfs
