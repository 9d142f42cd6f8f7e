#pragma once

#include <string>

#include "common/result.h"
#include "io/process/descriptor.h"

namespace quorumfs {

// A block device without contents. The kernel removes it once it is neither open nor mounted.
struct LoopDevice {
  // It needs CAP_SYS_ADMIN and /dev/loop-control.
  static Result<LoopDevice> create_empty();

  std::string path;
  Descriptor descriptor;
};

}  // namespace quorumfs
