#pragma once

#include <memory>
#include <string>

#include "common/ids.h"
#include "replication/group_store.h"
#include "replication/state_machine.h"

namespace quorumfs {

class SegmentTable;

// Returns the partition command that passes `command` to the segment table.
std::string encode_segment_command(std::string_view command);

// The replicated state of one metadata partition.
class Partition final : public StateMachine {
 public:
  std::string apply_command(std::string_view command, const ApplyContext& context) override;

  SegmentTable& get_segment_table();
  // Segments of lower epochs accept no commits in this partition.
  Epoch get_commit_watermark() const;
};

}  // namespace quorumfs
