#include "io/runtime/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <shared_mutex>
#include <span>

#include "common/mutex.h"
#include "io/disk/local_disk.h"
#include "io/network/tcp_network.h"
#include "io/process/descriptor.h"
#include "io/process/fork_lock.h"
#include "io/runtime/loop_profiler.h"
#include "io/runtime/loop_threads.h"

namespace quorumfs {
namespace {

constexpr std::array kTerminationSignals{SIGINT, SIGTERM};
// Exceeds the number of clients, so that no descriptor waits an iteration behind theirs.
constexpr int kMaxEventCount = 4096;

uint64_t generate_seed() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

int create_event_descriptor() {
  return throw_on_failure(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
}

// Never closed, because a signal handler may run at any time.
int get_signal_descriptor() {
  static const int descriptor = create_event_descriptor();
  return descriptor;
}

void record_signal(int) {
  const int saved_errno = errno;
  ::eventfd_write(get_signal_descriptor(), 1);
  errno = saved_errno;
}

}  // namespace

struct EventLoop::State {
  Descriptor epoll{throw_on_failure(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  std::array<epoll_event, kMaxEventCount> events;
  std::span<epoll_event> undispatched_events;

  // When run_due_work() has to run next, and when `timer` expires.
  TimePoint wakeup_time = kNoDeadline;
  TimePoint timer_due_time = kNoDeadline;
  Descriptor timer{
      throw_on_failure(::timerfd_create(BootClock::kId, TFD_CLOEXEC), "timerfd_create")};
  std::optional<DescriptorWatch> timer_watch;

  std::atomic<bool> is_stop_requested = false;
  Mutex posted_functions_mutex;
  std::vector<std::function<void()>> posted_functions ABSL_GUARDED_BY(posted_functions_mutex);
  Descriptor interrupter{create_event_descriptor()};
  std::optional<DescriptorWatch> interrupter_watch;

  std::shared_ptr<BlockingCall> offered_call;
  std::optional<LoopThreads> threads;
  std::optional<LoopProfiler> profiler;

  std::optional<DescriptorWatch> signal_watch;
  std::unique_ptr<Network> network;
};

DescriptorWatch::DescriptorWatch(EventLoop& loop, int descriptor, uint32_t events, Handler handler)
    : loop_(loop), descriptor_(descriptor), handler_(std::move(handler)), events_(events) {
  update_registration(EPOLL_CTL_ADD);
}

DescriptorWatch::~DescriptorWatch() {
  update_registration(EPOLL_CTL_DEL);
  for (epoll_event& event : loop_.state_->undispatched_events) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void DescriptorWatch::set_events(uint32_t events) {
  events_ = events;
  update_registration(EPOLL_CTL_MOD);
}

void DescriptorWatch::update_registration(int operation) {
  epoll_event event{.events = events_, .data = {.ptr = this}};
  const int return_value =
      ::epoll_ctl(loop_.state_->epoll.get_number(), operation, descriptor_, &event);
  if (operation != EPOLL_CTL_DEL) throw_on_failure(return_value, "epoll_ctl");
}

EventLoop::EventLoop() : Runtime(generate_seed()), state_(std::make_unique<State>()) {
  // Edge-triggered, so that these descriptors need not be read.
  state_->timer_watch.emplace(*this, state_->timer.get_number(), EPOLLIN | EPOLLET,
                              [this](uint32_t) { state_->timer_due_time = kNoDeadline; });
  state_->interrupter_watch.emplace(*this, state_->interrupter.get_number(), EPOLLIN | EPOLLET,
                                    [this](uint32_t) { run_posted_functions(); });
  state_->threads.emplace(state_->epoll.get_number(), [this] { run_as_follower(); });
  state_->network = create_tcp_network(*this);
}

EventLoop::~EventLoop() {
  // These use `state_` while they are destroyed.
  state_->network.reset();
  state_->posted_functions.clear();
  state_->signal_watch.reset();
  state_->interrupter_watch.reset();
  state_->timer_watch.reset();
}

void EventLoop::run() {
  if (run_as_leader()) run_as_follower();
  state_->threads->join_threads();
}

void EventLoop::run_as_follower() {
  while (state_->threads->wait_for_leadership()) {
    if (!run_as_leader()) return;
  }
}

// Returns false at stop(), and true once this thread is a follower. Input is read before expired
// deadlines run, which matters after a pause.
bool EventLoop::run_as_leader() {
  const CurrentGuard guard(*this);
  while (!state_->is_stop_requested.exchange(false)) {
    const bool is_idle = state_->wakeup_time > get_time();
    if (is_idle) arm_timer();
    // A leader that slept here would keep the threads whose calls return from completing them.
    const bool releases_idle_loop = state_->offered_call || state_->threads->has_running_calls();
    if (!poll_events(is_idle && !releases_idle_loop) && is_idle && releases_idle_loop) {
      if (!release_idle_loop()) return true;
    } else {
      delegate_offered_call();
      dispatch_events();
    }
    state_->wakeup_time = kNoDeadline;
    const std::shared_lock fork_lock(event_loop_fork_lock);
    if (state_->profiler) state_->profiler->begin_iteration();
    run_due_work();
    if (state_->profiler) state_->profiler->end_iteration();
  }
  delegate_offered_call();
  state_->threads->stop_followers();
  return false;
}

// Returns true if this thread is the leader afterwards.
bool EventLoop::release_idle_loop() {
  LoopThreads& threads = *state_->threads;
  if (!state_->offered_call) {
    threads.release_loop();
    return false;
  }
  if (!threads.reserve_follower()) {
    delegate_offered_call();
    return true;
  }
  const std::shared_ptr<BlockingCall> call = std::move(state_->offered_call);
  if (!threads.run_call([&] { call->run_call(); })) {
    post([call] { call->complete_call(); });
    return false;
  }
  // No follower has taken the loop, so there is hardly any input, unless the process was paused.
  const bool has_expired_timer = state_->wakeup_time <= get_time();
  call->complete_call();
  if (has_expired_timer && poll_events(/*may_block=*/false)) dispatch_events();
  return true;
}

void EventLoop::offer_blocking_call(std::shared_ptr<BlockingCall> call) {
  delegate_offered_call();
  state_->offered_call = std::move(call);
}

void EventLoop::delegate_offered_call() {
  if (const auto call = std::move(state_->offered_call)) call->delegate_call();
}

// Returns false if there is no event.
bool EventLoop::poll_events(bool may_block) {
  int event_count = -1;
  // A wait is interrupted when the process continues after SIGSTOP.
  for (int timeout_ms = may_block ? -1 : 0; event_count < 0; timeout_ms = 0) {
    event_count =
        ::epoll_wait(state_->epoll.get_number(), state_->events.data(), kMaxEventCount, timeout_ms);
    QFS_CHECK(event_count >= 0 || errno == EINTR);
  }
  state_->undispatched_events = std::span(state_->events).first(event_count);
  return event_count > 0;
}

void EventLoop::dispatch_events() {
  const std::shared_lock fork_lock(event_loop_fork_lock);
  if (state_->profiler) state_->profiler->begin_iteration();
  const WorkSourceGuard source_guard(WorkSource::kNetwork);
  std::span<epoll_event>& events = state_->undispatched_events;
  while (!events.empty()) {
    const epoll_event event = events.front();
    events = events.subspan(1);
    if (auto* watch = static_cast<DescriptorWatch*>(event.data.ptr)) watch->handler_(event.events);
  }
}

// The timer only ever moves earlier: most deadlines are cancelled, and rearming is a system call.
void EventLoop::arm_timer() {
  if (state_->wakeup_time >= state_->timer_due_time) return;
  state_->timer_due_time = state_->wakeup_time;
  const Duration due_time = state_->wakeup_time.time_since_epoch();
  const itimerspec setting{.it_value = {due_time / 1s, (due_time % 1s).count()}};
  // libfaketime's wrapper subtracts its wall clock offset from `due_time`, which can then be
  // invalid.
  QFS_CHECK(::syscall(SYS_timerfd_settime, state_->timer.get_number(), TFD_TIMER_ABSTIME, &setting,
                      nullptr) == 0);
}

void EventLoop::request_wakeup(TimePoint due_time) {
  state_->wakeup_time = std::min(state_->wakeup_time, due_time);
}

void EventLoop::enable_profiling() { state_->profiler.emplace(get_metrics()); }

void EventLoop::stop() {
  state_->is_stop_requested = true;
  ::eventfd_write(state_->interrupter.get_number(), 1);
}

void EventLoop::post(std::function<void()> function) {
  MutexLock lock(state_->posted_functions_mutex);
  state_->posted_functions.push_back(std::move(function));
  const bool is_first = state_->posted_functions.size() == 1;
  const int interrupter = state_->interrupter.get_number();
  lock.unlock();
  if (is_first) ::eventfd_write(interrupter, 1);
}

void EventLoop::run_posted_functions() {
  MutexLock lock(state_->posted_functions_mutex);
  const auto functions = std::exchange(state_->posted_functions, {});
  lock.unlock();
  for (const auto& function : functions) function();
}

Task<void> EventLoop::stop_after(Task<void> task) {
  co_await task;
  stop();
}

Network& EventLoop::get_network() { return *state_->network; }

Result<std::unique_ptr<Disk>> EventLoop::open_disk(const std::string& directory) {
  return open_local_disk(*this, directory);
}

std::shared_ptr<void> EventLoop::watch_descriptor(int descriptor, std::function<void()> handler) {
  return std::make_shared<DescriptorWatch>(*this, descriptor, EPOLLIN,
                                           [handler = std::move(handler)](uint32_t) { handler(); });
}

void EventLoop::handle_termination_signals(std::function<void()> handler) {
  state_->signal_watch.emplace(*this, get_signal_descriptor(), EPOLLIN,
                               [handler = std::move(handler)](uint32_t) {
                                 eventfd_t signal_count = 0;
                                 ::eventfd_read(get_signal_descriptor(), &signal_count);
                                 handler();
                               });
  // These outlive the loop, so that another signal does not interrupt the exit of the process.
  for (const int signal_number : kTerminationSignals) std::signal(signal_number, record_signal);
}

TimePoint EventLoop::get_time() const { return BootClock::now(); }

int64_t EventLoop::get_wall_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace quorumfs
