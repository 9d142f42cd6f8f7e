#include "library/session.h"

#include <unistd.h>

#include "common/background_thread.h"
#include "common/memory_headroom.h"
#include "fuse/caller/foreign_locks.h"
#include "io/process/high_descriptors.h"
#include "library/session_registry.h"

namespace quorumfs::api::detail {
namespace {

constexpr Duration kConnectTimeout = 5s;
// After this, backfill completes the shards of a slow node, and claims are left to expire.
constexpr Duration kShutdownTimeout = 200ms;
constexpr const char* kAllocationFailureMessage =
    "a thread of the library could not allocate memory; create a new FileSystem";

}  // namespace

void throw_error(const quorumfs::Error& error) {
  const int errno_value = get_errno(error.code);
  const std::string name(get_error_name(error.code));
  if (error.code == ErrorCode::kFileGone) throw FileGoneError(errno_value, name, error.message);
  if (error.code == ErrorCode::kOutcomeUnknown) {
    throw OutcomeUnknownError(errno_value, name, error.message);
  }
  throw api::Error(errno_value, name, error.message);
}

FileStatus make_file_status(const FileAttributes& attributes) {
  return {.inode = attributes.handle.inode_id,
          .generation = attributes.handle.generation,
          .mode = attributes.mode,
          .uid = attributes.uid,
          .gid = attributes.gid,
          .link_count = attributes.link_count,
          .size = attributes.size,
          .mtime_ns = attributes.mtime_ns,
          .ctime_ns = attributes.ctime_ns};
}

InodeTemplate make_inode_template(uint32_t permissions) {
  return {.mode = permissions & 07777, .uid = geteuid(), .gid = getegid()};
}

std::shared_ptr<Session> Session::connect(const ClientConfig& config) {
  std::shared_ptr<Session> session = register_session([&] {
    try {
      return new Session(config);
    } catch (const api::Error&) {
      throw;
    } catch (const std::system_error& error) {
      throw_error(
          {ErrorCode::kUnavailable, fmt::format("cannot start a client: {}", error.what())});
    }
  });
  session->run_operation([](Client& client) {
    return client.connect(client.get_runtime().get_time() + kConnectTimeout);
  });
  return session;
}

Session::Session(const ClientConfig& config)
    : config_(config),
      process_id_(getpid()),
      network_(get_value_or_throw(create_configured_network(loop_, config))),
      client_(std::make_unique<Client>(loop_, *network_, config.seeds, config.options)) {
  enable_lock_fencing(*client_);
  client_->get_rpc_client().set_socket_limit(enable_high_descriptors());
  check_thread_headroom();
  thread_ =
      start_background_thread([this] { run_until_allocation_failure([this] { loop_.run(); }); });
}

Session::~Session() { stop_client(); }

void Session::stop_client() {
  std::call_once(stop_flag_, [this] {
    {
      const MutexLock lock(mutex_);
      is_stopped_ = true;
    }
    const auto stop_loop = [this]() -> Task<void> {
      co_await client_->shut_down(loop_.get_time() + kShutdownTimeout);
      loop_.stop();
    };
    if (has_failed()) {
      loop_.stop();
    } else {
      loop_.post([&] { scope_->spawn(stop_loop()); });
    }
    thread_.join();
    if (has_failed()) return;
    scope_.reset();
    client_.reset();
    network_.reset();
  });
}

// An operation refers to its caller's stack, so the client's thread ends before the caller returns.
void Session::stop_if_failed() {
  if (!has_failed()) return;
  stop_client();
  throw_error({ErrorCode::kOutcomeUnknown, kAllocationFailureMessage});
}

void Session::post_to_loop(std::function<void()> function) {
  const MutexLock lock(mutex_);
  if (has_failed()) throw_error({ErrorCode::kUnavailable, kAllocationFailureMessage});
  if (is_stopped_) throw_error({ErrorCode::kUnavailable, "the process is exiting"});
  loop_.post(std::move(function));
}

void Session::check_process() const {
  if (getpid() == process_id_) return;
  throw_error({ErrorCode::kBadHandle,
               fmt::format("this FileSystem belongs to process {}; create a new one after fork()",
                           process_id_)});
}

}  // namespace quorumfs::api::detail
