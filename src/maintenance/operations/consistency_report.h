#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/range_set.h"
#include "protocol/volume_methods.h"

namespace quorumfs {

struct ConsistencyProblem {
  // A snake_case name that docs/design/reclamation.md explains.
  std::string kind;
  std::string description;
  // Of a segment's problem: the fragment ranges that have had it in every pass.
  RangeSet ranges;
};

// The result of one pass over the file system, or of the whole check.
struct ConsistencyReport {
  // `identity` stays the same from pass to pass only while the objects involved do not change.
  void add_problem(const std::string& kind, const std::string& identity, std::string description,
                   RangeSet ranges = {}) {
    problems.try_emplace(kind + ' ' + identity, kind, std::move(description), std::move(ranges));
  }

  uint64_t directory_count = 0;
  uint64_t file_count = 0;
  // Those whose namespace was checked.
  uint64_t snapshot_count = 0;
  uint64_t extent_count = 0;
  // The live data: file sizes without holes.
  uint64_t extent_bytes = 0;
  uint64_t referenced_segment_count = 0;
  // Readable, with fewer than 14 reachable shards of some referenced range. Not a problem: backfill
  // and repair complete them.
  uint64_t degraded_segment_count = 0;
  // Recounted from the inodes.
  std::map<VolumeId, UsageCounters> volume_usage;
  std::map<std::string, ConsistencyProblem> problems;
};

}  // namespace quorumfs
