#include "client/snapshots/snapshot_source.h"

#include "client/path_resolution.h"
#include "protocol/file_extent.h"

namespace quorumfs {
namespace {

class SnapshotSourceFile final : public SourceFile {
 public:
  SnapshotSourceFile(SnapshotReader reader, SnapshotInode inode, SourceEntry file,
                     std::optional<RangeSet> ranges)
      : reader_(reader), inode_(inode), file_(std::move(file)), ranges_(std::move(ranges)) {}

  Task<Result<DataRangePage>> list_data_ranges(uint64_t offset) override {
    if (offset >= file_.attributes.size) co_return DataRangePage{.end_offset = offset};
    if (ranges_) co_return DataRangePage{*ranges_, file_.attributes.size};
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
  const std::optional<RangeSet> ranges_;
};

}  // namespace

EntryPageReader SnapshotSource::open_directory(const SourceEntry& directory) {
  return [this, directory, last_name = std::string()]() mutable {
    return read_page(directory, last_name);
  };
}

Task<Result<FileAttributes>> SnapshotSource::get_attributes(std::string path,
                                                            DirectoryEntry entry) {
  if (entry.attributes) co_return *entry.attributes;
  co_return add_path_to_error(
      path, co_await reader_.get_attributes(SnapshotInode{snapshot_}.get_child(entry)));
}

Task<Result<ExtendedAttributes>> SnapshotSource::read_extended_attributes(SourceEntry entry) {
  co_return add_path_to_error(entry.path,
                              co_await reader_.read_extended_attributes(get_inode(entry)));
}

Task<Result<std::unique_ptr<SourceFile>>> SnapshotSource::open_file(SourceEntry file) {
  co_return std::make_unique<SnapshotSourceFile>(reader_, get_inode(file), file, std::nullopt);
}

std::unique_ptr<SourceFile> SnapshotSource::open_ranges(const SourceEntry& file,
                                                        RangeSet ranges) const {
  return std::make_unique<SnapshotSourceFile>(reader_, get_inode(file), file, std::move(ranges));
}

SnapshotInode SnapshotSource::get_inode(const SourceEntry& entry) const {
  return {snapshot_, entry.attributes.handle.inode_id,
          entry.attributes.volume_id != snapshot_.volume_id};
}

Task<Result<std::vector<DirectoryEntry>>> SnapshotSource::read_page(const SourceEntry& directory,
                                                                    std::string& last_name) {
  auto page = co_await reader_.read_directory(get_inode(directory), last_name);
  if (page && !page->empty()) last_name = page->back().name;
  co_return add_path_to_error(directory.path, std::move(page));
}

}  // namespace quorumfs
