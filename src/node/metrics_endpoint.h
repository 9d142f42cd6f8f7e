#pragma once

#include <memory>
#include <string>

#include "common/metrics.h"
#include "common/result.h"

namespace quorumfs {

// Serves `metrics` and the process's own at http://<address>/metrics, from another thread, until
// the result is destroyed. An empty `address` serves nothing.
// Errors: kUnavailable if the address cannot be bound.
Result<std::shared_ptr<void>> start_metrics_endpoint(Metrics& metrics, const std::string& address);

// Samples the CPU time, memory usage and open descriptors of this process. Thread-safe.
void update_process_metrics(Metrics& metrics);

}  // namespace quorumfs
