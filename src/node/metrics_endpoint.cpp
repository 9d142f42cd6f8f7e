#include "node/metrics_endpoint.h"

#include <prometheus/exposer.h>
#include <prometheus/registry.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <mutex>

namespace quorumfs {
namespace {

class SamplingCollectable final : public prometheus::Collectable {
 public:
  explicit SamplingCollectable(Metrics& metrics) : metrics_(metrics) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    update_process_metrics(metrics_);
    return metrics_.get_registry()->Collect();
  }

 private:
  Metrics& metrics_;
};

struct MetricsEndpoint {
  MetricsEndpoint(Metrics& metrics, const std::string& address)
      : collectable(std::make_shared<SamplingCollectable>(metrics)),
        exposer({"listening_ports", address, "num_threads", "1", "request_timeout_ms", "2000"}) {
    exposer.RegisterCollectable(collectable);
  }

  std::shared_ptr<prometheus::Collectable> collectable;
  prometheus::Exposer exposer;
};

}  // namespace

Result<std::shared_ptr<void>> start_metrics_endpoint(Metrics& metrics, const std::string& address) {
  if (address.empty()) return nullptr;
  try {
    return std::make_shared<MetricsEndpoint>(metrics, address);
  } catch (const std::exception&) {
    return make_error(ErrorCode::kUnavailable,
                      "cannot listen on metrics_address {}: the port is in use, or the address is "
                      "not one of this machine",
                      address);
  }
}

void update_process_metrics(Metrics& metrics) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  prometheus::Counter& cpu_seconds =
      metrics.get_counter("process_cpu_seconds_total", "User and system CPU time");
  cpu_seconds.Increment(static_cast<double>(std::clock()) / CLOCKS_PER_SEC - cpu_seconds.Value());

  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  metrics.get_gauge("process_resident_memory_bytes", "Resident memory")
      .Set(resident_pages * getpagesize());

  std::error_code error;
  metrics.get_gauge("process_open_fds", "Open file descriptors")
      .Set(std::distance(std::filesystem::directory_iterator("/proc/self/fd", error), {}));
}

}  // namespace quorumfs
