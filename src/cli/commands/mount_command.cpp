#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "cli/command.h"
#include "client/client.h"
#include "common/log.h"
#include "config/client_config.h"
#include "config/text_file.h"
#include "fuse/mount.h"
#include "fuse/mount_point/mount_point.h"
#include "node/metrics_endpoint.h"

namespace quorumfs {
namespace {

constexpr int kFuseUnavailableExitStatus = 3;
constexpr Duration kConnectionWarningInterval = 60s;

// Continues in a child process, and returns the descriptor on which that reports
// readiness with a line that is empty or a warning. The parent exits once it has, or else with the
// child's status.
Result<int> fork_daemon() {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe");
  const pid_t child_id = fork();
  if (child_id < 0) return make_system_error(errno, "fork");
  if (child_id == 0) {
    close(pipe_ends[0]);
    return pipe_ends[1];
  }
  close(pipe_ends[1]);
  std::array<char, PIPE_BUF> line{};
  const ssize_t length = read(pipe_ends[0], line.data(), line.size() - 1);
  if (length > 1) fmt::print(stderr, "quorumfs: warning: {}", line.data());
  if (length > 0) _exit(0);
  int status = 0;
  waitpid(child_id, &status, 0);
  if (WEXITSTATUS(status) == 0)
    fmt::print(stderr, "quorumfs: the mount was stopped before the cluster answered\n");
  _exit(WIFEXITED(status) && WEXITSTATUS(status) != 0 ? WEXITSTATUS(status) : 1);
}

// The protocol of sd_notify(3).
Result<void> notify_service_manager() {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return {};
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = std::string_view(path).copy(address.sun_path, sizeof address.sun_path);
  if (path[0] == '@') address.sun_path[0] = '\0';
  const Descriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  constexpr std::string_view kMessage = "READY=1";
  if (sendto(sender.get_number(), kMessage.data(), kMessage.size(), 0,
             reinterpret_cast<sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length) < 0) {
    return make_system_error(errno, fmt::format("send to NOTIFY_SOCKET={}", path));
  }
  return {};
}

std::string format_process_id() { return fmt::format("{}\n", getpid()); }

class MountCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    add_config_option(app, config_path_);
    app.add_option("MOUNTPOINT", mount_point_, "An existing directory")->required();
    app.add_option(
           "-o,--options", option_lists_,
           "Comma-separated: hard, writeback, attribute_timeout_ms=N, nopoll, ro, allow_other, ...")
        ->allow_extra_args(false);
    app.add_flag("-f,--foreground", is_foreground_, "Run until unmounted, instead of returning");
    app.add_option("--pid-file", pid_path_, "Holds the mount's process id while it runs");
    app.add_option("--log-file", log_path_, "Append the log to this file, instead of to syslog");
    app.add_option("--metrics-address", metrics_address_,
                   "host:port of the Prometheus endpoint, instead of the configured one");
    app.add_option("--timeout", connect_timeout_seconds_,
                   "Seconds to wait for the cluster after mounting, before a warning")
        ->check(CLI::Range(0.0, 86400.0))
        ->capture_default_str();
  }

  Result<void> run() override {
    Result<void> result = serve_mount();
    if (has_error(result, ErrorCode::kNotSupported)) {
      fmt::print(stderr, "quorumfs: {}\n", result.error().message);
      std::exit(kFuseUnavailableExitStatus);
    }
    return result;
  }

 private:
  Result<void> serve_mount() {
    QFS_ASSIGN_OR_RETURN(MountOptions options,
                         parse_mount_options(absl::StrJoin(option_lists_, ",")));
    if (!is_foreground_) {
      QFS_ASSIGN_OR_RETURN(ready_descriptor_, fork_daemon());
    }
    // After the fork, because the client's default name has the process id.
    QFS_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(config_path_));
    config.options.pins_directories = true;
    config.options.waits_for_settlement = options.is_hard;
    options.connection_timeout = config.options.operation_timeout;
    QFS_RETURN_IF_ERROR(prepare_mount_point(mount_point_));
    QFS_RETURN_IF_ERROR(check_fuse_available());
    QFS_RETURN_IF_ERROR(resolve_paths());

    EventLoop loop;
    QFS_ASSIGN_OR_RETURN(const std::unique_ptr<Network> network,
                         create_configured_network(loop, config));
    QFS_ASSIGN_OR_RETURN(const std::shared_ptr<void> metrics_endpoint,
                         start_metrics_endpoint(loop.get_metrics(),
                                                metrics_address_.value_or(config.metrics_address)));
    Client client(loop, *network, config.seeds, config.options);

