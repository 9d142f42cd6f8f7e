#include "common/metrics.h"

#include <fmt/format.h>
#include <prometheus/registry.h>

namespace quorumfs {
namespace {

constexpr std::string_view kPrefix = "quorumfs_";

template <typename Builder>
auto& register_family(Builder builder, prometheus::Registry& registry, const std::string& name,
                      const std::string& help) {
  return builder.Name(std::string(kPrefix) + name).Help(help).Register(registry);
}

}  // namespace

Metrics::Metrics() : registry_(std::make_shared<prometheus::Registry>()) {}

prometheus::Counter& Metrics::get_counter(const std::string& name, const std::string& help,
                                          const prometheus::Labels& labels) {
  return register_family(prometheus::BuildCounter(), *registry_, name, help).Add(labels);
}

prometheus::Gauge& Metrics::get_gauge(const std::string& name, const std::string& help,
                                      const prometheus::Labels& labels) {
  return register_family(prometheus::BuildGauge(), *registry_, name, help).Add(labels);
}

void Metrics::remove_gauge(const std::string& name, prometheus::Gauge& gauge) {
  register_family(prometheus::BuildGauge(), *registry_, name, "").Remove(&gauge);
}

prometheus::Histogram& Metrics::get_latency_histogram(const std::string& name,
                                                      const std::string& help,
                                                      const prometheus::Labels& labels) {
  return register_family(prometheus::BuildHistogram(), *registry_, name, help)
      .Add(labels, prometheus::Histogram::BucketBoundaries{
                       0.00025, 0.0005, 0.001, 0.002, 0.004, 0.006, 0.008, 0.012, 0.016, 0.024,
                       0.032, 0.048, 0.064, 0.096, 0.125, 0.25, 0.5, 1, 2});
}

std::map<std::string, double> Metrics::get_values() const {
  std::map<std::string, double> values;
  for (const prometheus::MetricFamily& family : registry_->Collect()) {
    if (family.type == prometheus::MetricType::Histogram) continue;
    for (const prometheus::ClientMetric& metric : family.metric) {
      std::vector<std::string> labels;
      labels.reserve(metric.label.size());
      for (const auto& label : metric.label) {
        labels.push_back(fmt::format("{}=\"{}\"", label.name, label.value));
      }
      std::string key = family.name.substr(kPrefix.size());
      if (!labels.empty()) key += fmt::format("{{{}}}", fmt::join(labels, ","));
      values[key] = family.type == prometheus::MetricType::Counter ? metric.counter.value
                                                                   : metric.gauge.value;
    }
  }
  return values;
}

}  // namespace quorumfs
