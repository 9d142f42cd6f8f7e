#include "client/sessions/relay_list.h"

#include <algorithm>
#include <random>

#include "protocol/relay_selection.h"

namespace quorumfs {
namespace {

// A backup that responds may still be unable to reach a leader. The limit is long enough that an
// election does not make all clients connect to all relays.
constexpr Duration kMaxBackupDuration = 1s;
// The hedges for one fault follow each other within this time.
constexpr Duration kMaxHedgeGap = 250ms;
// Covers the time until the cluster map shows the failure of a relay.
constexpr Duration kDemotionDuration = 30s;

}  // namespace

NodeId RelayList::select_primary(uint64_t client_id) {
  const proto::ClusterMap& map = *cluster_view_.get_map();
  if (std::exchange(map_version_, map.version()) != map.version()) {
    if (auto relay_ids = select_relays(map); relay_ids != relay_ids_) {
      relay_ids_ = std::move(relay_ids);
      sort_relays(client_id);
    }
  }
  return relays_.empty() ? 0 : relays_.front().node_id;
}

// Rendezvous hashing: a relay that is added or removed moves only its own clients.
void RelayList::sort_relays(uint64_t client_id) {
  std::deque<Relay> relays;
  for (const NodeId node_id : relay_ids_) {
    const auto known = std::ranges::find(relays_, node_id, &Relay::node_id);
    relays.push_back(known == relays_.end() ? Relay{node_id} : *known);
  }
  const TimePoint now = runtime_.get_time();
  std::ranges::sort(relays, {}, [&](const Relay& relay) {
    return std::pair(now < relay.demotion_end_time, std::mt19937_64(client_id ^ relay.node_id)());
  });
  relays_ = std::move(relays);
}

void RelayList::demote_relay(const std::deque<Relay>::iterator& relay) {
  const NodeId node_id = relay->node_id;
  relays_.erase(relay);
  relays_.push_back({node_id, runtime_.get_time() + kDemotionDuration});
}

std::vector<NodeId> RelayList::select_backups(size_t count, Duration silence_timeout) {
  if (relays_.empty()) return {};
  const TimePoint now = runtime_.get_time();
  if (now - std::exchange(hedge_time_, now) > kMaxHedgeGap) {
    for (Relay& relay : relays_) relay.first_hedge_time.reset();
  }
  const auto has_failed = [&](const Relay& relay) {
    return now - relay.unanswered_hedge_time.value_or(now) >= silence_timeout ||
           now - relay.first_hedge_time.value_or(now) >= kMaxBackupDuration;
  };
  while (true) {
    const auto relay = std::find_if(relays_.begin() + 1, relays_.end(), has_failed);
    if (relay == relays_.end()) break;
    demote_relay(relay);
  }
  std::vector<NodeId> backup_ids;
  for (size_t index = 1; index <= count && index < relays_.size(); ++index) {
    Relay& relay = relays_[index];
    relay.first_hedge_time = relay.first_hedge_time.value_or(now);
    relay.unanswered_hedge_time = relay.unanswered_hedge_time.value_or(now);
    backup_ids.push_back(relay.node_id);
  }
  return backup_ids;
}

void RelayList::record_response(NodeId node_id) {
  const auto relay = std::ranges::find(relays_, node_id, &Relay::node_id);
  if (relay != relays_.end()) relay->unanswered_hedge_time.reset();
}

bool RelayList::replace_primary(NodeId old_id, NodeId new_id) {
  const auto relay = std::ranges::find(relays_, new_id, &Relay::node_id);
  if (relay == relays_.end() || new_id == old_id || relays_.front().node_id != old_id) return false;
  relays_.erase(relay);
  demote_relay(relays_.begin());
  relays_.push_front({new_id});
  return true;
}

}  // namespace quorumfs
