#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <thread>
#include <vector>

#include "io/process/descriptor.h"

namespace quorumfs {

// The threads that run one event loop, one at a time (the leader/followers pattern). The leader
// may release the loop to make a blocking call. A follower wakes only if the loop gets an event
// meanwhile, so the call usually costs no wakeup of another thread.
class LoopThreads {
 public:
  // `loop_poller` is the loop's epoll descriptor. Each added thread runs `thread_function`, which
  // starts as a follower.
  LoopThreads(int loop_poller, std::function<void()> thread_function);

  // Only the leader calls these.
  // Returns false if no follower can replace the leader during a call.
  bool reserve_follower();
  // Releases the loop during `call`. Returns true if the caller is the leader again.
  bool run_call(const std::function<void()>& call);
  // Returns true while another thread is inside run_call().
  bool has_running_calls() const { return running_call_count_ > 0; }
  void release_loop();
  // Makes wait_for_leadership() return false. The loop is not released.
  void stop_followers();

  // Blocks until the released loop has an event and the caller is its leader.
  bool wait_for_leadership();
  // Joins the added threads after stop_followers(), and makes the caller the leader.
  void join_threads();

 private:
  bool try_acquire_loop() { return !has_leader_.exchange(true); }
  bool open_follower_poller();
  void set_loop_events(uint32_t events);

  const int loop_poller_;
  const std::function<void()> thread_function_;
  // Followers wait here for `loop_poller_` and `stop_event_`. Both are opened on first use.
  std::optional<Descriptor> follower_poller_;
  std::optional<Descriptor> stop_event_;
  std::vector<std::thread> threads_;
  std::atomic<bool> has_leader_ = true;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> running_call_count_ = 0;
};

}  // namespace quorumfs
