#pragma once

#include <map>
#include <set>

#include "simulation/simulator.h"

namespace quorumfs {

// Drops the packets that open a connection from or to the listed hosts.
struct Firewall {
  std::set<std::string> blocked_source_names;
  std::set<std::string> blocked_addresses;
  // The connections that these hosts open stall at their first send of over 1,500 bytes.
  std::set<std::string> small_mtu_source_names;
  // The connections to one address open in arrival order, and each takes this long.
  Duration handshake_duration{0};
  std::map<std::string, TimePoint> queue_end_times;
  std::map<std::string, int> connection_counts;
};

class SmallMtuStream final : public Stream {
 public:
  explicit SmallMtuStream(std::unique_ptr<Stream> transport) : transport_(std::move(transport)) {}

  void start_receiving(Receiver& receiver) override { transport_->start_receiving(receiver); }
  void send(std::span<const Buffer> buffers) override {
    size_t length = 0;
    for (const Buffer& buffer : buffers) length += buffer.size();
    is_stalled_ |= length > 1500;
    if (!is_stalled_) transport_->send(buffers);
  }
  size_t get_queued_bytes() const override { return transport_->get_queued_bytes(); }
  std::string get_remote_address() const override { return transport_->get_remote_address(); }

 private:
  std::unique_ptr<Stream> transport_;
  bool is_stalled_ = false;
};

// The network of `host` behind `firewall`.
class FirewalledNetwork final : public Network {
 public:
  FirewalledNetwork(SimulatedHost& host, Firewall& firewall) : host_(host), firewall_(firewall) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    while (firewall_.blocked_source_names.contains(host_.get_name()) ||
           firewall_.blocked_addresses.contains(address)) {
      co_await host_.sleep_for(1s);
    }
    ++firewall_.connection_counts[address];
    if (firewall_.handshake_duration > 0s) {
      TimePoint& end_time = firewall_.queue_end_times[address];
      end_time = std::max(end_time, host_.get_time()) + firewall_.handshake_duration;
      co_await host_.sleep_until(end_time);
    }
    QFS_CO_ASSIGN_OR_RETURN(auto stream, co_await host_.get_network().connect(std::move(address)));
    if (!firewall_.small_mtu_source_names.contains(host_.get_name())) co_return std::move(stream);
    co_return std::make_unique<SmallMtuStream>(std::move(stream));
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    return host_.get_network().listen(address, std::move(handler));
  }

 private:
  SimulatedHost& host_;
  Firewall& firewall_;
};

}  // namespace quorumfs
