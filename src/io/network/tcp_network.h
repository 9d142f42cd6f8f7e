#pragma once

#include <memory>

#include "io/network/network.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

std::unique_ptr<Network> create_tcp_network(EventLoop& loop);

}  // namespace quorumfs
