#include "mount_table/mount_table.h"

#include <libmount.h>

#include <memory>

namespace quorumfs {

std::vector<MountTableEntry> read_mount_table(const std::string& path) {
  const std::unique_ptr<libmnt_table, decltype(&mnt_unref_table)> table(
      mnt_new_table_from_file(path.c_str()), mnt_unref_table);
  const std::unique_ptr<libmnt_iter, decltype(&mnt_free_iter)> iterator(
      mnt_new_iter(MNT_ITER_FORWARD), mnt_free_iter);
  std::vector<MountTableEntry> entries;
  libmnt_fs* entry = nullptr;
  while (table && iterator && mnt_table_next_fs(table.get(), iterator.get(), &entry) == 0) {
    if (mnt_fs_get_target(entry) == nullptr || mnt_fs_get_fstype(entry) == nullptr) continue;
    entries.push_back({.mount_point = mnt_fs_get_target(entry),
                       .file_system_type = mnt_fs_get_fstype(entry),
                       .device_number = mnt_fs_get_devno(entry),
                       .is_read_only = mnt_fs_get_option(entry, "ro", nullptr, nullptr) == 0,
                       .mount_id = mnt_fs_get_id(entry),
                       .parent_mount_id = mnt_fs_get_parent_id(entry),
                       .root = mnt_fs_get_root(entry) != nullptr ? mnt_fs_get_root(entry) : ""});
  }
  return entries;
}

}  // namespace quorumfs
