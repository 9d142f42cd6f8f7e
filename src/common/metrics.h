#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

#include <map>
#include <memory>
#include <string>

namespace prometheus {
class Registry;
}

namespace quorumfs {

// The Prometheus metrics of one runtime. Names get the prefix "quorumfs_". The same name and
// labels always return the same object; look it up once and keep the reference. Thread-safe.
class Metrics {
 public:
  Metrics();

  prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                   const prometheus::Labels& labels = {});
  prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                               const prometheus::Labels& labels = {});
  // Ends the export of `gauge`, which get_gauge() has returned for `name`, and destroys it.
  void remove_gauge(const std::string& name, prometheus::Gauge& gauge);
  // Observations are in seconds.
  prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                               const prometheus::Labels& labels = {});

  // Returns every counter and gauge, keyed as name or name{label="value"}, without the prefix.
  std::map<std::string, double> get_values() const;
  const std::shared_ptr<prometheus::Registry>& get_registry() const { return registry_; }

 private:
  std::shared_ptr<prometheus::Registry> registry_;
};

}  // namespace quorumfs
