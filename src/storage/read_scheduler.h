#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <map>
#include <tuple>

#include "proto/storage.pb.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// Limits the read responses that are in a node's network queues to a send window, so that other
// responses do not wait behind them. Further reads wait in a fair queue, by bytes per connection.
// A read that has waited gets a ticket instead of data. That tells its client that the node is busy
// and not silent, and keeps its position for the repeated request. Not thread-safe.
// The window shrinks while the round trips of tickets show a queue.
// See journal/decisions/read-congestion-control.md.
class ReadScheduler {
 public:
  using Response = Envelope<proto::ReadFragmentResponse>;

  explicit ReadScheduler(Runtime& runtime);

  void register_acknowledgement_handler(RpcServer& server);
  // Runs `read`, which returns `length` bytes, or responds with a ticket. A request without
  // `accepts_flow_control` never waits. The caller sends the response without suspending.
  Task<Result<Response>> serve_read(const proto::ReadFragmentRequest& request,
                                    uint64_t connection_id, uint64_t length,
                                    Task<Result<Buffer>> read);

 private:
  struct SentResponse {
    uint64_t acknowledgement_id = 0;
    uint64_t length = 0;
  };
  struct Connection {
    // The virtual time at which its queued reads will have been served.
    uint64_t finish_tag = 0;
    uint64_t charged_bytes = 0;
    std::deque<SentResponse> sent_responses;
  };
  struct ResponseExpiry {
    TimePoint expiry_time;
    uint64_t connection_id = 0;
    uint64_t acknowledgement_id = 0;
  };
  // Linked into `disk_reads_` while it is charged.
  struct Read : ListHook {
    uint64_t connection_id = 0;
    uint64_t length = 0;
    uint64_t start_tag = 0;
    TimePoint expiry_time;
    Event admitted;
  };
  // The finish tag and the sequence number.
  using QueueKey = std::tuple<uint64_t, uint64_t>;

  // Returns the ticket of a read that has not been admitted.
  Task<std::optional<proto::ReadTicket>> wait_in_queue(const proto::ReadFragmentRequest& request,
                                                       Read& read);
  void record_round_trip(Duration duration);
  uint64_t get_window_share(const Connection& connection) const;
  bool has_capacity(const Read& read) const;
  void admit_read(Read& read);
  void admit_queued_reads();
  void change_charge(uint64_t connection_id, int64_t byte_count);
  void release_disk_read(Read& read);
  void release_responses(uint64_t connection_id, uint64_t acknowledgement_id);
  void release_expired_charges();

  Runtime& runtime_;
  absl::btree_map<uint64_t, Connection> connections_;
  std::multimap<QueueKey, Read*> queue_;
  // All in the order of their expiry.
  IntrusiveList<Read> disk_reads_;
  // Indexed by whether an acknowledgement was requested.
  std::array<std::deque<ResponseExpiry>, 2> response_expiries_;
  uint64_t window_bytes_;
  uint64_t used_window_bytes_ = 0;
  // The highest start tag of an admitted read.
  uint64_t virtual_time_ = 0;
  uint64_t last_sequence_ = 0;
  // The round trips since the last adaptation of the window.
  Duration min_round_trip_ = Duration::max();
  int round_trip_count_ = 0;
  TimePoint adaptation_time_;
  TimePoint next_cleanup_time_;
  prometheus::Counter& deferral_counter_;
  Callback admission_callback_{[this] { admit_queued_reads(); }};
};

}  // namespace quorumfs
