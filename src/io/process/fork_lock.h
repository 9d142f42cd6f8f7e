#pragma once

#include <pthread.h>

namespace quorumfs {

// Lets a fork() wait until no other thread is in a section that may hold locks of the process, such
// as OpenSSL's, which the child could never acquire. Sections use std::shared_lock.
class ForkLock {
 public:
  void lock_shared() { pthread_rwlock_rdlock(&lock_); }
  void unlock_shared() { pthread_rwlock_unlock(&lock_); }

  // For pthread_atfork().
  void lock_before_fork() { pthread_rwlock_wrlock(&lock_); }
  void unlock_in_parent() { pthread_rwlock_unlock(&lock_); }
  void reset_in_child() { *this = ForkLock(); }

 private:
  // Unlike std::shared_mutex, overlapping sections cannot starve the fork().
  pthread_rwlock_t lock_ = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
};

// Each EventLoop holds it while it runs tasks and handlers.
inline ForkLock event_loop_fork_lock;

}  // namespace quorumfs
