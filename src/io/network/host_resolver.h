#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/mutex.h"
#include "io/network/socket_address.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

// Looks up host names on background threads, and keeps each name's last addresses without expiry,
// so that a DNS outage does not prevent connections. Thread-safe. Create it with std::make_shared:
// a lookup cannot be cancelled, so the threads are detached and share its ownership.
class HostResolver : public std::enable_shared_from_this<HostResolver> {
 public:
  using Addresses = std::vector<SocketAddress>;
  // Receives host:port, and may block.
  using LookupFunction = std::function<Result<Addresses>(const std::string&)>;

  // Returns the resolver that all loops of this process share. A forked child gets a new one.
  static HostResolver& get_process_instance();

  explicit HostResolver(LookupFunction lookup_function)
      : lookup_function_(std::move(lookup_function)) {}

  // Looks up `address`, which is host:port. If that fails or is slow, returns its last addresses,
  // and the lookup continues. `loop` runs the caller.
  // Errors: kInvalidArgument; kNotSent, within a second, if there are no last addresses.
  Task<Result<Addresses>> resolve_for_connect(EventLoop& loop, std::string address);
  // Returns whether `address` is numeric or has addresses, after a whole lookup if it had none.
  Task<bool> prefetch_address(EventLoop& loop, std::string address);

 private:
  struct Entry {
    Addresses addresses;
    // Of the latest finished lookup.
    std::optional<Error> error;
    bool is_error_logged = false;
    // Set while a lookup is queued or running.
    std::optional<TimePoint> lookup_start_time;
    std::list<std::function<void()>> lookup_end_handlers;
  };

  bool has_addresses(const std::string& address);
  // Starts a lookup unless one is pending. `timeout` counts from the start of that lookup.
  Task<void> wait_for_lookup(EventLoop& loop, std::string address, std::optional<Duration> timeout);
  void run_queued_lookups();

  const LookupFunction lookup_function_;
  Mutex mutex_;
  std::map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  std::deque<std::string> queued_addresses_ ABSL_GUARDED_BY(mutex_);
  size_t thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace quorumfs
