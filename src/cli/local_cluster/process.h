// Starts and signals the processes of a local cluster.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/time.h"

namespace quorumfs {

// A handle of one process. It never refers to a later process with the same pid.
class Process {
 public:
  // Runs this program with `arguments` in a new session, with its output appended to `log_path`.
  static Result<Process> spawn(const std::vector<std::string>& arguments,
                               const std::string& log_path);
  // Returns the process that `pid_path` names, if it runs and has `expected_argument` on its
  // command line. A stale pid file therefore never selects an unrelated process.
  static std::optional<Process> find(const std::string& pid_path,
                                     const std::string& expected_argument);

  Process(Process&& other) noexcept;
  Process& operator=(Process&& other) noexcept;
  ~Process();

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  // Blocks for up to `timeout`. Returns whether the process has exited.
  bool wait_for_exit(Duration timeout = {}) const;
  // For a process from spawn(). Blocks until it exits. A signal gives 128 plus its number.
  int collect_exit_status() const;
  bool is_paused() const;

 private:
  explicit Process(pid_t pid);

  pid_t pid_;
  int descriptor_;
};

// Returns the last line of the log at `log_path`, which says why a process exited.
std::string read_last_log_line(const std::string& log_path);

}  // namespace quorumfs
