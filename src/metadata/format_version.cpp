#include "metadata/format_version.h"

#include "metadata/proposal.h"

namespace quorumfs {
namespace {

constexpr Duration kProposalTimeout = 5s;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

Task<Result<void>> raise_format_version(Replica& replica, const Partition& partition,
                                        FeatureVersion version, Deadline deadline) {
  if (partition.get_format_version() >= version) co_return {};
  proto::PartitionCommand command;
  command.set_raise_format_version(version);
  Result<proto::Empty> result = co_await propose_command(replica, std::move(command), deadline);
  // The caller has not proposed its own command yet, so its outcome is definite.
  if (has_error(result, ErrorCode::kOutcomeUnknown)) result.error().code = ErrorCode::kUnavailable;
  co_return result.map([](const proto::Empty&) {});
}

Task<Result<void>> require_feature(Replica& replica, const Partition& partition, ClusterView& view,
                                   Feature feature, Deadline deadline) {
  // The partition can be ahead of this node's map.
  if (partition.get_tables().has_feature(feature)) co_return {};
  QFS_CO_RETURN_IF_ERROR(view.check_feature(feature));
  co_return co_await raise_format_version(replica, partition, view.get_cluster_version(), deadline);
}

Task<void> follow_cluster_version(Replica& replica, const Partition& partition, ClusterView& view) {
  Runtime& runtime = replica.get_runtime();
  while (true) {
    co_await view.get_change_queue().wait_until(
        [&] { return view.get_cluster_version() > partition.get_format_version(); });
    if (!co_await raise_format_version(replica, partition, view.get_cluster_version(),
                                       runtime.get_time() + kProposalTimeout)) {
      co_await runtime.sleep_for(runtime.add_jitter(kRetryDelay));
    }
  }
}

}  // namespace quorumfs
