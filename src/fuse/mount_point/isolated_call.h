#pragma once

#include <unistd.h>

#include <future>

namespace quorumfs {

// Returns the result of `call`, which runs on a new thread that has no file descriptors. Use it on
// a BlockingPool, for a system call that can wait for a request to this process's own mount.
//
// The kernel ends such a wait only after the last descriptor of /dev/fuse is closed. A thread that
// shared that descriptor would therefore survive a kill of the process, and so would the mount.
template <typename Call>
auto run_without_descriptors(Call call) {
  const auto close_descriptors_and_call = [&call] {
    close_range(0, ~0U, CLOSE_RANGE_UNSHARE);
    return call();
  };
  std::future<std::invoke_result_t<Call>> result;
  try {
    result = std::async(std::launch::async, close_descriptors_and_call);
  } catch (const std::system_error&) {
    // At the process's limit of threads, only the ConnectionWatchdog ends such a wait.
    return call();
  }
  return result.get();
}

}  // namespace quorumfs
