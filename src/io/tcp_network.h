#pragma once

#include <memory>

#include "io/event_loop.h"
#include "io/network.h"

namespace quorumfs {

std::unique_ptr<Network> create_tcp_network(EventLoop& loop);

}  // namespace quorumfs
