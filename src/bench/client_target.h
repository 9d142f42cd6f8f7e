#pragma once

#include <memory>

#include "bench/target.h"
#include "config/client_config.h"
#include "io/runtime/event_loop.h"

namespace quorumfs::bench {

// Returns a factory of independent clients: each has its own session, connections and segments.
Result<std::unique_ptr<TargetFactory>> create_client_target_factory(EventLoop& loop,
                                                                    const ClientConfig& config);

}  // namespace quorumfs::bench
