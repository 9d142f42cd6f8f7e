#pragma once

#include <memory>

#include "io/network/network.h"
#include "io/runtime/runtime.h"

namespace quorumfs {

// Fault injection: wraps a Network and delays everything that is sent on its streams and datagram
// sockets. It must outlive them.
class DelayedNetwork final : public Network {
 public:
  DelayedNetwork(Runtime& runtime, Network& transport) : runtime_(runtime), transport_(transport) {}

  void set_delay(Duration delay) { delay_ = delay; }
  Duration get_delay() const { return delay_; }

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override;
  Task<bool> prefetch_address(std::string address) override {
    return transport_.prefetch_address(std::move(address));
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override;
  Task<Result<std::unique_ptr<DatagramSocket>>> connect_datagram_socket(
      std::string address, DatagramSocket::Receiver& receiver) override;
  Result<std::unique_ptr<DatagramSocket>> bind_datagram_socket(
      const std::string& address, DatagramSocket::Receiver& receiver) override;

 private:
  class DelayedStream;
  class DelayedDatagramSocket;

  Runtime& runtime_;
  Network& transport_;
  Duration delay_{0};
};

}  // namespace quorumfs
