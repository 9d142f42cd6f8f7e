#pragma once

#include <filesystem>

#include "admin/backup/backup.h"
#include "simulation/maintenance/separate_groups_fixture.h"

namespace quorumfs {

// Runs the procedures of src/admin, with the backup files in a temporary directory.
class AdministrationFixture : public SeparateGroupsFixture {
 protected:
  AdministrationFixture() { std::filesystem::create_directories(backup_directory_); }
  ~AdministrationFixture() override { std::filesystem::remove_all(backup_directory_); }

  // Requires start_cluster().
  AdminContext& get_admin() {
    if (!admin_) {
      admin_.emplace(simulator_.get_host("administrator"), administrator_->get_rpc_client(),
                     get_view(), *group_client_, [](std::string_view) {});
    }
    return *admin_;
  }

  std::string get_backup_path(const std::string& name) const { return backup_directory_ / name; }

  // Returns the size of the file.
  Result<uint64_t> write_backup_file(const std::string& name, const std::string& base_name = "") {
    const BackupOptions options{.retention_seconds = 3600,
                                .base_path = base_name.empty() ? "" : get_backup_path(base_name)};
    return run_as_administrator(
        quorumfs::create_backup(get_admin(), get_backup_path(name), options));
  }

  Task<Result<void>> start_restore(const std::string& name) {
    return restore_backup(get_admin(), get_backup_path(name), /*allows_expired=*/false, {});
  }

  // Runs `command`, and destroys it as soon as `predicate` holds.
  void interrupt_command(Task<Result<void>> command, const std::function<bool()>& predicate) {
    std::optional<Result<void>> result;
    TaskScope scope(simulator_.get_host("administrator"));
    scope.spawn(detail::store_result(std::move(command), result));
    EXPECT_TRUE(simulator_.run_until(predicate, 1min));
    EXPECT_FALSE(result) << "the command ended before its interruption";
  }

  // Returns the indexes of the running nodes whose replica has the map's lineage, unless that is 0.
  std::vector<int> list_new_lineage_nodes(PartitionId partition_id) {
    const uint64_t lineage = get_view().find_group(partition_id)->lineage();
    std::vector<int> indexes = list_member_indexes(partition_id);
    std::erase_if(indexes, [&](int index) {
      Node* node = cluster_->find_node(index);
      const auto replica = node ? node->find_group_host()->find_replica(partition_id) : nullptr;
      return lineage == 0 || !replica || replica->get_status().lineage() != lineage;
    });
    return indexes;
  }

 private:
  const std::filesystem::path backup_directory_ =
      fmt::format("{}/backups.{}", testing::TempDir(), getpid());
  std::optional<AdminContext> admin_;
};

}  // namespace quorumfs
