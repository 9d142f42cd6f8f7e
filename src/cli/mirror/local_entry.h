#pragma once

#include "client/copy/tree_copy.h"
#include "io/process/descriptor.h"

namespace quorumfs {

// A name in an open directory of this machine. No method follows a symlink, so the owners of a
// mirror's directories cannot redirect the changes of a privileged run. All calls block.
class LocalEntry {
 public:
  // Receives the metadata that the file system cannot store.
  using OmissionHandler = std::function<void(const Error&)>;

  // `path` is relative to `root`, and may exceed PATH_MAX. Errors: kNotFound, also if one of its
  // directories is another kind of file; kBusy if one is foreign.
  static Result<LocalEntry> open_parent(const Descriptor& root, const std::string& path);

  Result<struct stat> get_status() const;
  Result<Descriptor> open_inode(int flags) const;
  // Of a directory.
  Result<std::vector<std::string>> list_names() const;
  // With the target of a symlink.
  Result<FileAttributes> get_attributes() const;
  // Whether this directory is on another file system or quorumfs volume than its parent.
  Result<bool> is_foreign_directory() const;
  // Only those that a mirror copies.
  Result<ExtendedAttributes> read_extended_attributes(const FileAttributes& attributes) const;
  Result<void> set_mode(mode_t mode) const;
  // Adds the `permissions` of the owner that the inode lacks.
  Result<void> add_permissions(mode_t permissions) const;

  // Accepts an existing directory.
  Result<void> create_directory() const;
  // These three replace an existing entry. An empty file stands in for a refused special file.
  Result<Descriptor> create_file() const;
  Result<void> create_special_file(const FileAttributes& attributes,
                                   const OmissionHandler& report_omission) const;
  Result<void> create_link(const LocalEntry& existing) const;

  // These three are durable.
  Result<void> rename_to(const LocalEntry& target) const;
  Result<void> remove_tree() const;
  // It sets the mtime last, so an inode with the right mtime has the other metadata too.
  Result<void> set_metadata(const CopiedMetadata& metadata,
                            const OmissionHandler& report_omission) const;

  // Converts the result of a system call on this entry.
  Result<void> check_call(int64_t return_value, std::string_view call_name) const;

 private:
  LocalEntry(std::shared_ptr<Descriptor> directory, std::string path)
      : directory_(std::move(directory)), path_(std::move(path)) {}

  int get_directory() const { return directory_->get_number(); }
  const char* get_name() const { return path_.c_str() + (path_.rfind('/') + 1); }
  std::string get_process_path() const;
  Result<void> set_extended_attributes(const ExtendedAttributes& attributes,
                                       const OmissionHandler& report_omission) const;
  Result<void> unlink_recursively() const;
  Result<void> sync_directory() const;

  std::shared_ptr<Descriptor> directory_;
  std::string path_;
};

}  // namespace quorumfs
