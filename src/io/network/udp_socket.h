#pragma once

#include <memory>

#include "io/network/datagram_socket.h"
#include "io/network/socket_address.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

Result<std::unique_ptr<DatagramSocket>> connect_udp_socket(EventLoop& loop,
                                                           const SocketAddress& address,
                                                           DatagramSocket::Receiver& receiver);
Result<std::unique_ptr<DatagramSocket>> bind_udp_socket(EventLoop& loop,
                                                        const SocketAddress& address,
                                                        DatagramSocket::Receiver& receiver);

}  // namespace quorumfs
