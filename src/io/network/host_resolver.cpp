#include "io/network/host_resolver.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <thread>

#include "common/log.h"

namespace quorumfs {
namespace {

// How long a connection waits for a lookup if the name has last addresses, and if it has none. The
// latter is below a shard's timeout, so that a failed write reports the lookup as its cause.
constexpr Duration kRefreshTimeout = 50ms;
constexpr Duration kFirstLookupTimeout = 750ms;
constexpr size_t kMaxThreadCount = 16;

}  // namespace

HostResolver& HostResolver::get_process_instance() {
  // Never destroyed, because loops may run during exit().
  static std::shared_ptr<HostResolver>* instance = nullptr;
  static std::once_flag is_created;
  std::call_once(is_created, [] {
    const auto create_instance = [] {
      instance = new auto(std::make_shared<HostResolver>(
          [](const std::string& address) { return resolve_address(address, /*may_block=*/true); }));
    };
    create_instance();
    // A child has none of the threads that would finish the pending lookups.
    ::pthread_atfork(nullptr, nullptr, create_instance);
  });
  return **instance;
}

Task<Result<HostResolver::Addresses>> HostResolver::resolve_for_connect(EventLoop& loop,
                                                                        std::string address) {
  Result<Addresses> numeric_addresses = resolve_address(address, /*may_block=*/false);
  if (!has_error(numeric_addresses, ErrorCode::kNotFound)) co_return numeric_addresses;
  co_await wait_for_lookup(loop, address,
                           has_addresses(address) ? kRefreshTimeout : kFirstLookupTimeout);
  const MutexLock lock(mutex_);
  Entry& entry = entries_.at(address);
  if (entry.addresses.empty()) {
    if (entry.error) co_return make_error(ErrorCode::kNotSent, "{}", entry.error->message);
    co_return make_error(ErrorCode::kNotSent, "DNS lookup has no response after {} ms",
                         kFirstLookupTimeout / 1ms);
  }
  if (entry.error && !std::exchange(entry.is_error_logged, true)) {
    QFS_LOG_WARNING("{}: {}; using its last address {}", address, entry.error->message,
                    format_socket_address(entry.addresses.front()));
  }
  co_return entry.addresses;
}

Task<bool> HostResolver::prefetch_address(EventLoop& loop, std::string address) {
  if (has_addresses(address) || resolve_address(address, /*may_block=*/false)) co_return true;
  co_await wait_for_lookup(loop, address, std::nullopt);
  co_return has_addresses(address);
}

bool HostResolver::has_addresses(const std::string& address) {
  const MutexLock lock(mutex_);
  const auto found = entries_.find(address);
  return found != entries_.end() && !found->second.addresses.empty();
}

Task<void> HostResolver::wait_for_lookup(EventLoop& loop, std::string address,
                                         std::optional<Duration> timeout) {
  MutexLock lock(mutex_);
  Entry& entry = entries_[address];
  if (!entry.lookup_start_time) {
    try {
      if (thread_count_ < kMaxThreadCount) {
        std::thread([self = shared_from_this()] { self->run_queued_lookups(); }).detach();
        ++thread_count_;
      }
    } catch (const std::system_error& error) {
      entry.error =
          Error{ErrorCode::kNotSent, fmt::format("no thread for a DNS lookup: {}", error.what())};
      co_return;
    }
    entry.lookup_start_time = loop.get_time();
    queued_addresses_.insert(
        entry.addresses.empty() ? queued_addresses_.begin() : queued_addresses_.end(), address);
  }
  const Deadline deadline = timeout ? *entry.lookup_start_time + *timeout : kNoDeadline;
  const auto lookup_ended = std::make_shared<Event>();
  const auto handler = entry.lookup_end_handlers.emplace(
      entry.lookup_end_handlers.end(), [&] { loop.post([lookup_ended] { lookup_ended->set(); }); });
  lock.unlock();
  const absl::Cleanup remove_handler = [&] {
    const MutexLock cleanup_lock(mutex_);
    entry.lookup_end_handlers.erase(handler);
  };
  co_await lookup_ended->wait(deadline);
}

void HostResolver::run_queued_lookups() {
  MutexLock lock(mutex_);
  while (!queued_addresses_.empty()) {
    const std::string address = std::move(queued_addresses_.front());
    queued_addresses_.pop_front();
    lock.unlock();
    Result<Addresses> addresses = lookup_function_(address);
    lock.lock();
    Entry& entry = entries_.at(address);
    entry.lookup_start_time.reset();
    if (addresses) {
      entry.addresses = std::move(*addresses);
      entry.error.reset();
      entry.is_error_logged = false;
    } else {
      entry.error = addresses.error();
    }
    for (const auto& handler : entry.lookup_end_handlers) handler();
  }
  --thread_count_;
}

}  // namespace quorumfs
