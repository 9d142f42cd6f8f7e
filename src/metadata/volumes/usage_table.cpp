#include "metadata/volumes/usage_table.h"

#include <algorithm>

#include "metadata/state/varint_codec.h"

namespace quorumfs {
namespace {

// Part of the replicated logic.
constexpr int kCountingBatchLength = 512;

auto make_row_key(UsageTable::RowKey key) {
  return keys::FixedKey(keys::kUsageTag, key.first, key.second);
}

}  // namespace

UsageTable::UsageTable(GroupStore& store, proto::PartitionHeader& header)
    : store_(store), header_(header) {
  store_.scan(
      make_row_key({0, 0}), keys::get_tag_end(keys::kUsageTag),
      [&](std::string_view key, std::string_view value) {
        keys::KeyParser parser(key);
        VarintReader reader(value);
        const RowKey row_key{parser.read_integer<VolumeId>(), parser.read_integer<uint32_t>()};
        rows_[row_key] = {{reader.read_varint(), reader.read_varint()}, reader.read_varint()};
        return true;
      });
}

UsageTable::Charge UsageTable::get_charge(const proto::InodeRecord& inode) {
  const proto::InodeAttributes& attributes = inode.attributes();
  return {{attributes.volume_id(), attributes.uid()}, get_inode_usage(attributes)};
}

void UsageTable::track_inode(const proto::InodeRecord& inode, bool is_new) {
  if (inode.attributes().inode_id() >= header_.usage_cursor() ||
      std::ranges::find(tracked_inodes_, &inode, &TrackedInode::inode) != tracked_inodes_.end()) {
    return;
  }
  tracked_inodes_.push_back({&inode, is_new ? Charge() : get_charge(inode)});
}

void UsageTable::record_deletion(const proto::InodeRecord& inode) {
  const auto found = std::ranges::find(tracked_inodes_, &inode, &TrackedInode::inode);
  if (found != tracked_inodes_.end()) found->inode = nullptr;
}

void UsageTable::apply_changes(uint64_t log_index) {
  for (const auto& [inode, old_charge] : tracked_inodes_) {
    const Charge new_charge = inode != nullptr ? get_charge(*inode) : Charge();
    if (new_charge.key == old_charge.key) {
      update_row(new_charge.key, new_charge.counters, old_charge.counters, log_index);
    } else {
      update_row(old_charge.key, {}, old_charge.counters, log_index);
      update_row(new_charge.key, new_charge.counters, {}, log_index);
    }
  }
  tracked_inodes_.clear();
}

void UsageTable::count_inodes(const InodeTable& inodes, uint64_t log_index) {
  if (is_complete()) return;
  InodeId next_id = UINT64_MAX;
  int inode_count = 0;
  TimeSlice unlimited_slice;
  inodes.scan_inodes(header_.usage_cursor(), unlimited_slice, [&](const proto::InodeRecord& inode) {
    if (inode_count++ == kCountingBatchLength) {
      next_id = inode.attributes().inode_id();
      return false;
    }
    const Charge charge = get_charge(inode);
    update_row(charge.key, charge.counters, {}, log_index);
    return true;
  });
  header_.set_usage_cursor(next_id);
}

void UsageTable::update_row(RowKey key, UsageCounters added, UsageCounters removed,
                            uint64_t log_index) {
  if (added == removed) return;
  Row& row = rows_[key];
  row.counters += added;
  row.counters -= removed;
  row.change_index = log_index;
  if (row.counters == UsageCounters()) {
    rows_.erase(key);
    store_.erase(make_row_key(key));
  } else if (!std::exchange(row.is_dirty, true)) {
    dirty_keys_.push_back(key);
  }
}

void UsageTable::mark_rows_changed(uint64_t log_index) {
  for (auto& [key, row] : rows_) {
    row.change_index = log_index;
    if (!std::exchange(row.is_dirty, true)) dirty_keys_.push_back(key);
  }
}

void UsageTable::flush_cache() {
  for (const RowKey& key : std::exchange(dirty_keys_, {})) {
    const auto found = rows_.find(key);
    if (found == rows_.end() || !std::exchange(found->second.is_dirty, false)) continue;
    const Row& row = found->second;
    store_.put(make_row_key(key),
               encode_varints(row.counters.byte_count, row.counters.inode_count, row.change_index));
  }
}

Result<proto::GetUsageResponse> UsageTable::get_usage(const proto::GetUsageRequest& request) const {
  if (!is_complete()) {
    return make_error(ErrorCode::kBusy,
                      "the inodes from before the upgrade are still being counted");
  }
  proto::GetUsageResponse response;
  auto& rows = *response.mutable_rows();
  for (auto entry = rows_.lower_bound({request.volume_id(), 0}); entry != rows_.end(); ++entry) {
    const auto [volume_id, uid] = entry->first;
    if (request.has_volume_id() && volume_id != request.volume_id()) break;
    if (request.includes_users() || rows.empty() || rows.rbegin()->volume_id() != volume_id) {
      rows.Add()->set_volume_id(volume_id);
    }
    proto::UsageRow& row = *rows.rbegin();
    UsageCounters sum = UsageCounters::from_proto(row);
    sum += entry->second.counters;
    sum.copy_to_proto(row);
    if (request.includes_users()) {
      row.set_uid(uid);
      row.set_change_index(entry->second.change_index);
    }
  }
  return response;
}

}  // namespace quorumfs
