#include "metadata/snapshots/snapshot_catalog.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "metadata/state/keys.h"
#include "protocol/entry_name.h"

namespace quorumfs {
namespace {

using Record = proto::SnapshotRecord;
using Request = proto::ChangeSnapshotsRequest;

// Per volume. A client repeats a request only for some seconds. Part of the replicated logic.
constexpr int kMaxRecentRequestCount = 1024;

template <typename Predicate>
Record* find_record(proto::SnapshotList& list, Predicate predicate) {
  auto& records = *list.mutable_snapshots();
  const auto found = std::find_if(records.begin(), records.end(), predicate);
  return found == records.end() ? nullptr : &*found;
}

Failure make_snapshot_error(ErrorCode code, const Request& request, std::string_view problem) {
  return make_error(code, "snapshot \"{}\" {}", absl::CHexEscape(request.name()), problem);
}

int count_records(const proto::SnapshotList& list) {
  return list.snapshots_size() -
         static_cast<int>(std::ranges::count_if(list.snapshots(), is_discarded));
}

Result<Record> request_snapshot(proto::SnapshotList& list, const Request& request) {
  for (const Record& record : list.snapshots()) {
    if (record.name() != request.name() || record.state() == Record::FAILED) continue;
    if (record.state() == Record::LISTED) {
      return make_snapshot_error(ErrorCode::kAlreadyExists, request, "exists");
    }
    return make_snapshot_error(ErrorCode::kWouldBlock, request, "is being created or deleted");
  }
  if (count_records(list) >= kMaxSnapshotCount) {
    return make_error(ErrorCode::kNoSpace, "the volume has its limit of {} snapshots",
                      kMaxSnapshotCount);
  }
  Record& record = *list.add_snapshots();
  record.set_name(request.name());
  record.set_request_id(request.request_id());
  record.set_is_scheduled(request.is_scheduled());
  return record;
}

Result<Record> change_listed_snapshot(proto::SnapshotList& list, const Request& request) {
  Record* record = find_record(list, [&](const Record& candidate) {
    return candidate.state() == Record::LISTED && candidate.name() == request.name();
  });
  if (record == nullptr)
    return make_snapshot_error(ErrorCode::kNotFound, request, "does not exist");
  std::set<std::string> holders(record->holders().begin(), record->holders().end());
  if (request.has_add_holder()) {
    holders.erase(request.replaced_holder());
    holders.insert(request.add_holder());
  } else if (request.has_remove_holder()) {
    holders.erase(request.remove_holder());
  } else if (holders.empty()) {
    record->set_state(Record::DELETED);
    record->set_request_id(request.request_id());
  } else {
    return make_snapshot_error(ErrorCode::kBusy, request,
                               "is held by " + absl::CHexEscape(absl::StrJoin(holders, ", ")));
  }
  if (holders.size() > kMaxHolderCount) {
    return make_snapshot_error(ErrorCode::kNoSpace, request,
                               fmt::format("has its limit of {} holders", kMaxHolderCount));
  }
  record->mutable_holders()->Assign(holders.begin(), holders.end());
  return *record;
}

Result<Record> change_list(proto::SnapshotList& list, const Request& request) {
  if (const Record* record = find_record(list, [&](const Record& candidate) {
        return candidate.request_id() == request.request_id();
      })) {
    return *record;
  }
  if (request.has_create_snapshot()) return request_snapshot(list, request);
  if (!request.has_set_schedule()) return change_listed_snapshot(list, request);
  list.mutable_schedule()->MergeFrom(request.set_schedule());
  // Each schedule takes a new snapshot before it deletes an old one.
  constexpr uint64_t kMaxScheduledCount = kMaxSnapshotCount - 2;
  const uint64_t count = uint64_t{list.schedule().hourly_count()} + list.schedule().daily_count();
  if (count <= kMaxScheduledCount) return Record();
  return make_error(ErrorCode::kInvalidArgument,
                    "the schedules would keep {} snapshots, the limit is {}", count,
                    kMaxScheduledCount);
}

}  // namespace

Result<void> validate_snapshot_change(const Request& request) {
  if (request.change_case() == Request::CHANGE_NOT_SET || request.request_id() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "expected a change and a request_id");
  }
  if (request.has_add_holder()) QFS_RETURN_IF_ERROR(validate_name(request.add_holder()));
  if (request.has_remove_holder()) QFS_RETURN_IF_ERROR(validate_name(request.remove_holder()));
  return request.has_set_schedule() ? Result<void>() : validate_name(request.name());
}

SnapshotCatalog::SnapshotCatalog(GroupStore& store) : store_(store) {
  store_.scan(keys::get_tag_begin(keys::kSnapshotCatalogTag),
              keys::get_tag_end(keys::kSnapshotCatalogTag),
              [&](std::string_view key, std::string_view value) {
                auto& list = lists_[keys::KeyParser(key).read_integer<VolumeId>()];
                QFS_CHECK(list.ParseFromArray(value.data(), value.size()));
                return true;
              });
}

const proto::SnapshotList& SnapshotCatalog::get_list(VolumeId volume_id) const {
  const auto found = lists_.find(volume_id);
  return found == lists_.end() ? proto::SnapshotList::default_instance() : found->second;
}

