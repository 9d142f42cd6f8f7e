#pragma once

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <thread>

namespace quorumfs {

// Starts a thread that leaves all signals to the other threads. Throws std::system_error.
template <typename Function>
std::thread start_background_thread(Function function) {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); };
  return std::thread(std::move(function));
}

}  // namespace quorumfs
