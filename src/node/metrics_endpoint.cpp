#include "node/metrics_endpoint.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <mutex>

#include "node/http_server.h"

namespace quorumfs {

Result<std::shared_ptr<void>> start_metrics_endpoint(Metrics& metrics, const std::string& address) {
  if (address.empty()) return nullptr;
  return start_http_server(address, [&](std::string_view path) -> std::optional<HttpResponse> {
    if (path != "/metrics") return std::nullopt;
    update_process_metrics(metrics);
    return HttpResponse{"text/plain; version=0.0.4; charset=utf-8",
                        prometheus::TextSerializer().Serialize(metrics.get_registry()->Collect())};
  });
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
