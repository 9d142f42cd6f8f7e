#pragma once

#include "common/time.h"

namespace quorumfs {

// Returns a lower bound of the time that passes on another machine while `elapsed` passes here.
inline Duration subtract_clock_drift(Duration elapsed) {
  // The rates of two clocks are assumed to differ by at most one part in this many.
  constexpr int kClockDriftDivisor = 1000;
  return elapsed - elapsed / kClockDriftDivisor;
}

}  // namespace quorumfs