int SnapshotCatalog::count_snapshots(VolumeId volume_id) const {
  return count_records(get_list(volume_id));
}

proto::SnapshotRound SnapshotCatalog::get_active_round() const {
  proto::SnapshotRound round;
  for (const auto& [volume_id, list] : lists_) {
    for (const Record& record : list.snapshots()) {
      if (record.state() != Record::IN_ROUND) continue;
      round.set_round_id(record.snapshot_id());
      round.add_volume_ids(volume_id);
    }
  }
  return round;
}

Result<Record> SnapshotCatalog::apply_change(Request request, bool has_corrections) {
  if (!has_corrections) request.clear_replaced_holder();
  proto::SnapshotList list = get_list(request.volume_id());
  // The records of snapshots have the ids of their creations and deletions.
  if (has_corrections && !request.has_create_snapshot() && !request.has_delete_snapshot()) {
    auto& request_ids = *list.mutable_recent_request_ids();
    if (std::ranges::count(request_ids, request.request_id()) > 0) return Record();
    if (request_ids.size() >= kMaxRecentRequestCount) request_ids.erase(request_ids.begin());
    request_ids.Add(request.request_id());
  }
  Result<Record> record = change_list(list, request);
  if (record) save_list(request.volume_id(), std::move(list));
  return record;
}

void SnapshotCatalog::start_round(SnapshotId round_id, int64_t time_ns) {
  if (!get_active_round().volume_ids().empty()) return;
  int volume_count = 0;
  for (auto& [volume_id, list] : lists_) {
    Record* record = find_record(
        list, [](const Record& candidate) { return candidate.state() == Record::REQUESTED; });
    if (record == nullptr) continue;
    record->set_state(Record::IN_ROUND);
    record->set_snapshot_id(round_id);
    record->set_time_ns(time_ns);
    save_list(volume_id, list);
    if (++volume_count == kMaxRoundVolumeCount) return;
  }
}

void SnapshotCatalog::finish_round(const proto::FinishRound& command) {
  const proto::SnapshotRound& round = command.round();
  for (const VolumeId volume_id : round.volume_ids()) {
    proto::SnapshotList list = get_list(volume_id);
    Record* record = find_record(list, [&](const Record& candidate) {
      return candidate.state() == Record::IN_ROUND && candidate.snapshot_id() == round.round_id();
    });
    if (record == nullptr) continue;
    const bool has_failed = std::ranges::count(round.failed_volume_ids(), volume_id) > 0;
    record->set_state(has_failed ? Record::FAILED : Record::LISTED);
    if (has_failed) record->set_failure_reason(command.failure_reason());
    save_list(volume_id, std::move(list));
  }
}

void SnapshotCatalog::erase_record(SnapshotKey key) {
  proto::SnapshotList list = get_list(key.volume_id);
  auto& records = *list.mutable_snapshots();
  records.erase(std::remove_if(records.begin(), records.end(),
                               [&](const Record& record) {
                                 return is_discarded(record) &&
                                        record.snapshot_id() == key.snapshot_id;
                               }),
                records.end());
  save_list(key.volume_id, std::move(list));
}

void SnapshotCatalog::mark_damaged(SnapshotKey key, int64_t time_ns) {
  proto::SnapshotList list = get_list(key.volume_id);
  Record* record = find_record(
      list, [&](const Record& candidate) { return candidate.snapshot_id() == key.snapshot_id; });
  if (record == nullptr) {
    record = list.add_snapshots();
    record->set_snapshot_id(key.snapshot_id);
    record->set_name(fmt::format("recovered-{}-{}", key.snapshot_id, time_ns / 1'000'000'000));
    record->set_state(Record::LISTED);
    record->set_time_ns(time_ns);
  }
  record->set_is_damaged(true);
  save_list(key.volume_id, std::move(list));
}

void SnapshotCatalog::erase_schedule(VolumeId volume_id) {
  if (!lists_.contains(volume_id)) return;
  proto::SnapshotList list = get_list(volume_id);
  list.clear_schedule();
  save_list(volume_id, std::move(list));
}

Result<void> SnapshotCatalog::delete_all_snapshots(VolumeId volume_id) {
  proto::SnapshotList list = get_list(volume_id);
  for (Record& record : *list.mutable_snapshots()) {
    if (record.state() < Record::LISTED) {
      return make_error(ErrorCode::kUnavailable, "a snapshot of volume_id={} is being taken",
                        volume_id);
    }
    if (record.state() == Record::LISTED) record.set_state(Record::DELETED);
  }
  list.clear_schedule();
  save_list(volume_id, std::move(list));
  return {};
}

void SnapshotCatalog::save_list(VolumeId volume_id, proto::SnapshotList list) {
  const keys::FixedKey key(keys::kSnapshotCatalogTag, volume_id);
  if (list.snapshots().empty() && !list.has_schedule()) {
    store_.erase(key);
    lists_.erase(volume_id);
    return;
  }
  list.set_volume_id(volume_id);
  store_.put_record(key, list);
  lists_[volume_id] = std::move(list);
}

}  // namespace quorumfs
