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
  // While there are several, it waits up to 6 s longer.
  Task<std::vector<Disk*>> find_hung_disks(Deadline deadline);
  // Returns the duration of the first disk's last probe, or of its running one if that is longer.
  // Starts a probe every 10 s.
  Duration sample_first_disk();

 private:
  struct Probe {
    Disk* disk = nullptr;
    std::shared_ptr<File> file;
    // Set while the probe runs.
    std::optional<TimePoint> start_time;
    proto::DiskStatus status;
  };

  void start_probe(Probe& probe);
  Task<void> run_probe(Probe& probe);
  Task<Result<void>> write_block(Probe& probe);

  Runtime& runtime_;
  std::vector<Probe> probes_;
  TimePoint next_sample_time_;
  TaskScope scope_;
};

}  // namespace quorumfs
