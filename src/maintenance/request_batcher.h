#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/result.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Combines the items that concurrent tasks submit for one destination into one request.
template <typename Destination, typename Item, typename Answer>
class RequestBatcher {
  struct Batch {
    std::vector<Item> items;
    Result<std::vector<Answer>> answers;
    Event completion;
  };

 public:
  // Returns one answer per item.
  using Sender = std::function<Task<Result<std::vector<Answer>>>(Destination, std::vector<Item>)>;

  class Future {
   public:
    Future(std::shared_ptr<Batch> batch, size_t index) : batch_(std::move(batch)), index_(index) {}

    // Call it once. Errors: the sender's; kDeadlineExceeded, which does not cancel the request.
    Task<Result<Answer>> take_answer(Deadline deadline = kNoDeadline) {
      if (!co_await batch_->completion.wait(deadline)) {
        co_return make_error(ErrorCode::kDeadlineExceeded, "batched request timed out");
      }
      if (!batch_->answers) co_return Failure(batch_->answers.error());
      co_return std::move((*batch_->answers)[index_]);
    }

   private:
    std::shared_ptr<Batch> batch_;
    size_t index_;
  };

  // A batch is sent `delay` after its first item was submitted. It keeps growing while
  // `max_running_count` others await their answers.
  RequestBatcher(Runtime& runtime, size_t max_batch_length, Duration delay, Sender sender,
                 size_t max_running_count = SIZE_MAX)
      : runtime_(runtime),
        max_batch_length_(max_batch_length),
        delay_(delay),
        sender_(std::move(sender)),
        running_slots_(max_running_count),
        tasks_(runtime) {}

  // Applies to later batches.
  void set_delay(Duration delay) { delay_ = delay; }

  Future submit_item(Destination destination, Item item) {
    std::shared_ptr<Batch>& batch = unsent_batches_[destination];
    if (batch == nullptr || batch->items.size() >= max_batch_length_) {
      batch = std::make_shared<Batch>();
      tasks_.spawn(send_batch(destination, batch));
    }
    batch->items.push_back(std::move(item));
    return {batch, batch->items.size() - 1};
  }

 private:
  Task<void> send_batch(Destination destination, std::shared_ptr<Batch> batch) {
    co_await runtime_.sleep_for(delay_);
    const auto permit = co_await running_slots_.acquire();
    const auto unsent = unsent_batches_.find(destination);
    if (unsent != unsent_batches_.end() && unsent->second == batch) unsent_batches_.erase(unsent);
    const size_t item_count = batch->items.size();
    batch->answers = co_await sender_(destination, std::move(batch->items));
    if (batch->answers && batch->answers->size() != item_count) {
      batch->answers = make_error(ErrorCode::kProtocolError, "expected {} answers, received {}",
                                  item_count, batch->answers->size());
    }
    batch->completion.set();
  }

  Runtime& runtime_;
  size_t max_batch_length_;
  Duration delay_;
  Sender sender_;
  std::map<Destination, std::shared_ptr<Batch>> unsent_batches_;
  Semaphore running_slots_;
  TaskScope tasks_;
};

}  // namespace quorumfs
