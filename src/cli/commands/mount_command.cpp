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
#include "fuse/takeover/predecessor.h"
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
Result<void> notify_service_manager(std::string_view message) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return {};
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = std::string_view(path).copy(address.sun_path, sizeof address.sun_path);
  if (path[0] == '@') address.sun_path[0] = '\0';
  const Descriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (sendto(sender.get_number(), message.data(), message.size(), 0,
             reinterpret_cast<sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length) < 0) {
    return make_system_error(errno, fmt::format("send to NOTIFY_SOCKET={}", path));
  }
  return {};
}

void log_failure(const Result<void>& result) {
  if (!result) QFS_LOG_WARNING("{}", result.error().message);
}

// The predecessor holds the port until it exits.
Task<void> take_over_metrics_address(Runtime& runtime, std::string address,
                                     std::shared_ptr<void>& endpoint) {
  constexpr Duration kRetryDelay = 100ms;
  const Deadline deadline = runtime.get_time() + kConnectionWarningInterval;
  Result<std::shared_ptr<void>> result;
  do {
    co_await runtime.sleep_for(kRetryDelay);
    result = start_metrics_endpoint(runtime.get_metrics(), address);
  } while (!result && runtime.get_time() < deadline);
  log_failure(result.map([&](const std::shared_ptr<void>& started) { endpoint = started; }));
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
    app.add_flag("--takeover", is_takeover_,
                 "Replace the process of the live mount at MOUNTPOINT, while its files stay open");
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
      // systemd kills a main process at once, instead of waiting for its exit, unless it was
      // already its parent when the process reported its id. An exit status now means a failure.
      if (is_takeover_ && fork() > 0) _exit(EXIT_FAILURE);
    }
    // After the fork, because the client's default name has the process id.
    QFS_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(config_path_));
    if (!is_takeover_) QFS_RETURN_IF_ERROR(prepare_mount_point(mount_point_));
    QFS_RETURN_IF_ERROR(check_fuse_available());
    QFS_RETURN_IF_ERROR(resolve_paths());
    if (is_takeover_ || !list_takeover_sockets(mount_point_).empty()) {
      Result<void> result = run_mount(config, options, /*has_predecessor=*/true);
      if (result || is_takeover_) return result;
      fmt::print(stderr, "quorumfs: warning: the bind mounts of the previous mount are lost: {}\n",
                 result.error().message);
    }
    return run_mount(config, options, /*has_predecessor=*/false);
  }

  // The mount's own client starts later, because a leader sends its notifications to the newest
  // connection of a client, which must not be one of the predecessor.
  Result<std::pair<proto::ClusterMap, MountStateHeader>> probe_cluster(
      EventLoop& loop, Network& network, const ClientConfig& config) const {
    Client client(loop, network, config.seeds, config.options);
    QFS_RETURN_IF_ERROR(
        loop.run_task(client.connect(loop.get_time() + from_seconds(connect_timeout_seconds_))));
    return std::pair(*client.get_cluster_view().get_map(), MountStateHeader::from_client(client));
  }

  Result<void> run_mount(ClientConfig config, MountOptions options, bool has_predecessor) {
    EventLoop loop;
    QFS_ASSIGN_OR_RETURN(const std::unique_ptr<Network> network,
                         create_configured_network(loop, config));
    const std::string metrics_address = metrics_address_.value_or(config.metrics_address);
    std::shared_ptr<void> metrics_endpoint;
    std::optional<Predecessor> predecessor;
    proto::ClusterMap map;
    if (has_predecessor) {
      QFS_RETURN_IF_ERROR(check_output_paths());
      MountStateHeader header;
      QFS_ASSIGN_OR_RETURN(std::tie(map, header), probe_cluster(loop, *network, config));
      QFS_ASSIGN_OR_RETURN(Predecessor offer, Predecessor::request_mount(mount_point_, header));
      if (is_takeover_ && option_lists_.empty()) options = offer.get_options();
      QFS_RETURN_IF_ERROR(predecessor.emplace(std::move(offer)).check_options(options));
    } else {
      QFS_ASSIGN_OR_RETURN(metrics_endpoint,
                           start_metrics_endpoint(loop.get_metrics(), metrics_address));
    }
    config.options.pins_directories = true;
    // A workstation takes a directory's unchanged times as proof of unchanged entries.
    if (options.device_minor != 0) config.options.use_read_leases = false;
    config.options.waits_for_settlement = options.is_hard;
    options.connection_timeout = config.options.operation_timeout;
    Client client(loop, *network, config.seeds, config.options);

    const absl::Cleanup clean_up = [this] { remove_pid_file(); };
    Mount mount(loop, client, std::move(options));
    loop.handle_termination_signals([&mount] { mount.request_stop(); });
    TaskScope scope(loop);
    if (predecessor) {
      client.get_cluster_view().update_map(std::move(map));
      QFS_RETURN_IF_ERROR(mount.take_over(mount_point_, *predecessor));
      // From here on, an exit would fail the running jobs.
      log_failure(detach_from_caller());
      scope.spawn(take_over_metrics_address(loop, metrics_address, metrics_endpoint));
    } else {
      QFS_RETURN_IF_ERROR(mount.start(mount_point_));
      QFS_RETURN_IF_ERROR(detach_from_caller());
    }
    log_failure(notify_service_manager(is_takeover_ ? fmt::format("MAINPID={}\nREADY=1", getpid())
                                                    : "READY=1"));
    predecessor.reset();
    set_log_level(LogLevel::kInfo);
    QFS_LOG_INFO("{} {}", has_predecessor ? "took over" : "mounted", mount_point_);
    scope.spawn(report_connection(client));
    loop.run_task(mount.run_until_stopped([this] {
      remove_pid_file();
      flush_log();
      _exit(EXIT_SUCCESS);
    }));
    QFS_LOG_INFO("unmounting {}", mount_point_);
    return {};
  }

  void remove_pid_file() const {
    // A later mount may have replaced the file.
    if (has_pid_file_ && read_text_file(pid_path_) == format_process_id())
      unlink(pid_path_.c_str());
  }

  Result<void> check_output_paths() const {
    if (!log_path_.empty())
      QFS_RETURN_IF_ERROR(Descriptor::open_path(log_path_, O_RDWR | O_CREAT, 0644));
    const std::string directory = std::filesystem::path(pid_path_).parent_path();
    if (pid_path_.empty() || access(directory.c_str(), W_OK) == 0) return {};
    return make_system_error(errno, "write to " + directory);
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
    // The mount first starts to listen for successors.
    co_await runtime.yield();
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
  bool is_takeover_ = false;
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
