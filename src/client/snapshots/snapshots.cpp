#include "client/snapshots/snapshots.h"

#include <absl/strings/escaping.h>

#include "client/metadata_session.h"

namespace quorumfs {
namespace {

using Record = proto::SnapshotRecord;
using Request = proto::ChangeSnapshotsRequest;

constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;

Request make_request(Client& client, VolumeId volume_id, std::string name) {
  Request request;
  request.set_volume_id(volume_id);
  request.set_name(std::move(name));
  request.set_request_id(client.get_runtime().get_random() | 1);
  return request;
}

// Repeats `request` until it has a final result.
Task<Result<void>> change_snapshots(Client& client, Request request, Deadline deadline) {
  Runtime& runtime = client.get_runtime();
  std::string problem = "the round is unfinished";
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Result<Record> record = co_await client.get_group_client().call(
        kCatalogPartitionId, kChangeSnapshots, request, deadline, {.is_long_running = true});
    if (record) {
      if (!request.has_create_snapshot() || record->state() == Record::LISTED) co_return {};
      if (record->state() == Record::FAILED) {
        problem = record->failure_reason();
        request.set_request_id(runtime.get_random() | 1);
      }
    } else if (has_error(record, ErrorCode::kWouldBlock)) {
      problem = record.error().message;
    } else if (!is_transient_failure(record) || delay == kMinRetryDelay) {
      co_return Failure(record.error());
    }
    if (runtime.get_time() + delay >= deadline) {
      co_return make_error(ErrorCode::kDeadlineExceeded, "{}", problem);
    }
    co_await runtime.sleep_for(delay);
  }
}

}  // namespace

Task<Result<proto::SnapshotList>> list_snapshots(Client& client, VolumeId volume_id) {
  proto::ListSnapshotsRequest request;
  request.set_volume_id(volume_id);
  return client.get_metadata_session().send_query(kCatalogPartitionId, kListSnapshots, request,
                                                  client.get_operation_deadline());
}

Task<Result<Record>> find_snapshot(Client& client, VolumeId volume_id, std::string name) {
  QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotList list,
                          co_await list_snapshots(client, volume_id));
  for (const Record& record : list.snapshots()) {
    if (record.name() == name) co_return record;
  }
  co_return make_error(ErrorCode::kNotFound, "snapshot \"{}\" does not exist",
                       absl::CHexEscape(name));
}

Task<Result<SnapshotId>> find_intact_snapshot(Client& client, VolumeId volume_id,
                                              std::string name) {
  QFS_CO_ASSIGN_OR_RETURN(const Record record, co_await find_snapshot(client, volume_id, name));
  if (!record.is_damaged()) co_return record.snapshot_id();
  co_return make_error(ErrorCode::kCorruption, "snapshot \"{}\" is damaged",
                       absl::CHexEscape(name));
}

Task<Result<void>> create_snapshot(Client& client, VolumeId volume_id, std::string name,
                                   Duration timeout) {
  Request request = make_request(client, volume_id, std::move(name));
  request.mutable_create_snapshot();
  return change_snapshots(client, std::move(request), client.get_runtime().get_time() + timeout);
}

Task<Result<void>> delete_snapshot(Client& client, VolumeId volume_id, std::string name) {
  Request request = make_request(client, volume_id, std::move(name));
  request.mutable_delete_snapshot();
  return change_snapshots(client, std::move(request), client.get_operation_deadline());
}

Task<Result<void>> delete_snapshot_unless_held(Client& client, VolumeId volume_id,
                                               std::string name) {
  const Result<void> result = co_await delete_snapshot(client, volume_id, std::move(name));
  if (has_error(result, ErrorCode::kBusy) || has_error(result, ErrorCode::kNotFound)) co_return {};
  co_return result;
}

Task<Result<void>> hold_snapshot(Client& client, VolumeId volume_id, std::string name,
                                 std::string holder) {
  Request request = make_request(client, volume_id, std::move(name));
  request.set_add_holder(std::move(holder));
  return change_snapshots(client, std::move(request), client.get_operation_deadline());
}

Task<Result<void>> release_snapshot(Client& client, VolumeId volume_id, std::string name,
                                    std::string holder) {
  Request request = make_request(client, volume_id, std::move(name));
  request.set_remove_holder(std::move(holder));
  return change_snapshots(client, std::move(request), client.get_operation_deadline());
}

Task<Result<void>> replace_snapshot_holder(Client& client, VolumeId volume_id, std::string name,
                                           std::string old_holder, std::string new_holder) {
  Request request = make_request(client, volume_id, name);
  request.set_add_holder(std::move(new_holder));
  request.set_replaced_holder(old_holder);
  QFS_CO_RETURN_IF_ERROR(
      co_await change_snapshots(client, std::move(request), client.get_operation_deadline()));
  // A catalog below format version 3 ignores `replaced_holder`.
  co_return co_await release_snapshot(client, volume_id, std::move(name), std::move(old_holder));
}

Task<Result<void>> set_snapshot_schedule(Client& client, VolumeId volume_id,
                                         std::optional<uint32_t> hourly_count,
                                         std::optional<uint32_t> daily_count) {
  Request request = make_request(client, volume_id, /*name=*/"");
  proto::SnapshotSchedule& schedule = *request.mutable_set_schedule();
  if (hourly_count) schedule.set_hourly_count(*hourly_count);
  if (daily_count) schedule.set_daily_count(*daily_count);
  return change_snapshots(client, std::move(request), client.get_operation_deadline());
}

}  // namespace quorumfs
