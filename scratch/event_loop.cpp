#include "io/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>

#include "io/local_disk.h"
#include "io/tcp_network.h"

namespace quorumfs {
namespace {

namespace asio = boost::asio;

uint64_t generate_seed() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

class DescriptorWatch : public std::enable_shared_from_this<DescriptorWatch> {
 public:
  DescriptorWatch(asio::io_context& context, int descriptor, std::function<void()> handler)
      : descriptor_(context, descriptor), handler_(std::move(handler)) {}
  ~DescriptorWatch() { descriptor_.release(); }

  void wait_for_input() {
    descriptor_.async_wait(asio::posix::stream_descriptor::wait_read,
                           [weak_self = weak_from_this()](boost::system::error_code error) {
                             const auto self = weak_self.lock();
                             if (!self || error) return;
                             self->handler_();
                             self->wait_for_input();
                           });
  }

 private:
  asio::posix::stream_descriptor descriptor_;
  std::function<void()> handler_;
};

}  // namespace

struct EventLoop::State {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  asio::steady_timer timer{context};
  TimePoint timer_due_time = kNoDeadline;
  bool is_wakeup_posted = false;
  std::optional<asio::signal_set> signals;
  std::unique_ptr<Network> network;
};

EventLoop::EventLoop() : Runtime(generate_seed()), state_(std::make_unique<State>()) {
  state_->network = create_tcp_network(*this);
}

EventLoop::~EventLoop() = default;

void EventLoop::run() {
  const CurrentGuard guard(*this);
  state_->context.run();
  state_->context.restart();
}

void EventLoop::stop() { state_->context.stop(); }

void EventLoop::post(std::function<void()> function) {
  asio::post(state_->context, std::move(function));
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
  auto watch = std::make_shared<DescriptorWatch>(state_->context, descriptor, std::move(handler));
  watch->wait_for_input();
  return watch;
}

void EventLoop::handle_termination_signals(std::function<void()> handler) {
  if (!state_->signals) state_->signals.emplace(state_->context, SIGINT, SIGTERM);
  state_->signals->async_wait(
      [this, handler = std::move(handler)](boost::system::error_code error, int) {
        if (error) return;
        handle_termination_signals(handler);
        handler();
      });
}

TimePoint EventLoop::get_time() const { return std::chrono::steady_clock::now(); }

int64_t EventLoop::get_wall_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

asio::io_context& EventLoop::get_io_context() { return state_->context; }

void EventLoop::request_wakeup(TimePoint due_time) {
  if (state_->is_wakeup_posted) return;
  if (due_time == TimePoint::min() || due_time <= get_time()) {
    state_->is_wakeup_posted = true;
    asio::post(state_->context, [this] {
      state_->is_wakeup_posted = false;
      run_due_work();
    });
  } else if (due_time < state_->timer_due_time) {
    // The timer only ever moves earlier: most deadlines are cancelled, and rearming is a system
    // call. Input is read before expired deadlines run, which matters after a pause.
    state_->timer_due_time = due_time;
    state_->timer.expires_at(due_time);
    state_->timer.async_wait([this](boost::system::error_code error) {
      if (error) return;
      state_->timer_due_time = kNoDeadline;
      request_wakeup(TimePoint::min());
    });
  }
}

}  // namespace quorumfs