    const absl::Cleanup remove_pid_file = [this] {
      // A later mount may have replaced the file.
      if (has_pid_file_ && read_text_file(pid_path_) == format_process_id()) {
        unlink(pid_path_.c_str());
      }
    };
    Mount mount(loop, client, std::move(options));
    loop.handle_termination_signals([&mount] { mount.request_stop(); });
    QFS_RETURN_IF_ERROR(mount.start(mount_point_));
    QFS_RETURN_IF_ERROR(detach_from_caller());
    if (const Result<void> result = notify_service_manager(); !result) {
      QFS_LOG_WARNING("{}", result.error().message);
    }
    set_log_level(LogLevel::kInfo);
    QFS_LOG_INFO("mounted {}", mount_point_);
    TaskScope scope(loop);
    scope.spawn(report_connection(client));
    loop.run_task(mount.run_until_stopped());
    QFS_LOG_INFO("unmounting {}", mount_point_);
    return {};
  }

  // The process leaves its working directory, and its loop must never access its own mount.
  Result<void> resolve_paths() {
    std::error_code error;
    mount_point_ = normalize_mount_point(mount_point_);
    for (std::string* path : {&pid_path_, &log_path_}) {
      if (path->empty()) continue;
      const std::string resolved =
          std::filesystem::weakly_canonical(std::filesystem::absolute(*path, error), error);
      if (error) return make_system_error(error.value(), *path);
      if (resolved.starts_with(mount_point_ + "/")) {
        return make_error(ErrorCode::kInvalidArgument, "{} is below the mount point", *path);
      }
      *path = resolved;
    }
    return {};
  }

  // Until here, errors go to the caller's standard error.
  Result<void> detach_from_caller() {
    if (!pid_path_.empty()) {
      QFS_RETURN_IF_ERROR(write_text_file(pid_path_, format_process_id()));
      has_pid_file_ = true;
    }
    if (chdir("/") != 0) return make_system_error(errno, "chdir /");
    if (!log_path_.empty()) QFS_RETURN_IF_ERROR(redirect_stream(STDERR_FILENO, log_path_));
    if (is_foreground_) return {};
    // Not earlier, because autofs admits only its own process group to the mount point.
    setsid();
    QFS_RETURN_IF_ERROR(redirect_stream(STDIN_FILENO, "/dev/null"));
    QFS_RETURN_IF_ERROR(redirect_stream(STDOUT_FILENO, "/dev/null"));
    if (log_path_.empty()) {
      redirect_log_to_syslog();
      QFS_RETURN_IF_ERROR(redirect_stream(STDERR_FILENO, "/dev/null"));
    }
    std::signal(SIGPIPE, SIG_IGN);
    return {};
  }

  // Ends the parent process, and logs the cause for as long as the cluster does not answer.
  Task<void> report_connection(Client& client) {
    Runtime& runtime = client.get_runtime();
    Result<void> result =
        co_await client.connect(runtime.get_time() + from_seconds(connect_timeout_seconds_));
    const auto format_warning = [&] {
      return fmt::format(
          "{} is mounted, but unusable{}: {}", mount_point_,
          has_error(result, ErrorCode::kUnavailable) ? " until the cluster answers" : "",
          result.error().message);
    };
    if (!is_foreground_) {
      dprintf(ready_descriptor_, "%s\n", result ? "" : format_warning().c_str());
      close(ready_descriptor_);
    }
    while (!result) {
      QFS_LOG_WARNING("{}", format_warning());
      // Any other error is final, and connect() repeats it without waiting.
      if (!has_error(result, ErrorCode::kUnavailable)) break;
      result = co_await client.connect(runtime.get_time() + kConnectionWarningInterval);
      if (result) QFS_LOG_INFO("connected to the cluster");
    }
  }

  static Result<void> redirect_stream(int stream_descriptor, const std::string& path) {
    const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    if (descriptor < 0) return make_system_error(errno, "open " + path);
    dup2(descriptor, stream_descriptor);
    close(descriptor);
    return {};
  }

  std::string config_path_;
  std::string mount_point_;
  std::vector<std::string> option_lists_;
  bool is_foreground_ = false;
  std::string pid_path_;
  std::string log_path_;
  std::optional<std::string> metrics_address_;
  double connect_timeout_seconds_ = 15;
  int ready_descriptor_ = -1;
  bool has_pid_file_ = false;
};

const CommandRegistration<MountCommand> kRegistration{
    "mount", "Mount the file system, and return when it is ready"};

}  // namespace
}  // namespace quorumfs
