#include "node/metrics_endpoint.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <filesystem>
#include <mutex>

#include "io/process/process_usage.h"
#include "io/store/rocksdb_store.h"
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
  const ProcessUsage usage = get_process_usage(getpid());
  prometheus::Counter& cpu_seconds =
      metrics.get_counter("process_cpu_seconds_total", "User and system CPU time");
  cpu_seconds.Increment(usage.cpu_seconds - cpu_seconds.Value());
  metrics.get_gauge("process_resident_memory_bytes", "Resident memory").Set(usage.resident_bytes);

  const RocksDbMemoryUsage rocksdb_usage = get_rocksdb_memory_usage();
  metrics.get_gauge("process_memtable_bytes", "Memory of RocksDB's memtables")
      .Set(rocksdb_usage.memtable_bytes);
  metrics.get_gauge("process_block_cache_bytes", "Memory of RocksDB's block cache")
      .Set(rocksdb_usage.block_cache_bytes);

  std::error_code error;
  metrics.get_gauge("process_open_fds", "Open file descriptors")
      .Set(std::distance(std::filesystem::directory_iterator("/proc/self/fd", error), {}));
}

}  // namespace quorumfs
