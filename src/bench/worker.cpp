#include "bench/worker.h"

#include <atomic>

#include "io/runtime/concurrent_loop.h"
#include "io/runtime/cross_thread.h"

namespace quorumfs::bench {
namespace {

constexpr size_t kConnectConcurrency = 8;

Task<void> run_and_complete(Task<void> task, Completion<bool> complete) {
  co_await task;
  complete(true);
}

Task<Result<void>> connect_worker(Worker& worker, size_t client_count,
                                  const TargetFactoryCreator& create_factory) {
  QFS_CO_ASSIGN_OR_RETURN(worker.factory, create_factory(worker.loop));
  QFS_CO_ASSIGN_OR_RETURN(worker.auditor, co_await worker.factory->create_target(worker.index + 1));
  worker.clients.resize(worker.get_share(client_count));
  Result<void> result;
  co_await run_with_concurrency(
      worker.clients.size(), kConnectConcurrency, [&](size_t index) -> Task<void> {
        if (!result) co_return;
        auto target = co_await worker.factory->create_target(worker.get_global_index(index));
        if (target) {
          worker.clients[index] = std::move(*target);
        } else {
          result = Failure(target.error());
        }
      });
  co_return result;
}

}  // namespace

WorkerGroup::WorkerGroup(EventLoop& control_loop, size_t thread_count)
    : control_loop_(control_loop) {
  for (size_t index = 0; index < thread_count; ++index) {
    Worker& worker = *workers_.emplace_back(std::make_unique<Worker>());
    worker.index = index;
    worker.worker_count = thread_count;
    threads_.emplace_back([&worker] { worker.loop.run(); });
  }
}

WorkerGroup::~WorkerGroup() {
  for (const auto& worker : workers_) worker->loop.post([&loop = worker->loop] { loop.stop(); });
  for (std::thread& thread : threads_) thread.join();
}

Task<Result<void>> WorkerGroup::connect_clients(size_t client_count,
                                                TargetFactoryCreator create_factory) {
  QFS_CHECK(client_count >= workers_.size());
  std::vector<Result<void>> results(workers_.size());
  co_await run_on_workers([&](Worker& worker) -> Task<void> {
    results[worker.index] = co_await connect_worker(worker, client_count, create_factory);
  });
  for (const Result<void>& result : results) QFS_CO_RETURN_IF_ERROR(result);
  co_return Result<void>{};
}

Task<void> WorkerGroup::run_on_workers(WorkerFunction function) {
  co_await run_concurrently(workers_.size(), [&](size_t index) -> Task<void> {
    Worker& worker = *workers_[index];
    co_await wait_for_completion<bool>(control_loop_, [&](Completion<bool> complete) {
      worker.loop.post([&worker, &function, complete = std::move(complete)] {
        worker.scope.spawn(run_and_complete(function(worker), complete));
      });
    });
  });
}

Task<void> WorkerGroup::process_items(size_t item_count, size_t concurrency,
                                      ItemFunction function) {
  std::atomic<size_t> next_index = 0;
  co_await run_on_workers([&](Worker& worker) {
    return run_concurrently(worker.get_share(concurrency), [&](size_t task_index) -> Task<void> {
      for (size_t index = next_index++; index < item_count; index = next_index++) {
        co_await function(worker, worker.get_client(task_index), index);
      }
    });
  });
}

}  // namespace quorumfs::bench
