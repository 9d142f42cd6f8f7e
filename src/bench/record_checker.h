#pragma once

#include <string_view>
#include <vector>

#include "bench/expected_file.h"

namespace quorumfs::bench {

// Checks the records of one file, in file order. All errors are kCorruption.
class RecordChecker {
 public:
  // `expected` must outlive the checker, and may gain writes between calls.
  explicit RecordChecker(const ExpectedFile& expected) : expected_(expected) {}

  // Checks the whole records at the start of `bytes`, which begin at get_offset(). `bytes` must be
  // empty, reach the end of the file or have get_read_length() bytes.
  Result<void> check_records(std::string_view bytes);
  // Checks that the records so far include every write that is acknowledged in `snapshot`.
  Result<void> check_completeness(const ExpectedFile& snapshot) const;

  uint64_t get_offset() const { return offset_; }
  // Returns a length that holds at least one record.
  uint64_t get_read_length() const;

 private:
  Result<void> check_record(uint32_t sequence, std::string_view bytes);
  Failure make_mismatch(std::string_view description) const;

  const ExpectedFile& expected_;
  std::vector<bool> is_present_;
  uint32_t record_count_ = 0;
  uint64_t offset_ = 0;
};

}  // namespace quorumfs::bench
