#include "admin/segment_closure.h"
#include "cli/cluster_command.h"
#include "cluster/map_records.h"
#include "controller/node_administration.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kProgressInterval = 5s;

class AdminDrainCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("NODE", node_text_, "Name, address or id of the node")->required();
    CLI::Option* no_wait = app.add_flag("--no-wait", returns_at_once_, "Only start the drain");
    CLI::Option* timeout =
        app.add_option("--timeout", timeout_seconds_, "Seconds to wait; default: no limit")
            ->check(CLI::Range(0.0, 1e8));
    app.add_flag("--cancel", is_cancelling_, "Return the node to service")
        ->excludes(no_wait, timeout);
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_ASSIGN_OR_RETURN(node_, resolve_node(*cluster.view.get_map(), node_text_));
    proto::DrainNodeRequest request;
    request.set_node_id(node_.node_id());
    request.set_is_draining(!is_cancelling_);
    QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster, kDrainNode, request));
    fmt::print("{} is {}.\n", node_.name(), is_cancelling_ ? "in service" : "draining");
    if (is_cancelling_ || returns_at_once_) co_return {};

    TaskScope scope(cluster.loop);
    // A location is dropped only after its segment has closed.
    scope.spawn(close_segments(cluster));
    co_return co_await wait_until_drained(cluster);
  }

  Task<Result<void>> wait_until_drained(ClusterConnection& cluster) {
    const Deadline deadline =
        timeout_seconds_ ? cluster.get_deadline(from_seconds(*timeout_seconds_)) : kNoDeadline;
    for (TimePoint next_report_time;; co_await cluster.loop.sleep_for(kPollInterval)) {
      const Result<uint64_t> segment_count = co_await count_node_segments(
          cluster.group_client, cluster.view.get_map()->partition_count(), node_.node_id(),
          cluster.get_deadline(kRequestTimeout));
      const proto::NodeRecord* node = cluster.view.find_node(node_.node_id());
      if (node != nullptr && !node->is_draining()) {
        co_return make_error(ErrorCode::kAborted, "the drain of {} was cancelled", node_.name());
      }
      const int replica_count = count_replicas(*cluster.view.get_map(), node_.node_id());
      if (segment_count == 0U && replica_count == 0) break;
      const std::string progress = segment_count
                                       ? fmt::format("{} still has {} fragments and {} replicas",
                                                     node_.name(), *segment_count, replica_count)
                                       : format_error(segment_count.error());
      if (cluster.loop.get_time() >= deadline) {
        co_return make_error(ErrorCode::kDeadlineExceeded, "{}; the drain continues", progress);
      }
      if (cluster.loop.get_time() >= next_report_time) {
        fmt::print(stderr, "{}\n", progress);
        next_report_time = cluster.get_deadline(kProgressInterval);
      }
    }
    fmt::print("{} is drained. `quorumfs admin remove {}` removes it.\n", node_.name(), node_text_);
    co_return {};
  }

  std::string node_text_;
  bool returns_at_once_ = false;
  bool is_cancelling_ = false;
  std::optional<double> timeout_seconds_;
  proto::NodeRecord node_;
};

const CommandRegistration<AdminDrainCommand> kRegistration{
    "admin drain", "Move a node's data and replicas to other nodes"};

}  // namespace
}  // namespace quorumfs
