#include "replication/store_prefetcher.h"

namespace quorumfs {
namespace {

constexpr Duration kMissWindow = 100ms;
constexpr uint64_t kHighMissCount = 8;
constexpr Duration kHighRatePeriod = 1s;
// Leaves some of the disk's threads for urgent reads to the strands.
constexpr uint64_t kMaxConcurrentReadCount = 12;
constexpr size_t kMaxQueuedPrefetchCount = 1024;
constexpr Duration kProgressTimeout = 100ms;

}  // namespace

void CacheMissRate::record_misses(uint64_t miss_count, TimePoint now) {
  if (now >= window_end_time_) {
    window_end_time_ = now + kMissWindow;
    window_miss_count_ = 0;
  }
  window_miss_count_ += miss_count;
  if (window_miss_count_ >= kHighMissCount) high_end_time_ = now + kHighRatePeriod;
}

StorePrefetcher::StorePrefetcher(Runtime& runtime, ReplicaStorage& storage)
    : runtime_(runtime),
      storage_(storage),
      prefetch_counter_(runtime.get_metrics().get_counter(
          "raft_prefetches_total", "Requests and commands whose records were read in advance")),
      read_slots_(kMaxConcurrentReadCount),
      tasks_(runtime) {}

std::shared_ptr<Event> StorePrefetcher::start_prefetch(uint64_t data_id,
                                                       PrefetchFunction function) {
  if (tasks_.get_task_count() >= kMaxQueuedPrefetchCount) return nullptr;
  std::string prefix = get_data_prefix(data_id);
  bool has_missed = false;
  const auto cache_reader = storage_.get_store().create_reader([&](auto) { has_missed = true; });
  function(PrefetchReader(*cache_reader, prefix));
  if (!has_missed) return nullptr;
  prefetch_counter_.Increment();
  auto finished = std::make_shared<Event>();
  tasks_.spawn(run_prefetch(std::move(prefix), std::move(function), finished));
  return finished;
}

Task<void> StorePrefetcher::run_prefetch(std::string prefix, PrefetchFunction function,
                                         std::shared_ptr<Event> finished) {
  const auto slot = co_await read_slots_.acquire();
  const PrefetchReader reader(storage_.get_store(), prefix);
  co_await storage_.get_disk().run_urgent_read([&] { function(reader); });
  ++finished_count_;
  finished->set();
}

Task<void> StorePrefetcher::wait_for_prefetch(Event& finished, Deadline deadline) {
  while (!finished.is_set() && runtime_.get_time() < deadline) {
    const uint64_t old_finished_count = finished_count_;
    co_await finished.wait(std::min(deadline, runtime_.get_time() + kProgressTimeout));
    if (finished_count_ == old_finished_count) co_return;
  }
}

}  // namespace quorumfs
