#pragma once

#include <memory>

#include "io/datagram_socket.h"
#include "io/event_loop.h"
#include "io/socket_address.h"

namespace quorumfs {

Result<std::unique_ptr<DatagramSocket>> connect_udp_socket(EventLoop& loop,
                                                           const SocketAddress& address,
                                                           DatagramSocket::Receiver& receiver);
Result<std::unique_ptr<DatagramSocket>> bind_udp_socket(EventLoop& loop,
                                                        const SocketAddress& address,
                                                        DatagramSocket::Receiver& receiver);

}  // namespace quorumfs
