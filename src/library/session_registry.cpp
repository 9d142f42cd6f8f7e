#include "library/session_registry.h"

#include <openssl/crypto.h>

#include <cstdlib>
#include <set>

#include "common/allocation_failure.h"
#include "common/check.h"
#include "common/memory_headroom.h"
#include "common/mutex.h"
#include "io/process/fork_lock.h"

namespace quorumfs::api::detail {
namespace {

// Held while a session is created or stopped.
Mutex registry_mutex;
[[clang::no_destroy]] std::set<Session*> sessions ABSL_GUARDED_BY(registry_mutex);
bool is_exiting ABSL_GUARDED_BY(registry_mutex) = false;
bool are_loops_suspended ABSL_GUARDED_BY(registry_mutex) = false;

void stop_all_sessions() {
  const MutexLock lock(registry_mutex);
  is_exiting = true;
  for (Session* session : sessions) session->stop_client();
  // A failed session cannot join its network threads, which must not use OpenSSL after its cleanup.
  are_loops_suspended = get_failed_thread_count() > 0;
  if (are_loops_suspended) event_loop_fork_lock.lock_before_fork();
}

void prepare_fork() ABSL_EXCLUSIVE_LOCK_FUNCTION(registry_mutex) {
  registry_mutex.lock();
  if (!are_loops_suspended) event_loop_fork_lock.lock_before_fork();
}

void finish_fork_in_parent() ABSL_UNLOCK_FUNCTION(registry_mutex) {
  if (!are_loops_suspended) event_loop_fork_lock.unlock_in_parent();
  registry_mutex.unlock();
}

// The child has no thread to join, and shares the parent's sockets and epoll instances.
void finish_fork_in_child() ABSL_UNLOCK_FUNCTION(registry_mutex) {
  event_loop_fork_lock.reset_in_child();
  sessions.clear();
  registry_mutex.unlock();
}

// Exit handlers run in reverse order. Registered while the library is loaded, ours follows the
// destructors of the application's globals, which may still write, and precedes OpenSSL's cleanup.
[[gnu::constructor]] void register_process_handlers() {
  enable_allocation_failure_handling();
  enable_headroom_checks();
  QFS_CHECK(OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CRYPTO_STRINGS, nullptr) == 1);
  QFS_CHECK(std::atexit(stop_all_sessions) == 0);
  QFS_CHECK(pthread_atfork(prepare_fork, finish_fork_in_parent, finish_fork_in_child) == 0);
}

void destroy_session(Session* session) {
  const MutexLock lock(registry_mutex);
  if (sessions.erase(session) == 0) return;
  session->stop_client();
  if (!session->has_failed()) delete session;
}

}  // namespace

std::shared_ptr<Session> register_session(const std::function<Session*()>& create_session) {
  MutexLock lock(registry_mutex);
  if (is_exiting) throw_error({ErrorCode::kUnavailable, "the process is exiting"});
  Session* const session = *sessions.insert(create_session()).first;
  lock.unlock();
  return {session, destroy_session};
}

}  // namespace quorumfs::api::detail
