#include "cli/dashboard/activity_summary.h"

#include <algorithm>
#include <map>

#include "cluster/client_activity.h"

namespace quorumfs {
namespace {

constexpr size_t kListedClientCount = 10;
constexpr Duration kRequestTimeout = 1500ms;

struct Rates {
  void add_activity(const proto::ClientActivity& activity) {
    const double seconds = activity.interval_ms() / 1000.0;
    for (const auto& [bucket, count] : activity.write_counts()) {
      writes_by_bucket[bucket] += count / seconds;
      writes += count / seconds;
    }
    written_bytes += activity.written_bytes() / seconds;
    read_bytes += activity.read_bytes() / seconds;
    failed_writes += activity.failed_write_count() / seconds;
  }

  // Returns null without writes.
  Json get_quantile_ms(double quantile) const {
    double cumulative_writes = 0;
    for (const auto& [bucket, bucket_writes] : writes_by_bucket) {
      cumulative_writes += bucket_writes;
      if (cumulative_writes >= quantile * writes) return get_bucket_upper_bound_ms(bucket);
    }
    return nullptr;
  }

  Json to_json() const {
    return {{"writes_per_second", writes},
            {"failed_writes_per_second", failed_writes},
            {"written_bytes_per_second", written_bytes},
            {"read_bytes_per_second", read_bytes},
            {"p50_ms", get_quantile_ms(0.5)},
            {"p99_ms", get_quantile_ms(0.99)},
            {"p999_ms", get_quantile_ms(0.999)}};
  }

  std::map<uint32_t, double> writes_by_bucket;
  double writes = 0;
  double failed_writes = 0;
  double written_bytes = 0;
  double read_bytes = 0;
};

double sum_byte_rates(const Json& client) {
  return client["written_bytes_per_second"].get<double>() +
         client["read_bytes_per_second"].get<double>();
}

Json select_busiest_clients(std::vector<Json> clients, auto get_load) {
  std::ranges::sort(clients, std::greater(), get_load);
  clients.resize(std::min(clients.size(), kListedClientCount));
  return clients;
}

}  // namespace

Task<Json> collect_activity_summary(ClusterConnection& cluster) {
  std::vector<Task<Result<proto::ClientActivityList>>> calls;
  for (const proto::NodeRecord& node : cluster.view.get_map()->nodes()) {
    if (node.state() != proto::NODE_STATE_UP) continue;
    calls.push_back(cluster.rpc_client.call({node.address(), node.node_id()}, kGetActivity, {},
                                            cluster.get_deadline(kRequestTimeout)));
  }
  const auto lists = co_await run_all(std::move(calls));

  // A client that changes its node is briefly listed by both.
  std::map<uint64_t, const proto::ClientActivity*> activities;
  for (const Result<proto::ClientActivityList>& list : lists) {
    if (!list) continue;
    for (const auto& activity : list->clients()) activities[activity.client_id()] = &activity;
  }
  Rates total;
  // The clients of one process have one name.
  std::map<std::string, Rates> rates_by_name;
  for (const auto& [client_id, activity] : activities) {
    total.add_activity(*activity);
    rates_by_name[activity->name()].add_activity(*activity);
  }
  std::vector<Json> clients;
  for (const auto& [name, rates] : rates_by_name) {
    clients.push_back(rates.to_json());
    clients.back()["name"] = name;
  }
  Json summary = total.to_json();
  summary["silent_node_count"] =
      std::ranges::count_if(lists, [](const auto& list) { return !list; });
  summary["active_client_count"] = activities.size();
  summary["busiest_clients"] = select_busiest_clients(clients, [](const Json& client) {
    return std::pair(client["writes_per_second"].get<double>(), sum_byte_rates(client));
  });
  summary["busiest_clients_by_bytes"] = select_busiest_clients(clients, sum_byte_rates);
  co_return summary;
}

}  // namespace quorumfs
