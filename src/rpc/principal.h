#pragma once

#include "io/network/network.h"

namespace quorumfs {

// The authenticated identity of a caller.
struct Principal {
  Access access = Access::kClient;
};

}  // namespace quorumfs
