#include "cli/local_cluster/process.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <utility>

#include "config/text_file.h"

namespace quorumfs {
namespace {

std::string read_process_file(pid_t pid, std::string_view name) {
  return read_text_file(fmt::format("/proc/{}/{}", pid, name)).value_or("");
}

}  // namespace

Process::Process(pid_t pid)
    : pid_(pid), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

Process::Process(Process&& other) noexcept
    : pid_(other.pid_), descriptor_(std::exchange(other.descriptor_, -1)) {}

Process& Process::operator=(Process&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

Process::~Process() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<Process> Process::spawn(const std::vector<std::string>& arguments,
                               const std::string& log_path) {
  std::error_code path_error;
  std::string program = std::filesystem::read_symlink("/proc/self/exe", path_error);
  std::vector<char*> argument_pointers{program.data()};
  for (const std::string& argument : arguments) {
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  argument_pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, program.c_str(), &actions, &attributes, argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_system_error(error, "start " + program + " with the log " + log_path);

  Process process(pid);
  if (process.descriptor_ >= 0) return process;
  const int open_error = errno;
  kill(pid, SIGKILL);
  return make_system_error(open_error, "pidfd_open");
}

std::optional<Process> Process::find(const std::string& pid_path,
                                     const std::string& expected_argument) {
  pid_t pid = 0;
  if (!absl::SimpleAtoi(read_text_file(pid_path).value_or(""), &pid) || pid <= 0) {
    return std::nullopt;
  }
  // The descriptor is opened first, so that it cannot refer to a successor of the checked process.
  Process process(pid);
  const std::string command_line = read_process_file(pid, "cmdline");
  if (process.descriptor_ < 0 ||
      command_line.find('\0' + expected_argument + '\0') == std::string::npos) {
    return std::nullopt;
  }
  return process;
}

void Process::send_signal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, descriptor_, signal_number, nullptr, 0);
}

bool Process::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  return poll(&request, 1, static_cast<int>(std::max(timeout, Duration()) / 1ms)) == 1;
}

int Process::collect_exit_status() const {
  int status = 0;
  waitpid(pid_, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

bool Process::is_paused() const {
  return read_process_file(pid_, "status").find("\nState:\tT") != std::string::npos;
}

std::string read_last_log_line(const std::string& log_path) {
  std::ifstream log(log_path);
  std::string last_line;
  for (std::string line; std::getline(log, line);) {
    if (!line.empty()) last_line = line;
  }
  return last_line;
}

}  // namespace quorumfs
