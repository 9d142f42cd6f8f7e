#include "maintenance/connection_pacer.h"

namespace quorumfs {
namespace {

// Keeps unreachable nodes from refilling the queue. It is shorter than the idle timeout of a
// connection.
constexpr Duration kAdmissionDuration = 30s;

}  // namespace

Task<void> ConnectionPacer::admit_peers(std::vector<Peer> peers) {
  std::erase_if(peers, [this](const Peer& peer) { return try_admit_peer(peer); });
  if (peers.empty()) co_return;
  for (const Peer& peer : peers) queued_peers_[peer.node_id] = peer;

  Runtime& runtime = rpc_client_.get_runtime();
  const auto permit = co_await dequeue_mutex_.acquire();
  while (!queued_peers_.empty()) {
    co_await runtime.sleep_until(tokens_.reserve_tokens(runtime.get_time()));
    const Peer peer = std::move(queued_peers_.extract(queued_peers_.begin()).mapped());
    admission_end_times_[peer.node_id] = runtime.get_time() + kAdmissionDuration;
    std::ignore = rpc_client_.hold_connection(peer, Lane::kLatency);
  }
}

bool ConnectionPacer::try_admit_peer(const Peer& peer) {
  const TimePoint now = rpc_client_.get_runtime().get_time();
  TimePoint& end_time = admission_end_times_[peer.node_id];
  if (now < end_time || rpc_client_.is_connected(peer, Lane::kLatency)) return true;
  if (!tokens_.try_acquire_token(now)) return false;
  end_time = now + kAdmissionDuration;
  return true;
}

}  // namespace quorumfs
