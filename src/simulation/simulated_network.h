#pragma once

#include <map>
#include <string>

#include "io/network.h"

namespace quorumfs {

class SimulatedHost;

// Models TCP between SimulatedHosts: ordered delivery after a random latency, retransmission
// delays, and connections that break when a link stays blocked.
class SimulatedNetwork final : public Network {
 public:
  explicit SimulatedNetwork(SimulatedHost& host) : host_(host) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override;

 private:
  class SimulatedListener;

  SimulatedHost& host_;
  // Keyed by port.
  std::map<std::string, SimulatedListener*> listeners_;
};

}  // namespace quorumfs
