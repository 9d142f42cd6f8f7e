#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/file_types.h"
#include "common/result.h"

namespace quorumfs {

// Checks every write and read of one file against P1, P3 and P4. Each write has unique contents.
// An acknowledged write reports its version, which fixes the serial order. Violations are reported
// as test failures.
class FileModel {
 public:
  enum class Kind {
    // Writes append records, and reads return the whole file.
    kLog,
    // Writes replace the same range with a record of a fixed length.
    kRegister,
  };

  // What had been observed when an operation started.
  struct Observation {
    uint64_t version = 0;
    uint64_t size = 0;
    bool is_deleted = false;
    bool is_unreadable = false;
  };

  static constexpr size_t kMinRecordLength = 16;

  FileModel(std::string name, Kind kind) : name_(std::move(name)), kind_(kind) {}

  const std::string& get_name() const { return name_; }
  Kind get_kind() const { return kind_; }
  const Observation& get_observation() const { return observation_; }

  // Returns the contents for a new write. Until finish_write() its outcome is unknown.
  std::string begin_write(uint64_t write_id, size_t length);
  void finish_write(uint64_t write_id, const Observation& start, const Result<WriteResult>& result);
  void check_read(const Observation& start, const Result<std::string>& result);
  void check_size(const Observation& start, uint64_t size);

  void begin_delete() { may_be_deleted_ = true; }
  void finish_delete() { observation_.is_deleted = true; }
  bool may_be_deleted() const { return may_be_deleted_; }

 private:
  struct Write {
    size_t length = 0;
    std::optional<WriteResult> acknowledgement;
    bool is_refused = false;
    std::optional<uint64_t> observed_offset;
    // The highest version that was complete when a read that returned this write started.
    uint64_t min_version = 0;
  };

  void check_file_gone(ErrorCode code);
  // Returns the write whose record starts at `offset`, or null after reporting a failure.
  Write* parse_record(std::string_view contents, uint64_t offset);
  void check_write(const Write& write) const;

  std::string name_;
  Kind kind_;
  std::map<uint64_t, Write> writes_;
  std::map<uint64_t, uint64_t> write_ids_by_version_;
  std::map<uint64_t, uint64_t> write_ids_by_offset_;
  Observation observation_;
  std::optional<std::string> final_contents_;
  bool may_be_deleted_ = false;
};

}  // namespace quorumfs
