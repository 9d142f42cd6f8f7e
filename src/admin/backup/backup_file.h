// A backup file: the magic "QFSB" and a format version, then a BackupHeader and the BackupPages,
// each preceded by its length and CRC32C. The integers have four bytes and are big-endian.
// An incremental backup has format version 3, and refers to the pages of its base backup.
// These calls block.
#pragma once

#include <cstdio>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admin/backup/partial_file.h"
#include "common/result.h"
#include "proto/backup.pb.h"

namespace quorumfs {

using FilePointer = std::unique_ptr<FILE, decltype(&std::fclose)>;

// Returns the value of BackupHeader.base_backup_id that refers to this backup.
inline uint64_t get_backup_identity(const proto::BackupHeader& header) {
  // Backups of format version 1 have no id.
  return header.backup_id() != 0 ? header.backup_id() : header.creation_time_ns();
}

// Writes to a partial file with mode 0600, which finish() renames.
class BackupWriter {
 public:
  // Errors: kAlreadyExists; system errors.
  static Result<std::unique_ptr<BackupWriter>> create(const std::string& path, uint64_t cluster_id,
                                                      uint64_t backup_id, bool is_incremental);
  // Removes the partial file, or only truncates it if the cluster may still retain the backup.
  ~BackupWriter();

  const PartialFile& get_partial_file() const { return partial_file_; }
  void set_may_be_retained(bool may_be_retained) { may_be_retained_ = may_be_retained; }

  // The header comes first.
  Result<void> write_record(const google::protobuf::MessageLite& record);
  bool has_failed() const { return std::ferror(file_.get()) != 0; }
  // Makes the file durable, and returns its size.
  Result<uint64_t> finish();

 private:
  Result<void> write_bytes(std::string_view bytes);

  std::string path_;
  PartialFile partial_file_;
  bool may_be_retained_ = false;
  FilePointer file_{nullptr, std::fclose};
  uint64_t byte_count_ = 0;
};

// Returns complete pages, for which it reads the bases of an incremental backup too.
// Errors of all methods: kCorruption (damaged or truncated); kUnsupportedVersion; system errors.
class BackupReader {
 public:
  static Result<BackupReader> open(const std::string& path);

  const proto::BackupHeader& get_header() const { return header_; }
  // Returns nullopt once every partition has had its last page.
  Result<std::optional<proto::BackupPage>> read_page();
  // Where the next page starts.
  uint64_t get_offset() const { return ftello(file_.get()); }
  // Reads a page again. read_page() must not be called afterwards.
  Result<proto::BackupPage> read_page_at(uint64_t offset);

 private:
  Result<std::string> read_bytes(size_t length);
  Result<void> read_record(google::protobuf::MessageLite& record);
  Result<void> open_base();
  Result<void> add_base_records(proto::BackupPage& page);

  std::string path_;
  // Opened at its first use.
  std::unique_ptr<BackupReader> base_;
  FilePointer file_{nullptr, std::fclose};
  proto::BackupHeader header_;
  // Per partition. nullopt after its last page.
  std::vector<std::optional<uint64_t>> next_page_indexes_;
  uint32_t complete_partition_count_ = 0;
};

// Reads the whole file, and returns its header if it is intact. Unless `allows_incomplete`, it must
// also pass BackupCompleteness::check_complete(). `byte_counts`, if present, receives the size of
// each partition's records.
Result<proto::BackupHeader> verify_backup_file(const std::string& path, bool allows_incomplete,
                                               std::vector<uint64_t>* byte_counts = nullptr);

}  // namespace quorumfs
