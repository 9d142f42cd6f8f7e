#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "bench/file_content.h"
#include "common/result.h"

namespace quorumfs::bench {

enum class Existence { kPresent, kAbsent, kUnknown };
enum class WriteOutcome { kRefused, kUnknown };

// What a file may contain, given the answers that its writers received.
struct ExpectedFile {
  std::string path;
  FileContent content;
  // The records of a log may be in any order; those of other files are in sequence order.
  bool is_log = false;
  Existence existence = Existence::kUnknown;
  // The sequence numbers below this were issued.
  uint32_t write_count = 0;
  // The issued writes that were not acknowledged, including those in progress.
  std::map<uint32_t, WriteOutcome> unacknowledged_writes;

  void begin_write(uint32_t sequence);
  void end_write(uint32_t sequence, const Result<void>& result);
  // Adds the writes that another thread made to the same file, with other sequence numbers.
  void merge_writes(const ExpectedFile& other);
};

// A manifest lists the expected files of a run, for verification by a later process.
std::string format_manifest(const std::vector<ExpectedFile>& files);
// Errors: kInvalidArgument, kUnsupportedVersion.
Result<std::vector<ExpectedFile>> parse_manifest(std::string_view json_text);

}  // namespace quorumfs::bench
