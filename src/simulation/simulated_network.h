#pragma once

#include <map>
#include <string>

#include "io/network/network.h"

namespace quorumfs {

class SimulatedHost;

// Models TCP between SimulatedHosts: ordered delivery after a random latency, retransmission
// delays, and connections that break when a link stays blocked. Also models UDP: datagrams are
// reordered, duplicated and lost, and a closed port reports an error.
class SimulatedNetwork final : public Network {
 public:
  explicit SimulatedNetwork(SimulatedHost& host) : host_(host) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    return connect_stream(std::move(address), /*is_threaded=*/false);
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override;
  Task<Result<std::unique_ptr<DatagramSocket>>> connect_datagram_socket(
      std::string address, DatagramSocket::Receiver& receiver) override;
  Result<std::unique_ptr<DatagramSocket>> bind_datagram_socket(
      const std::string& address, DatagramSocket::Receiver& receiver) override;
  // See SimulatedHost::get_threaded_network().
  Network& get_threaded_network() { return threaded_network_; }

 private:
  class SimulatedListener;
  class SimulatedDatagramSocket;

  class ThreadedNetwork final : public Network {
   public:
    explicit ThreadedNetwork(SimulatedNetwork& network) : network_(network) {}

    Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
      return network_.connect_stream(std::move(address), /*is_threaded=*/true);
    }
    Result<std::unique_ptr<Listener>> listen(const std::string& address, AcceptHandler) override {
      return make_error(ErrorCode::kIoError, "a threaded network cannot listen on {}", address);
    }

   private:
    SimulatedNetwork& network_;
  };

  Task<Result<std::unique_ptr<Stream>>> connect_stream(std::string address, bool is_threaded);

  SimulatedHost& host_;
  ThreadedNetwork threaded_network_{*this};
  // Keyed by port.
  std::map<std::string, SimulatedListener*> listeners_;
  std::map<std::string, SimulatedDatagramSocket*> datagram_sockets_;
  uint64_t last_ephemeral_port_ = 1 << 16;
};

}  // namespace quorumfs
