#include "metadata/volumes/volume_service.h"

#include "metadata/partition_leader.h"
#include "metadata/proposal.h"

namespace quorumfs {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryDelay = 200ms;

class UsageReporter {
 public:
  explicit UsageReporter(PartitionService& partition)
      : partition_(partition), runtime_(partition.get_runtime()) {}

  Task<Result<void>> update_exceeded_quotas() {
    QFS_CO_RETURN_IF_ERROR(partition_.get_tables().check_feature(kVolumesFeature));
    QFS_CO_ASSIGN_OR_RETURN(proto::ReportUsageResponse response, co_await send_report());
    if (!response.is_accepted()) {
      QFS_CO_ASSIGN_OR_RETURN(response, co_await send_report());
    }
    if (!response.is_accepted()) co_return {};

    const ExceededQuotas& old_quotas = partition_.get_tables().quotas.get_exceeded_quotas();
    ExceededQuotas new_quotas = parse_exceeded_quotas(response.exceeded_quotas());
    if (response.is_partial()) {
      for (const auto& [key, is_byte_limit] : old_quotas) new_quotas[key] |= is_byte_limit;
    }
    if (new_quotas == old_quotas) co_return {};
    proto::PartitionCommand command;
    *command.mutable_set_exceeded_quotas() = make_exceeded_quota_list(new_quotas);
    QFS_CO_RETURN_IF_ERROR(co_await propose_command(partition_.get_replica(), std::move(command),
                                                    runtime_.get_time() + kRequestTimeout));
    co_return {};
  }

 private:
  using CounterMap = std::map<UsageKey, UsageCounters>;

  CounterMap collect_counters() const {
    CounterMap counters;
    for (const auto& [key, row] : partition_.get_tables().usage.get_rows()) {
      counters[{key.first}] += row.counters;
      const UsageKey user_key{key.first, key.second};
      if (limited_users_.contains(user_key)) counters[user_key] = row.counters;
    }
    return counters;
  }

  // Unless this report is accepted, the next one has all counters.
  Task<Result<proto::ReportUsageResponse>> send_report() {
    proto::ReportUsageRequest request;
    request.set_partition_id(partition_.get_tables().partition_id);
    request.set_catalog_token(catalog_token_);
    request.set_report_id(runtime_.get_random() | 1);
    request.set_base_report_id(std::exchange(accepted_report_id_, 0));
    for (const auto& [volume_id, volume] : partition_.get_tables().snapshots.get_volumes()) {
      if (volume.preserved_bytes() == 0) continue;
      proto::UsageRow& row = *request.add_preserved_rows();
      row.set_volume_id(volume_id);
      row.set_byte_count(volume.preserved_bytes());
    }
    CounterMap counters = collect_counters();
    CounterMap changes = counters;
    for (const auto& [key, old_counters] : std::exchange(accepted_counters_, {})) {
      // This inserts zeros for a row that has disappeared.
      if (changes[key] == old_counters) changes.erase(key);
    }
    for (const auto& [key, new_counters] : changes) {
      proto::UsageRow& row = *request.add_rows();
      key.copy_to_proto(row);
      new_counters.copy_to_proto(row);
    }

    QFS_CO_ASSIGN_OR_RETURN(proto::ReportUsageResponse response,
                            co_await partition_.get_context().group_client.call(
                                kCatalogPartitionId, kReportUsage, request,
                                runtime_.get_time() + kRequestTimeout, {.is_long_running = true}));
    if (response.is_accepted()) {
      accepted_report_id_ = request.report_id();
      accepted_counters_ = std::move(counters);
    } else if (response.catalog_token() != catalog_token_) {
      catalog_token_ = response.catalog_token();
      limited_users_.clear();
      for (const proto::UsageRow& user : response.limited_users()) {
        limited_users_.insert(UsageKey::from_proto(user));
      }
    }
    co_return response;
  }

