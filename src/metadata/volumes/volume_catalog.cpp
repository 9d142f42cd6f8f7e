#include "metadata/volumes/volume_catalog.h"

#include <algorithm>

#include "metadata/state/keys.h"

namespace quorumfs {
namespace {

bool has_limit(const proto::QuotaLimits& limits) {
  return limits.has_byte_count() || limits.has_inode_count();
}

size_t count_quotas(const proto::VolumeRecord& record) {
  return record.user_limits_size() + (has_limit(record.limits()) ? 1 : 0);
}

void merge_limits(proto::QuotaLimits& limits, const proto::QuotaLimits& changes) {
  limits.MergeFrom(changes);
  if (limits.byte_count() == kNoQuotaLimit) limits.clear_byte_count();
  if (limits.inode_count() == kNoQuotaLimit) limits.clear_inode_count();
}

void set_quota(proto::VolumeRecord& record, const proto::SetQuota& request) {
  if (!request.has_uid()) return merge_limits(*record.mutable_limits(), request.limits());
  auto& users = *record.mutable_user_limits();
  const auto index = static_cast<int>(
      std::ranges::lower_bound(users, request.uid(), {}, &proto::UserLimits::uid) - users.begin());
  if (index == users.size() || users[index].uid() != request.uid()) {
    users.Add()->set_uid(request.uid());
    std::rotate(users.pointer_begin() + index, users.pointer_end() - 1, users.pointer_end());
  }
  merge_limits(*users[index].mutable_limits(), request.limits());
  if (!has_limit(users[index].limits())) users.DeleteSubrange(index, 1);
}

}  // namespace

VolumeCatalog::VolumeCatalog(GroupStore& store) : store_(store) {
  store_.scan(keys::get_tag_begin(keys::kCatalogTag), keys::get_tag_end(keys::kCatalogTag),
              [&](std::string_view key, std::string_view value) {
                proto::VolumeRecord& record =
                    records_[keys::KeyParser(key).read_integer<VolumeId>()];
                QFS_CHECK(record.ParseFromArray(value.data(), value.size()));
                return true;
              });
}

Result<void> VolumeCatalog::prepare_step(const proto::MutationRequest& request,
                                         const proto::CatalogChange& change) const {
  if (request.has_set_quota()) return check_quota_change(request.set_quota());
  if (change.erases_record() ||
      (!request.has_create_inode() && records_.contains(change.volume_id()))) {
    return {};
  }
  if (records_.size() > kMaxVolumeCount) {
    return make_error(ErrorCode::kNoSpace, "the cluster has its limit of {} volumes",
                      kMaxVolumeCount);
  }
  const auto parent = records_.find(change.parent_volume_id());
  if (change.is_converting() && parent != records_.end() && parent->second.is_converting()) {
    return make_error(ErrorCode::kBusy, "the conversion of the enclosing volume is unfinished");
  }
  return {};
}

Result<void> VolumeCatalog::check_quota_change(const proto::SetQuota& request) const {
  const auto found = records_.find(request.volume_id());
  if (found == records_.end()) {
    return make_error(ErrorCode::kNotFound, "volume_id={} does not exist", request.volume_id());
  }
  proto::VolumeRecord changed_record = found->second;
  set_quota(changed_record, request);
  size_t quota_count = 0;
  for (const auto& [volume_id, record] : records_) {
    quota_count += count_quotas(volume_id == request.volume_id() ? changed_record : record);
  }
  if (quota_count <= kMaxQuotaCount) return {};
  return make_error(ErrorCode::kNoSpace, "{} volumes and users have limits, which is the maximum",
                    kMaxQuotaCount);
}

void VolumeCatalog::commit_step(const proto::MutationRequest& request,
                                const proto::CatalogChange& change) {
  if (!request.has_set_quota()) return apply_change(change);
  proto::VolumeRecord& record = records_.at(request.set_quota().volume_id());
  set_quota(record, request.set_quota());
  save_record(record);
}

void VolumeCatalog::apply_change(const proto::CatalogChange& change) {
  if (change.volume_id() == kRootVolumeId) return;
  if (change.erases_record()) {
    records_.erase(change.volume_id());
    store_.erase(keys::FixedKey(keys::kCatalogTag, change.volume_id()));
    ++change_count_;
    return;
  }
  proto::VolumeRecord& record = records_[change.volume_id()];
  record.set_volume_id(change.volume_id());
  record.set_parent_volume_id(change.parent_volume_id());
  record.set_is_converting(change.is_converting());
  save_record(record);
}

std::vector<const proto::VolumeRecord*> VolumeCatalog::select_records(
    const proto::ListVolumesRequest& request) const {
  std::vector<const proto::VolumeRecord*> records;
  for (auto entry = records_.lower_bound(request.volume_id()); entry != records_.end(); ++entry) {
    if (request.has_volume_id() && entry->first != request.volume_id()) break;
    records.push_back(&entry->second);
  }
  return records;
}

void VolumeCatalog::save_record(const proto::VolumeRecord& record) {
  store_.put_record(keys::FixedKey(keys::kCatalogTag, record.volume_id()), record);
  ++change_count_;
}

}  // namespace quorumfs
