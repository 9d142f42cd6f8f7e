#include "cli/files/cluster_tree.h"
#include "cli/snapshots/snapshot_command.h"
#include "client/snapshots/snapshot_reader.h"
#include "protocol/file_extent.h"

namespace quorumfs {
namespace {

class SnapshotSourceFile final : public SourceFile {
 public:
  SnapshotSourceFile(SnapshotReader reader, SnapshotInode inode, SourceEntry file)
      : reader_(reader), inode_(inode), file_(std::move(file)) {}

  Task<Result<DataRangePage>> list_data_ranges(uint64_t offset) override {
    if (offset >= file_.attributes.size) co_return DataRangePage{.end_offset = offset};
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::QuerySnapshotResponse response,
        add_path_to_error(file_.path, co_await reader_.read_extent_page(
                                          inode_, {offset, file_.attributes.size})));
    DataRangePage page{.end_offset = response.end_offset()};
    for (const auto& extent : response.extents())
      page.ranges.add(FileExtent::from_proto(extent).get_range());
    co_return page;
  }

  Task<Result<Buffer>> read_range(Range range) override {
    co_return add_path_to_error(
        file_.path, co_await reader_.read_file(inode_, range.begin, range.get_length()));
  }

 private:
  const SnapshotReader reader_;
  const SnapshotInode inode_;
  const SourceEntry file_;
};

class SnapshotSource final : public TreeSource {
 public:
  SnapshotSource(SnapshotReader reader, SnapshotKey snapshot)
      : reader_(reader), snapshot_(snapshot) {}

  EntryPageReader open_directory(const SourceEntry& directory) override {
    return [this, directory, last_name = std::string()]() mutable {
      return read_page(directory, last_name);
    };
  }

  Task<Result<FileAttributes>> get_attributes(std::string path, DirectoryEntry entry) override {
    if (entry.attributes) co_return *entry.attributes;
    co_return add_path_to_error(
        path, co_await reader_.get_attributes(SnapshotInode{snapshot_}.get_child(entry)));
  }

  Task<Result<ExtendedAttributes>> read_extended_attributes(SourceEntry entry) override {
    co_return add_path_to_error(entry.path,
                                co_await reader_.read_extended_attributes(get_inode(entry)));
  }

  Task<Result<std::unique_ptr<SourceFile>>> open_file(SourceEntry file) override {
    co_return std::make_unique<SnapshotSourceFile>(reader_, get_inode(file), file);
  }

 private:
  SnapshotInode get_inode(const SourceEntry& entry) const {
    return {snapshot_, entry.attributes.handle.inode_id,
            entry.attributes.volume_id != snapshot_.volume_id};
  }

  Task<Result<std::vector<DirectoryEntry>>> read_page(const SourceEntry& directory,
                                                      std::string& last_name) {
    auto page = co_await reader_.read_directory(get_inode(directory), last_name);
    if (page && !page->empty()) last_name = page->back().name;
    co_return add_path_to_error(directory.path, std::move(page));
  }

  const SnapshotReader reader_;
  const SnapshotKey snapshot_;
};

class RestoreCommand final : public SnapshotCommand {
  void add_snapshot_options(CLI::App& app) override {
    add_name_option(app);
    app.add_option("SOURCE", source_path_, "A file or directory, relative to the volume's root")
        ->required();
    app.add_option("NEW_PATH", destination_path_, "Its copy in the cluster; must not exist")
        ->required();
    app.add_flag("--resume", is_resumed_,
                 "Continue in an existing NEW_PATH, and skip files of equal size and mtime");
    options_.add_progress_options(app);
  }

  Task<Result<void>> run_on_volume(Client& client, VolumeId volume_id) override {
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry,
                            co_await resolve_parent(client, destination_path_));
    const auto existing = co_await client.look_up_entry(entry.directory_id, entry.name);
    if (!is_resumed_ && !has_error(existing, ErrorCode::kNotFound)) {
      QFS_CO_RETURN_IF_ERROR(add_path_to_error(destination_path_, existing));
      co_return make_error(ErrorCode::kAlreadyExists,
                           "{} exists; --resume continues an interrupted restore",
                           destination_path_);
    }
    // A resumed restore releases the hold of the interrupted one.
    const std::string holder =
        fmt::format("restore-{}-{}", entry.directory_id, entry.name).substr(0, kMaxNameLength);
    QFS_CO_RETURN_IF_ERROR(co_await hold_snapshot(client, volume_id, get_name(), holder));
    const Result<void> copied = co_await copy_tree(client, volume_id, entry);
    const Result<void> released = co_await release_snapshot(client, volume_id, get_name(), holder);
    co_return copied ? released : copied;
  }

  Task<Result<void>> copy_tree(Client& client, VolumeId volume_id, EntryLocation entry) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotRecord record,
                            co_await find_snapshot(client, volume_id, get_name()));
    const SnapshotReader reader(client);
    const SnapshotKey snapshot{volume_id, record.snapshot_id()};
    QFS_CO_ASSIGN_OR_RETURN(const SnapshotInode inode,
                            co_await reader.resolve_path(snapshot, source_path_));
    SourceEntry root{.path = source_path_};
    QFS_CO_ASSIGN_OR_RETURN(root.attributes, co_await reader.get_attributes(inode));

    SnapshotSource source(reader, snapshot);
    ClusterDestination destination(client, /*preserves_buffering=*/true);
    if (is_resumed_) destination.keep_equal_files();
    TreeOperation operation(client.get_runtime(), options_.file_concurrency, !options_.is_quiet);
    TreeCopy copy(source, destination, operation, /*preserves_metadata=*/true);
    const DestinationEntry target{destination_path_, entry.directory_id, entry.name};
    co_return operation.finish(co_await copy.copy_entry(root, target));
  }

  std::string source_path_;
  std::string destination_path_;
  TreeOptions options_;
  bool is_resumed_ = false;
};

const CommandRegistration<RestoreCommand> kRegistration{
    "snapshot restore", "Copy a file or tree from a snapshot to a new path"};

}  // namespace
}  // namespace quorumfs
