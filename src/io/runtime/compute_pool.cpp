#include "io/runtime/compute_pool.h"

#include "io/runtime/blocking_pool.h"
#include "io/runtime/cancellable_job.h"

namespace quorumfs {
namespace {

// A checksum and a copy of this size take about as long as waking a thread.
constexpr size_t kMinHandOffBytes = 128 << 10;

}  // namespace

struct ComputePool::Workers {
  Workers(EventLoop& owner_loop, size_t max_thread_count)
      : loop(owner_loop), threads(owner_loop, max_thread_count) {}

  EventLoop& loop;
  BlockingPool threads;
};

ComputePool::ComputePool(Runtime& runtime, size_t max_thread_count) {
  if (auto* loop = dynamic_cast<EventLoop*>(&runtime); loop != nullptr && max_thread_count > 0) {
    workers_ = std::make_unique<Workers>(*loop, max_thread_count);
  }
}

ComputePool::~ComputePool() = default;

Task<void> ComputePool::run_computation(size_t byte_count, std::function<void()> computation) {
  if (!workers_ || byte_count < kMinHandOffBytes) co_return computation();
  co_await run_on_thread(std::move(computation));
}

Task<void> ComputePool::run_on_thread(std::function<void()> computation) {
  const auto submit = [this](auto job) { workers_->threads.submit(std::move(job)); };
  co_await run_cancellable_job(workers_->loop, submit, std::move(computation));
}

}  // namespace quorumfs
