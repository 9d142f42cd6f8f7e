#include "metadata/state/inode_update.h"

#include <algorithm>

#include "metadata/state/directory_id_codec.h"

namespace quorumfs {
namespace {

// Part of the replicated logic.
constexpr int kMaxDirectoryIdCount = 32;
constexpr size_t kMaxCopiedExtentCount = 512;

void add_to_entry_count(proto::InodeAttributes& directory, const proto::DirectoryEntry& entry,
                        int difference) {
  directory.set_size(directory.size() + difference);
  if (S_ISDIR(entry.file_type())) directory.set_link_count(directory.link_count() + difference);
}

}  // namespace

proto::InodeAttributes make_initial_attributes(uint32_t mode, InodeId directory_id,
                                               int64_t time_ns) {
  proto::InodeAttributes attributes;
  attributes.set_generation(1);
  attributes.set_version(1);
  attributes.set_mode(mode);
  attributes.set_link_count(S_ISDIR(mode) ? 2 : 1);
  attributes.set_atime_ns(time_ns);
  attributes.set_mtime_ns(time_ns);
  attributes.set_ctime_ns(time_ns);
  if (S_ISDIR(mode)) attributes.set_parent_id(directory_id);
  return attributes;
}

void InodeUpdate::preserve_inode() {
  const VolumeId volume_id = get_attributes().volume_id();
  const SnapshotId stamp = tables_.snapshots.get_stamp(volume_id);
  if (stamp <= record_->birth_id()) return;
  // No snapshot after the removal of the last link has an entry for the inode.
  if (get_attributes().link_count() == 0 && !record_->is_linkable()) return;
  put_preserved_row(tables_.store, {keys::FixedKey(keys::kInodeTag, get_inode_id()),
                                    record_->SerializeAsString(),
                                    {volume_id, record_->birth_id(), stamp}});
  record_->set_birth_id(stamp);
}

void InodeUpdate::preserve_extended_attributes() {
  const VolumeId volume_id = get_attributes().volume_id();
  const RowLifetime lifetime{volume_id, record_->extended_attribute_birth_id(),
                             tables_.snapshots.get_stamp(volume_id, record_->birth_id())};
  if (lifetime.is_empty()) return;
  for (const std::string& name : list_extended_attribute_names(tables_.store, *record_)) {
    const std::string key = keys::make_extended_attribute_key(get_inode_id(), name);
    put_preserved_row(tables_.store, {key, tables_.store.get(key).value_or(""), lifetime});
  }
  record_->set_extended_attribute_birth_id(lifetime.death_id);
}

proto::InodeAttributes& InodeUpdate::change_attributes(int64_t time_ns) {
  preserve_inode();
  proto::InodeAttributes& attributes = *record_->mutable_attributes();
  // Mounts order the results of overlapping requests by the version, and then by the ctime.
  if (time_ns < attributes.ctime_ns() && !S_ISDIR(attributes.mode()) &&
      tables_.has_feature(kCorrectionsFeature)) {
    attributes.set_version(attributes.version() + 1);
  }
  attributes.set_ctime_ns(time_ns);
  return attributes;
}

void InodeUpdate::write_extents(uint64_t offset, const ExtentList& extents, int64_t time_ns) {
  clear_range({offset, offset + get_total_length(extents)}, time_ns);
  // Other writes would pay for the lookup of a run, and rarely continue one.
  const bool may_extend_run =
      offset == get_attributes().size() && tables_.has_feature(kExtentRunsFeature);
  for (const proto::Extent& requested_extent : extents) {
    FileExtent extent = FileExtent::from_proto(requested_extent);
    extent.file_offset = offset;
    offset += extent.length;
    tables_.extent_map.add_extent(*record_, extent, may_extend_run);
    update_file_hint(extent);
  }
  record_->mutable_attributes()->set_size(std::max(get_attributes().size(), offset));
}

void InodeUpdate::clear_range(Range range, int64_t time_ns) {
  proto::InodeAttributes& attributes = change_attributes(time_ns);
  tables_.extent_map.clear_range(*record_, range);
  attributes.set_version(attributes.version() + 1);
  if (range.begin < attributes.size()) attributes.set_rewrite_version(attributes.version());
  attributes.set_mtime_ns(time_ns);
}

void InodeUpdate::resize_file(uint64_t size, int64_t time_ns) {
  clear_range({size, UINT64_MAX}, time_ns);
  record_->mutable_attributes()->set_size(size);
  if (size > 0) return;
  clear_file_hint();
  record_->clear_update_state();
}

void InodeUpdate::clear_set_id_bits(int64_t time_ns, bool is_non_member) {
  const uint32_t mode = get_attributes().mode();
  const bool clears_both =
      (mode & S_IXGRP) != 0 || (is_non_member && tables_.has_feature(kCorrectionsFeature));
  change_attributes(time_ns).set_mode(mode & ~(clears_both ? S_ISUID | S_ISGID : S_ISUID));
}

void InodeUpdate::replace_entry(const proto::TransactionStep& step, int64_t time_ns,
                                SnapshotId cut_id) {
  proto::InodeAttributes& directory = change_attributes(time_ns);
  directory.set_mtime_ns(time_ns);
  const std::string key = keys::make_entry_key(get_inode_id(), step.name());
  const VolumeId volume_id = directory.volume_id();
  const SnapshotId stamp = tables_.snapshots.get_stamp(volume_id, cut_id);
  // The inode's index row has a later stamp, so it does not show that the directory has changed.
  if (stamp != 0 && stamp < record_->birth_id()) {
    put_index_row(tables_.store, keys::make_entry_key(get_inode_id()), {volume_id, 0, stamp});
  }
  if (step.has_old_entry()) {
    add_to_entry_count(directory, step.old_entry(), -1);
    if (const RowLifetime lifetime{volume_id, step.old_entry().birth_id(), stamp};
        !lifetime.is_empty()) {
      put_preserved_row(tables_.store, {key, step.old_entry().SerializeAsString(), lifetime});
    }
  }
  if (step.has_new_entry()) {
    add_to_entry_count(directory, step.new_entry(), 1);
    proto::DirectoryEntry entry = step.new_entry();
    entry.set_birth_id(stamp);
    tables_.store.put_record(key, entry);
  } else {
    tables_.store.erase(key);
  }
}

void InodeUpdate::set_extended_attribute(const proto::SetExtendedAttribute& request,
                                         uint32_t attribute_count, uint32_t value_bytes,
                                         int64_t time_ns) {
  change_attributes(time_ns);
  preserve_extended_attributes();
  const std::string key = keys::make_extended_attribute_key(get_inode_id(), request.name());
  if (request.has_value()) {
    tables_.store.put(key, request.value());
  } else {
    tables_.store.erase(key);
  }
  record_->set_extended_attribute_count(attribute_count);
  record_->set_extended_attribute_bytes(value_bytes);
}

void InodeUpdate::add_directory_id(InodeId directory_id) {
  if (tables_.has_feature(kVolumesFeature) && !is_directory(*record_) &&
      record_->directory_ids_size() < kMaxDirectoryIdCount) {
    record_->add_directory_ids(encode_directory_id(directory_id, get_inode_id()));
  }
}

void InodeUpdate::remove_directory_id(InodeId directory_id) {
  auto& directory_ids = *record_->mutable_directory_ids();
  const auto found =
      std::ranges::find(directory_ids, encode_directory_id(directory_id, get_inode_id()));
  if (found != directory_ids.end()) directory_ids.erase(found);
}

void InodeUpdate::retain_generation(int64_t time_ns) {
  proto::InodeRecord& retained = *create_inode(tables_, get_attributes()).record_;
  retained.mutable_attributes()->set_link_count(0);
  retained.set_original_inode_id(get_inode_id());
  change_attributes(time_ns);
  ExtentMap::move_layers(*record_, retained);
  tables_.retained_files.add_file(retained, time_ns);
}

bool InodeUpdate::copy_generation(int64_t time_ns) {
  proto::InodeRecord* copy = nullptr;
  if (record_->partial_copy_id() != 0)
    copy = InodeUpdate(tables_, record_->partial_copy_id()).record_;
  if (copy != nullptr) {
    // Each batch restarts the retention, which deletes an abandoned copy.
    tables_.retained_files.erase_file(*copy);
  } else {
    copy = create_inode(tables_, get_attributes()).record_;
    copy->mutable_attributes()->clear_size();
    copy->mutable_attributes()->clear_allocated_bytes();
    record_->set_partial_copy_id(copy->attributes().inode_id());
  }
  proto::InodeAttributes& copied = *copy->mutable_attributes();
  std::vector<FileExtent> extents;
  tables_.extent_map.scan_range(*record_, {copied.size(), UINT64_MAX},
                                [&](const FileExtent& extent) {
                                  extents.push_back(extent);
                                  return extents.size() < kMaxCopiedExtentCount;
                                });
  for (const FileExtent& extent : extents) {
    // Joining a run could move a reference to a lower key, which a scan in pages would miss.
    tables_.extent_map.add_extent(*copy, extent, /*may_extend_run=*/false);
    copied.set_size(extent.get_end());
  }
  const bool is_complete = extents.size() < kMaxCopiedExtentCount;
  if (is_complete) {
    proto::InodeAttributes attributes = get_attributes();
    attributes.set_inode_id(copied.inode_id());
    attributes.set_allocated_bytes(copied.allocated_bytes());
    // Compaction may have moved the file's data between two batches.
    attributes.set_version(std::max(attributes.version(), copied.version()) + 1);
    attributes.set_rewrite_version(attributes.version());
    copied = std::move(attributes);
    copy->set_copied_inode_id(get_inode_id());
  }
  copied.clear_link_count();
  tables_.retained_files.add_file(*copy, time_ns);
  return is_complete;
}

void InodeUpdate::start_generation(int64_t time_ns) {
  resize_file(0, time_ns);
  if (get_attributes().is_frozen()) clear_set_id_bits(time_ns);
  raise_generation(time_ns);
}

void InodeUpdate::raise_generation(int64_t time_ns) {
  proto::InodeAttributes& attributes = change_attributes(time_ns);
  attributes.set_generation(std::max(attributes.generation(), tables_.header.generation_floor()) +
                            1);
  attributes.clear_is_frozen();
  record_->clear_writers();
  record_->clear_partial_copy_id();
}

void InodeUpdate::delete_inode() {
  preserve_inode();
  preserve_extended_attributes();
  tables_.extent_map.clear_range(*record_, {0, UINT64_MAX});
  clear_file_hint();
  for (const std::string& name : list_extended_attribute_names(tables_.store, *record_)) {
    tables_.store.erase(keys::make_extended_attribute_key(get_inode_id(), name));
  }
  tables_.file_locks.release_inode_locks(*record_);
  tables_.usage.record_deletion(*record_);
  tables_.inodes.erase_inode(*std::exchange(record_, nullptr));
}

void InodeUpdate::update_file_hint(const FileExtent& written_extent) {
  if (written_extent.length >= kSmallExtentLength) return;
  proto::InodeRecord& inode = *record_;
  if (inode.small_extent_count() == 0 || written_extent.file_offset < inode.small_extents_begin()) {
    inode.set_small_extents_begin(written_extent.file_offset);
  }
  inode.set_small_extents_end(std::max(inode.small_extents_end(), written_extent.get_end()));
  inode.set_small_extent_count(inode.small_extent_count() + 1);
  if (inode.small_extent_count() == kFileHintExtentCount) {
    tables_.store.put(keys::FixedKey(keys::kFileHintTag, get_inode_id()), {});
  }
}

void InodeUpdate::clear_file_hint() {
  if (record_->small_extent_count() >= kFileHintExtentCount) {
    tables_.store.erase(keys::FixedKey(keys::kFileHintTag, get_inode_id()));
  }
  record_->clear_small_extent_count();
  record_->clear_small_extents_begin();
  record_->clear_small_extents_end();
}

void InodeUpdate::notify_watchers(const proto::MutationRequest& request) const {
  if (tables_.file_change_handler) tables_.file_change_handler(get_inode_id(), request);
}

}  // namespace quorumfs
