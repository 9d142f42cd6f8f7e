#include "io/runtime/loop_threads.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "common/check.h"

namespace quorumfs {
namespace {

// With the thread that started the loop, this allows three concurrent calls and one leader.
constexpr size_t kMaxAddedThreadCount = 3;

}  // namespace

LoopThreads::LoopThreads(int loop_poller, std::function<void()> thread_function)
    : loop_poller_(loop_poller), thread_function_(std::move(thread_function)) {}

bool LoopThreads::reserve_follower() {
  if (threads_.size() > running_call_count_) return true;
  if (threads_.size() == kMaxAddedThreadCount) return false;
  if (!follower_poller_ && !open_follower_poller()) return false;
  try {
    threads_.emplace_back(thread_function_);
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

// Fails if the process has run out of descriptors.
bool LoopThreads::open_follower_poller() {
  Descriptor poller(::epoll_create1(EPOLL_CLOEXEC));
  Descriptor stop_event(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  epoll_event no_event{};
  epoll_event input_event{.events = EPOLLIN};
  if (::epoll_ctl(poller.get_number(), EPOLL_CTL_ADD, loop_poller_, &no_event) != 0 ||
      ::epoll_ctl(poller.get_number(), EPOLL_CTL_ADD, stop_event.get_number(), &input_event) != 0) {
    return false;
  }
  follower_poller_.emplace(std::move(poller));
  stop_event_.emplace(std::move(stop_event));
  return true;
}

bool LoopThreads::run_call(const std::function<void()>& call) {
  ++running_call_count_;
  release_loop();
  call();
  --running_call_count_;
  if (!try_acquire_loop()) return false;
  set_loop_events(0);
  return true;
}

// A follower that takes the one-shot event fails to acquire the loop only if it has a leader, which
// enables the event again when it releases the loop. So no event is lost.
void LoopThreads::release_loop() {
  has_leader_ = false;
  set_loop_events(EPOLLIN);
}

void LoopThreads::set_loop_events(uint32_t events) {
  epoll_event event{.events = events | EPOLLONESHOT};
  QFS_CHECK(::epoll_ctl(follower_poller_->get_number(), EPOLL_CTL_MOD, loop_poller_, &event) == 0);
}

bool LoopThreads::wait_for_leadership() {
  while (!is_stopping_) {
    epoll_event event{};
    const int event_count = ::epoll_wait(follower_poller_->get_number(), &event, 1, -1);
    QFS_CHECK(event_count >= 0 || errno == EINTR);
    if (event_count > 0 && try_acquire_loop()) return true;
  }
  return false;
}

void LoopThreads::stop_followers() {
  if (threads_.empty()) return;
  is_stopping_ = true;
  ::eventfd_write(stop_event_->get_number(), 1);
}

void LoopThreads::join_threads() {
  if (threads_.empty()) return;
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  eventfd_t ignored = 0;
  ::eventfd_read(stop_event_->get_number(), &ignored);
  is_stopping_ = false;
}

}  // namespace quorumfs
