#pragma once

#include <map>
#include <mutex>

#include "bench/worker.h"

namespace quorumfs::bench {

// A way in which the in-memory file system breaks its promises, on every tenth write. kRefuseWrite
// and kReportUnknown are legitimate.
enum class WriteFault {
  kNone,
  kRefuseWrite,
  kReportUnknown,
  kLoseWrite,
  kApplyRefusedWrite,
  kApplyTwice,
  kFlipBit,
  kTearUnknownWrite,
  kReportFileGone,
};

struct MemoryFileSystem {
  struct Inode {
    std::string bytes;
    bool is_deleted = false;
  };

  WriteFault write_fault = WriteFault::kNone;
  bool accepts_writes_after_delete = false;
  bool keeps_deleted_files = false;
  bool reads_end_at_initial_size = false;
  // No write ends until this long after the start of the first one.
  Duration stall_duration{0};
  Duration creation_delay{0};

  std::mutex mutex;
  std::map<std::string, std::shared_ptr<Inode>> files;
  std::optional<TimePoint> stall_end;
  uint64_t write_count = 0;
};

// `file_system` must outlive the targets.
TargetFactoryCreator get_memory_factory_creator(MemoryFileSystem& file_system);

}  // namespace quorumfs::bench
