#pragma once

#include <optional>
#include <vector>

#include "io/disk/disk.h"
#include "io/runtime/task_scope.h"
#include "proto/node.pb.h"

namespace quorumfs {

// Measures, on request, how long one durable write takes on each disk.
class DiskProber {
 public:
  DiskProber(Runtime& runtime, const std::vector<Disk*>& disks);

  // Returns at `deadline` at the latest. A probe that is still running is not started again.
  Task<std::vector<proto::DiskStatus>> probe_disks(Deadline deadline);
  // Returns the disks on which a probe, or the oldest operation, has not ended by `deadline`.
  Task<std::vector<Disk*>> find_hung_disks(Deadline deadline);

 private:
  struct Probe {
    Disk* disk = nullptr;
    std::shared_ptr<File> file;
    // Set while the probe runs.
    std::optional<TimePoint> start_time;
    proto::DiskStatus status;
  };

  Task<void> run_probe(Probe& probe);
  Task<Result<void>> write_block(Probe& probe);

  Runtime& runtime_;
  std::vector<Probe> probes_;
  TaskScope scope_;
};

}  // namespace quorumfs
