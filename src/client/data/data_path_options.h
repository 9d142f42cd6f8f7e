#pragma once

#include <cstdint>

#include "common/time.h"

namespace quorumfs {

// Keys of the [client] section.
struct DataPathOptions {
  // Off, a write waits for all 14 shards. Only for measuring what the quorum gains.
  bool use_write_quorum = true;
  // Rotates to segments without the nodes that are slower than their peers, and reads around them.
  bool use_avoidance = true;
  // Writes a stripe again to another segment when its quorum is late.
  bool use_hedged_writes = true;
  // Fetches parity when a data shard is late.
  bool use_hedged_reads = true;
  // Defence: while the shards or the commits of writes take longer than this, fewer are sent at
  // once, and those that cannot meet their deadline are refused unsent. 0 turns that off. A Client
  // scales it with a write timeout above the default.
  Duration congestion_latency = 350ms;

  // Sends shards that fit in one packet as UDP datagrams. Turn it off if the network blocks UDP, or
  // for forward secrecy. See journal/decisions/datagrams.md.
  bool use_datagrams = true;
  // Stripes of one iteration of the event loop share one request per node, up to this size.
  uint64_t max_coalesced_shard_bytes = 128 << 10;
  // Extends large shards to a block boundary, by at most 3%, which saves each node a journal write.
  bool pad_large_shards = true;
  // The longest that a small stripe waits for others while earlier ones are in flight. 0 sends each
  // in the iteration in which it arrives.
  Duration max_batch_delay = 4ms;
  // A segment is replaced once it holds this much data or has this age, and in each new epoch.
  uint64_t segment_bytes = uint64_t{1} << 30;
  Duration segment_age = 1h;
  // Memory for stripes that wait for their quorum, for late shards, and for cached reads.
  uint64_t write_buffer_bytes = 256 << 20;
  uint64_t chase_buffer_bytes = 64 << 20;
  uint64_t read_cache_bytes = 256 << 20;
  // Threads that verify and decode the shards of large reads. 0 leaves that to the event loop.
  uint32_t decoding_thread_count = 4;
  // Threads that encode large stripes while several are in flight. 0 leaves that to the event loop.
  uint32_t encoding_thread_count = 2;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("congestion_latency_ms", congestion_latency);
    visit("use_datagrams", use_datagrams);
    visit("max_coalesced_shard_bytes", max_coalesced_shard_bytes);
    visit("pad_large_shards", pad_large_shards);
    visit("max_batch_delay_ms", max_batch_delay);
    visit("segment_bytes", segment_bytes);
    visit("segment_age_ms", segment_age);
    visit("write_buffer_bytes", write_buffer_bytes);
    visit("chase_buffer_bytes", chase_buffer_bytes);
    visit("read_cache_bytes", read_cache_bytes);
    visit("decoding_thread_count", decoding_thread_count);
    visit("encoding_thread_count", encoding_thread_count);
  }

  template <typename Visitor>
  void visit_experiments(Visitor& visit) {
    visit("use_write_quorum", use_write_quorum);
    visit("use_avoidance", use_avoidance);
    visit("use_hedged_writes", use_hedged_writes);
    visit("use_hedged_reads", use_hedged_reads);
  }
};

}  // namespace quorumfs
