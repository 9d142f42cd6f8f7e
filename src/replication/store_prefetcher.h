#pragma once

#include <memory>

#include "replication/prefetch_reader.h"
#include "replication/replica_storage.h"
#include "replication/state_machine.h"

namespace quorumfs {

// Decides whether a replica misses the cache so often that prefetching is worth a second lookup of
// every key.
class CacheMissRate {
 public:
  void record_misses(uint64_t miss_count, TimePoint now);
  // True for 1 s after 8 misses within 100 ms.
  bool is_high(TimePoint now) const { return now < high_end_time_; }

 private:
  TimePoint window_end_time_;
  uint64_t window_miss_count_ = 0;
  TimePoint high_end_time_;
};

// Loads blocks of a node's store in parallel, before the strands, which can wait for only one read
// at a time, need them.
class StorePrefetcher {
 public:
  StorePrefetcher(Runtime& runtime, ReplicaStorage& storage);

  // Returns an event that is set once `function` has read the records under `data_id`. Returns null
  // if they are cached already, or if too many prefetches are queued. The storage must be open.
  std::shared_ptr<Event> start_prefetch(uint64_t data_id, PrefetchFunction function);
  // Returns early if no prefetch ends for 100 ms. The strand then repeats a read that hangs, and
  // its replica counts as stalled.
  Task<void> wait_for_prefetch(Event& finished, Deadline deadline);

 private:
  Task<void> run_prefetch(std::string prefix, PrefetchFunction function,
                          std::shared_ptr<Event> finished);

  Runtime& runtime_;
  ReplicaStorage& storage_;
  uint64_t finished_count_ = 0;
  prometheus::Counter& prefetch_counter_;
  Semaphore read_slots_;
  TaskScope tasks_;
};

}  // namespace quorumfs