  PartitionService& partition_;
  Runtime& runtime_;
  uint64_t catalog_token_ = 0;
  std::set<UsageKey> limited_users_;
  uint64_t accepted_report_id_ = 0;
  CounterMap accepted_counters_;
};

Task<Result<proto::GetUsageResponse>> handle_get_usage(Replica&, Partition& partition,
                                                       proto::GetUsageRequest request,
                                                       RequestContext) {
  if (!partition.get_tables().has_feature(kVolumesFeature)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the leader has not raised the format version yet");
  }
  const PartitionTables& tables = partition.get_tables();
  Result<proto::GetUsageResponse> response = tables.usage.get_usage(request);
  if (response) response->set_catalog_partition_count(tables.header.catalog_partition_count());
  if (response && request.has_volume_id()) {
    response->set_preserved_bytes(tables.snapshots.get_preserved_bytes(request.volume_id()));
  }
  co_return response;
}

Task<Result<proto::VolumeList>> handle_list_volumes(Replica&, Partition& partition,
                                                    proto::ListVolumesRequest request,
                                                    RequestContext) {
  proto::VolumeList list;
  for (const proto::VolumeRecord* record : partition.get_tables().catalog.select_records(request)) {
    *list.add_volumes() = *record;
  }
  co_return list;
}

// The result is valid until the caller suspends.
Result<UsageAggregator*> get_aggregator(const PartitionService& partition) {
  PartitionLeader* leader = partition.find_leader();
  if (leader == nullptr) return make_error(ErrorCode::kNotLeader, "leadership has moved");
  if (UsageAggregator* aggregator = leader->find_usage_aggregator()) return aggregator;
  return make_error(ErrorCode::kInvalidArgument, "partition {} has no catalog",
                    partition.get_tables().partition_id);
}

Task<Result<proto::ReportUsageResponse>> handle_report_usage(Replica& replica,
                                                             PartitionService& partition,
                                                             proto::ReportUsageRequest request,
                                                             RequestContext request_context) {
  // A sender's first report to any leader is complete. A deposed leader must not answer it, because
  // that could end a refusal which its successor has started.
  if (request.base_report_id() == 0) {
    QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(request_context.deadline));
  }
  QFS_CO_ASSIGN_OR_RETURN(UsageAggregator* const aggregator, get_aggregator(partition));
  co_return aggregator->add_report(request);
}

Task<Result<proto::VolumeStatusList>> handle_get_volume_status(Replica&,
                                                               PartitionService& partition,
                                                               proto::ListVolumesRequest request,
                                                               RequestContext) {
  QFS_CO_ASSIGN_OR_RETURN(const UsageAggregator* const aggregator, get_aggregator(partition));
  co_return aggregator->get_status(request);
}

}  // namespace

void register_volume_handlers(GroupHost& group_host) {
  group_host.register_read_handler<PartitionService>(kGetUsage, &handle_get_usage);
  group_host.register_read_handler<PartitionService>(kListVolumes, &handle_list_volumes);
  group_host.register_handler<PartitionService>(kReportUsage, &handle_report_usage);
  group_host.register_handler<PartitionService>(kGetVolumeStatus, &handle_get_volume_status);
}

Task<void> count_existing_inodes(PartitionService& partition) {
  Runtime& runtime = partition.get_runtime();
  proto::PartitionCommand command;
  command.mutable_count_usage();
  while (!partition.get_tables().usage.is_complete()) {
    if (!partition.get_tables().has_feature(kVolumesFeature) ||
        !co_await propose_command(partition.get_replica(), command,
                                  runtime.get_time() + kRequestTimeout, Priority::kBackground)) {
      co_await runtime.sleep_for(kRetryDelay);
    }
  }
}

Task<void> report_usage(PartitionService& partition) {
  UsageReporter reporter(partition);
  while (true) {
    const Result<void> result = co_await reporter.update_exceeded_quotas();
    co_await partition.get_runtime().sleep_for(result ? kReportInterval : kRetryDelay);
  }
}

}  // namespace quorumfs
