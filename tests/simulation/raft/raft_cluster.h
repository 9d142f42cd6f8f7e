#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "raft/consensus.h"

namespace quorumfs::raft {

// Runs Consensus instances on a simulated clock, datagram network and disks, and checks Raft's
// safety properties after every step. A violation throws std::runtime_error.
class RaftCluster {
 public:
  struct Disk {
    proto::RaftState state;
    std::vector<proto::RaftWrite> writes;
  };

  struct Node {
    // Null while the node is down.
    std::unique_ptr<Consensus> consensus;
    Disk disk;
    std::deque<proto::RaftWrite> unsynced_writes;
    Duration disk_latency = 300us;
    Duration send_delay{0};
    TimePoint pause_end_time;
    uint64_t sent_message_count = 0;

    uint64_t start_count = 0;
    uint64_t applied_index = 0;
    TimePoint disk_idle_time;
    TimePoint timer_time = kNoDeadline;
    // Each has the highest commit index of any node when it began.
    std::deque<ConfirmedRead> pending_reads;
  };

  struct NetworkOptions {
    Duration latency = 200us;
    double loss_probability = 0;
    double duplication_probability = 0;
    // Probability of an extra delay of up to `max_extra_delay`.
    double delay_probability = 0;
    Duration max_extra_delay = 2s;
  };

  // Node ids are 1 to `node_count`. The first `voter_count` found the group.
  RaftCluster(uint64_t seed, int voter_count, int node_count, Options options = {});

  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  TimePoint get_time() const { return now_; }
  uint64_t draw_below(uint64_t bound) { return random_engine_() % bound; }
  bool draw_event(double probability) { return draw_below(1'000'000) < probability * 1'000'000; }

  Node& get_node(NodeId node_id) { return nodes_.at(node_id); }
  // Returns the running leader of the highest term, or 0.
  NodeId find_leader() const;
  uint64_t get_commit_index() const { return committed_entries_.size(); }
  uint64_t get_confirmed_read_count() const { return confirmed_read_count_; }
  uint64_t get_snapshot_count() const { return snapshot_count_; }

  // Calls `input` on a running node, once it is not paused, and processes the effects.
  void update_node(NodeId node_id, const std::function<void(Consensus&)>& input);
  // Does nothing unless the node accepts entries.
  void propose(NodeId node_id);
  void start_read(NodeId node_id);
  // Discards the applied entries, in memory and on the disk.
  void compact_log(NodeId node_id);

  // Keeps a random prefix of the unsynced writes.
  void crash(NodeId node_id);
  void start(NodeId node_id, StartMode mode = StartMode::kRestart);

  NetworkOptions network;
  std::set<std::pair<NodeId, NodeId>> blocked_links;
  // Messages for which it returns false are dropped.
  std::function<bool(NodeId sender_id, const OutgoingMessage&)> message_filter;

 private:
  void schedule_input(NodeId node_id, TimePoint time, std::function<void(Consensus&)> input);
  void process_output(NodeId node_id);
  void transmit(NodeId sender_id, const OutgoingMessage& outgoing);
  void send_snapshot(NodeId source_id, NodeId node_id);
  void save_state(Node& node);
  void check_safety(NodeId node_id);

  Options options_;
  std::mt19937_64 random_engine_;
  TimePoint now_{1h};
  std::multimap<TimePoint, std::function<void()>> events_;
  std::map<NodeId, Node> nodes_;
  uint64_t command_count_ = 0;
  uint64_t confirmed_read_count_ = 0;
  uint64_t snapshot_count_ = 0;
  // The node and its start count.
  std::map<uint64_t, std::pair<NodeId, uint64_t>> leaders_by_term_;
  // The entry with index i is at i - 1.
  std::vector<LogEntry> committed_entries_;
};

}  // namespace quorumfs::raft
