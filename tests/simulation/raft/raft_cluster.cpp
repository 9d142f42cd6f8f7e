#include "raft_cluster.h"

#include <numeric>
#include <stdexcept>

namespace quorumfs::raft {
namespace {

template <typename... Arguments>
void require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (condition) return;
  throw std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace

RaftCluster::RaftCluster(uint64_t seed, int voter_count, int node_count, Options options)
    : options_(options), random_engine_(seed), committed_entries_{{.term = 1}} {
  std::vector<NodeId> voter_ids(voter_count);
  std::iota(voter_ids.begin(), voter_ids.end(), 1);
  for (NodeId node_id = 1; node_id <= node_count; ++node_id) {
    proto::RaftState& state = nodes_[node_id].disk.state;
    if (node_id <= voter_count) {
      state.set_term(1);
      state.set_base_term(1);
      state.set_base_index(1);
      *state.mutable_base_membership() = make_membership(voter_ids);
    }
    start(node_id, node_id <= voter_count ? StartMode::kFounding : StartMode::kRestart);
  }
}

void RaftCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool RaftCluster::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint end_time = now_ + timeout;
  while (!predicate()) {
    if (events_.empty() || events_.begin()->first > end_time) {
      now_ = end_time;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    now_ = std::max(now_, event.key());
    event.mapped()();
  }
  return true;
}

NodeId RaftCluster::find_leader() const {
  std::pair<uint64_t, NodeId> best;
  for (const auto& [node_id, node] : nodes_) {
    if (node.consensus && node.consensus->get_role() == Role::kLeader) {
      best = std::max(best, {node.consensus->get_term(), node_id});
    }
  }
  return best.second;
}

void RaftCluster::update_node(NodeId node_id, const std::function<void(Consensus&)>& input) {
  Node& node = get_node(node_id);
  if (!node.consensus) return;
  if (now_ < node.pause_end_time) return schedule_input(node_id, node.pause_end_time, input);
  node.consensus->set_time(now_);
  input(*node.consensus);
  node.consensus->advance();
  process_output(node_id);
}

void RaftCluster::schedule_input(NodeId node_id, TimePoint time,
                                 std::function<void(Consensus&)> input) {
  const uint64_t start_count = get_node(node_id).start_count;
  events_.emplace(time, [this, node_id, start_count, input = std::move(input)] {
    if (get_node(node_id).start_count == start_count) update_node(node_id, input);
  });
}

void RaftCluster::propose(NodeId node_id) {
  update_node(node_id, [this](Consensus& consensus) {
    Leader* leader = consensus.get_leader();
    if (leader == nullptr || leader->is_transferring()) return;
    leader->append_command(Buffer::copy_from(std::to_string(++command_count_)));
  });
}

void RaftCluster::start_read(NodeId node_id) {
  update_node(node_id, [this, node_id](Consensus& consensus) {
    get_node(node_id).pending_reads.push_back({consensus.request_read(), get_commit_index()});
  });
}

void RaftCluster::compact_log(NodeId node_id) {
  update_node(node_id, [this, node_id](Consensus& consensus) {
    Node& node = get_node(node_id);
    consensus.discard_log_prefix(node.applied_index);
    save_state(node);
  });
}

// The saved state supersedes the unsynced writes, which become empty.
void RaftCluster::save_state(Node& node) {
  node.disk = {node.consensus->get_state().to_proto(node.applied_index)};
  for (proto::RaftWrite& write : node.unsynced_writes) write.Clear();
}

void RaftCluster::crash(NodeId node_id) {
  Node& node = get_node(node_id);
  node.unsynced_writes.resize(draw_below(node.unsynced_writes.size() + 1));
  for (const proto::RaftWrite& write : node.unsynced_writes) node.disk.writes.push_back(write);
  node.unsynced_writes.clear();
  node.pending_reads.clear();
  node.consensus.reset();
}

void RaftCluster::start(NodeId node_id, StartMode mode) {
  Node& node = get_node(node_id);
  DurableState state = DurableState::from_proto(node.disk.state).value();
  for (const proto::RaftWrite& write : node.disk.writes) {
    require(write.term() == 0 || state.replay_write(write), "node {} cannot replay", node_id);
  }
  node.applied_index = state.get_log().get_base().index;
  node.consensus = std::make_unique<Consensus>(node_id, options_, std::move(state), mode,
                                               random_engine_(), now_);
  ++node.start_count;
  node.timer_time = kNoDeadline;
  node.pause_end_time = node.disk_idle_time = now_;
  process_output(node_id);
}

void RaftCluster::process_output(NodeId node_id) {
  Node& node = get_node(node_id);
  Consensus& consensus = *node.consensus;
  check_safety(node_id);
  while (std::optional<proto::RaftWrite> write = consensus.take_write()) {
    node.unsynced_writes.push_back(std::move(*write));
    const Duration latency =
        node.disk_latency / 2 + Duration(draw_below(node.disk_latency.count()));
    node.disk_idle_time = std::max(node.disk_idle_time, now_ + latency);
    schedule_input(node_id, node.disk_idle_time, [&node](Consensus& consensus) {
      node.disk.writes.push_back(std::move(node.unsynced_writes.front()));
      node.unsynced_writes.pop_front();
      consensus.complete_write();
    });
  }
  std::vector<OutgoingMessage> messages;
  consensus.take_messages(messages);
  for (const OutgoingMessage& outgoing : messages) transmit(node_id, outgoing);
  if (consensus.needs_snapshot() && draw_event(0.3)) {
    send_snapshot(consensus.get_leader_id(), node_id);
  }
  const TimePoint deadline = consensus.get_next_deadline();
  require(deadline > now_, "node {} has a deadline that is not in the future", node_id);
  if (deadline < node.timer_time) {
    node.timer_time = deadline;
    schedule_input(node_id, deadline, [&node, deadline](Consensus&) {
      if (node.timer_time == deadline) node.timer_time = kNoDeadline;
    });
  }
}

void RaftCluster::transmit(NodeId sender_id, const OutgoingMessage& outgoing) {
  ++get_node(sender_id).sent_message_count;
  if (blocked_links.contains({sender_id, outgoing.destination}) ||
      (message_filter && !message_filter(sender_id, outgoing)) ||
      draw_event(network.loss_probability)) {
    return;
  }
  do {
    Duration delay = get_node(sender_id).send_delay + network.latency;
    if (network.delay_probability > 0) delay += Duration(draw_below(network.latency.count()));
    if (draw_event(network.delay_probability)) {
      delay += Duration(draw_below(network.max_extra_delay.count()));
    }
    // Unlike other inputs, a message can reach a later incarnation.
    events_.emplace(now_ + delay, [this, sender_id, outgoing] {
      update_node(outgoing.destination, [sender_id, outgoing](Consensus& consensus) {
        consensus.handle_message(sender_id, outgoing.message);
      });
    });
  } while (draw_event(network.duplication_probability));
}

void RaftCluster::send_snapshot(NodeId source_id, NodeId node_id) {
  const Node& source = get_node(source_id);
  if (!source.consensus || source.applied_index == 0) return;
  const Log& log = source.consensus->get_log();
  proto::SnapshotMetadata snapshot;
  snapshot.set_last_index(source.applied_index);
  snapshot.set_last_term(log.get_term(source.applied_index));
  snapshot.set_source_term(source.consensus->get_term());
  *snapshot.mutable_membership() = log.get_memberships_from(source.applied_index).front();
  const TimePoint arrival_time = now_ + 1ms * draw_below(200);
  schedule_input(node_id, arrival_time, [this, node_id, snapshot](Consensus& consensus) {
    if (!consensus.install_snapshot(snapshot)) return;
    ++snapshot_count_;
    get_node(node_id).applied_index = snapshot.last_index();
    save_state(get_node(node_id));
  });
}

void RaftCluster::check_safety(NodeId node_id) {
  Node& node = get_node(node_id);
  const Consensus& consensus = *node.consensus;
  const Log& log = consensus.get_log();
  require(consensus.get_conflict_index() == 0, "a leader lacks index {}, which node {} committed",
          consensus.get_conflict_index(), node_id);
  if (consensus.get_role() == Role::kLeader) {
    const std::pair leader(node_id, node.start_count);
    const auto first_leader = leaders_by_term_.emplace(consensus.get_term(), leader).first->second;
    require(first_leader == leader, "term {} has leaders {} and {}", consensus.get_term(),
            first_leader.first, node_id);
  }
  while (node.applied_index < consensus.get_commit_index()) {
    const LogEntry& entry = log.get_entry(++node.applied_index);
    if (node.applied_index > get_commit_index()) committed_entries_.push_back(entry);
    const LogEntry& expected = committed_entries_.at(node.applied_index - 1);
    require(entry.term == expected.term && entry.data.get_view() == expected.data.get_view(),
            "node {} committed term {} at index {}, another node term {}", node_id, entry.term,
            node.applied_index, expected.term);
  }
  const ConfirmedRead read = consensus.get_confirmed_read();
  for (; !node.pending_reads.empty() && node.pending_reads.front().read_id <= read.read_id;
       node.pending_reads.pop_front()) {
    require(read.index >= node.pending_reads.front().index,
            "node {} reads at index {}, but index {} was committed", node_id, read.index,
            node.pending_reads.front().index);
    ++confirmed_read_count_;
  }
}

}  // namespace quorumfs::raft
