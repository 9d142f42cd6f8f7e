#include "bench/night_workload.h"

#include "bench/file_tail.h"
#include "bench/night_mix.h"
#include "bench/tracked_file.h"
#include "bench/verifier.h"

namespace quorumfs::bench {
namespace {

// A job ends after about this many appends, and the next one starts a new log.
constexpr uint32_t kMeanAppendsPerLog = 1000;
// Bounds the memory of a generator whose target does not keep up. Further arrivals count as errors.
constexpr size_t kMaxTasksPerClient = 8192;
constexpr uint64_t kMaxArrivalsWithoutYield = 4096;
constexpr uint64_t kAuditConcurrency = 32;

class NightWorkload {
 public:
  NightWorkload(Worker& worker, const DirectorySet& directories, const NightOptions& options)
      : worker_(worker),
        loop_(worker.loop),
        directories_(directories),
        options_(options),
        machines_(worker.clients.size()) {}

  Task<void> run() {
    for (size_t index = 0; index < machines_.size(); ++index) start_machine(index);
    TaskScope periodic_tasks(loop_);
    if (options_.retention_seconds > 0) periodic_tasks.spawn(expire_files());
    if (options_.client_crash_interval_seconds > 0) periodic_tasks.spawn(crash_clients());
    co_await generate_arrivals();
    for (const auto& machine : machines_) record_write_gap(*machine);
    co_await periodic_tasks.join();
    for (const auto& machine : machines_) co_await machine->scope.join();
    co_await auditor_scope_.join();
  }

 private:
  struct LogSlot {
    std::shared_ptr<TrackedFile> file;
    Semaphore creation_mutex{1};
  };

  // One client and the jobs that run on it.
  struct Machine {
    Machine(Runtime& runtime, Target& target, size_t log_count)
        : client(target), logs(log_count), gap_start_time(runtime.get_time()), scope(runtime) {}

    Target& client;
    std::vector<LogSlot> logs;
    // The time of the last acknowledged write, or of the client's start.
    TimePoint gap_start_time;
    TaskScope scope;
  };

  bool draw_event(double probability) {
    return std::bernoulli_distribution(probability)(loop_.get_random_engine());
  }

  bool draw_reader(double probability) {
    return draw_event(probability) && auditor_scope_.get_task_count() < kMaxTasksPerClient;
  }

  Duration draw_interval(double rate) {
    return from_seconds(std::exponential_distribution<double>(rate)(loop_.get_random_engine()));
  }

  std::shared_ptr<TrackedFile> make_file(const FileKind& kind) {
    ExpectedFile expected = directories_.choose_new_file(
        loop_.get_random_engine(), kind.extension, kind.min_record_bytes, kind.max_record_bytes);
    expected.is_log = &kind == &kLog;
    return std::make_shared<TrackedFile>(worker_, std::move(expected));
  }

  void start_machine(size_t index) {
    machines_[index] =
        std::make_unique<Machine>(loop_, *worker_.clients[index], options_.logs_per_client);
    machines_[index]->scope.spawn(open_logs(*machines_[index]));
  }

  // Records the time since the client's previous acknowledged write, without the warm-up.
  void record_write_gap(Machine& machine) {
    const TimePoint now = loop_.get_time();
    const TimePoint gap_start_time = std::exchange(machine.gap_start_time, now);
    if (now < worker_.start_time) return;
    worker_.recorder.record_success("write_gap", std::max(gap_start_time, worker_.start_time));
  }

  // Returns the writes per second of the whole process.
  double get_write_rate(TimePoint time) const {
    const double seconds = std::max(0.0, to_seconds(time - worker_.start_time));
    const auto next_step = options_.rate_steps.upper_bound(static_cast<uint64_t>(seconds));
    return next_step == options_.rate_steps.begin() ? options_.rate + options_.ramp * seconds
                                                    : std::prev(next_step)->second;
  }

  Task<void> generate_arrivals() {
    TimePoint arrival_time = loop_.get_time();
    for (uint64_t arrival_count = 1;; ++arrival_count) {
      if (arrival_count % kMaxArrivalsWithoutYield == 0) co_await loop_.yield();
      const double write_rate = get_write_rate(arrival_time) / worker_.worker_count;
      arrival_time += draw_interval(write_rate * kArrivalsPerWrite);
      // Arrivals that are due start without a suspension, so a busy loop cannot lower the rate.
      if (arrival_time > loop_.get_time()) co_await worker_.load_stopped.wait(arrival_time);
      if (worker_.load_stopped.is_set() && arrival_time > worker_.stop_time) co_return;

      // Shows whether the generator itself keeps up. Every latency includes it.
      worker_.recorder.record_success("start_delay", arrival_time);
      Machine& machine = *machines_[loop_.get_random_below(machines_.size())];
      const Arrival arrival = draw_arrival(loop_.get_random_engine());
      if (machine.scope.get_task_count() >= kMaxTasksPerClient) {
        worker_.recorder.record_error("write", arrival_time, "generator_queue_full");
      } else if (arrival.kind == &kLog) {
        machine.scope.spawn(append_to_log(machine, arrival_time));
      } else {
        machine.scope.spawn(write_file(machine, arrival, arrival_time));
      }
    }
  }

  Task<void> open_logs(Machine& machine) {
    for (LogSlot& slot : machine.logs) (void)co_await replace_log(machine, slot, nullptr);
  }

  // Creates a log for `slot`, unless another task has replaced `old_log` already.
  Task<Result<void>> replace_log(Machine& machine, LogSlot& slot, const TrackedFile* old_log) {
    const auto permit = co_await slot.creation_mutex.acquire(1, loop_.get_time() + 2s);
    if (slot.file.get() != old_log) co_return Result<void>{};
    if (!permit) co_return make_error(ErrorCode::kUnavailable, "the log is not created yet");
    std::shared_ptr<TrackedFile> log = make_file(kLog);
    QFS_CO_RETURN_IF_ERROR(co_await log->create(machine.client, loop_.get_time()));
    if (draw_reader(options_.tail_fraction)) auditor_scope_.spawn(tail_file(worker_, log));
    slot.file = std::move(log);
    co_return Result<void>{};
  }

  Task<void> append_to_log(Machine& machine, TimePoint arrival_time) {
    LogSlot& slot = machine.logs[loop_.get_random_below(machine.logs.size())];
    if (!slot.file) {
      if (const Result<void> created = co_await replace_log(machine, slot, nullptr); !created) {
        worker_.recorder.record_result("write", arrival_time, created);
        co_return;
      }
    }
    const std::shared_ptr<TrackedFile> log = slot.file;
    if (co_await log->write_next_record(arrival_time)) record_write_gap(machine);
    if (draw_event(1.0 / kMeanAppendsPerLog)) (void)co_await replace_log(machine, slot, log.get());
  }

  Task<void> write_file(Machine& machine, Arrival arrival, TimePoint arrival_time) {
    const FileKind& kind = *arrival.kind;
    const uint32_t write_count = arrival.write_count;
    const std::shared_ptr<TrackedFile> file = make_file(kind);
    Result<void> result = co_await file->create(machine.client, arrival_time);
    if (result && &kind == &kCache && draw_event(options_.scratch_fraction)) {
      co_await write_scratch_file(machine, *file, write_count);
      co_return;
    }
    if (result && draw_reader(options_.tail_fraction)) {
      auditor_scope_.spawn(tail_file(worker_, file));
    }
    if (result) result = co_await write_records(machine, *file, write_count);
    worker_.recorder.record_result("whole_file", arrival_time, result, file->get_size());
    if (result && draw_reader(options_.read_fraction)) auditor_scope_.spawn(read_back_file(file));
  }

  Task<Result<void>> write_records(Machine& machine, TrackedFile& file, uint32_t write_count) {
    for (uint32_t i = 0; i < write_count; ++i) {
      QFS_CO_RETURN_IF_ERROR(co_await file.write_next_record(loop_.get_time()));
      record_write_gap(machine);
    }
    co_return Result<void>{};
  }

  // The delete races with the second half of the writes. If they all succeed, one more follows it.
  Task<void> write_scratch_file(Machine& machine, TrackedFile& file, uint32_t write_count) {
    if (!co_await write_records(machine, file, write_count / 2)) co_return;
    std::vector<Task<Result<void>>> tasks;
    tasks.push_back(write_records(machine, file, write_count - write_count / 2 - 1));
    tasks.push_back(file.remove(*worker_.auditor));
    const std::vector<Result<void>> results = co_await run_all(std::move(tasks));
    if (results.front()) (void)co_await write_records(machine, file, 1);
  }

  // Reads from the last record to the first, so that read-ahead hides no latency.
  Task<void> read_back_file(std::shared_ptr<TrackedFile> tracked_file) {
    const ExpectedFile& expected = tracked_file->get_expected();
    const Target::OpenResult file = co_await open_created_file(worker_, expected.path);
    if (!file) co_return;
    uint64_t offset = tracked_file->get_size();
    for (uint32_t sequence = expected.write_count; sequence-- > 0;) {
      offset -= expected.content.get_record_length(sequence);
      if (!co_await read_record(worker_, **file, expected, sequence, offset)) break;
    }
  }

  Task<void> expire_files() {
    const Duration retention = from_seconds(options_.retention_seconds);
    std::deque<FinishedFile>& files = worker_.finished_files;
    while (!worker_.load_stopped.is_set()) {
      const TimePoint now = loop_.get_time();
      const TimePoint due_time = (files.empty() ? now : files.front().finish_time) + retention;
      if (due_time > now) {
        co_await worker_.load_stopped.wait(due_time);
        continue;
      }
      std::optional<Semaphore::Permit> permit = co_await audit_limit_.acquire();
      auditor_scope_.spawn(
          verify_and_remove(std::move(files.front().expected), std::move(*permit)));
      files.pop_front();
    }
  }

  // A file that fails verification stays in place. A deleted one is queued again, so that its
  // absence is verified.
  Task<void> verify_and_remove(ExpectedFile expected, Semaphore::Permit permit) {
    const Verification verification = co_await verify_file(*worker_.auditor, expected);
    worker_.recorder.get_verification().merge(verification);
    if (verification.file_count == 0) co_return;
    (void)co_await remove_expected_file(worker_, *worker_.auditor, expected);
    worker_.finished_files.push_back({std::move(expected), loop_.get_time()});
  }

  // Destroys a client with its writes in progress and its undelivered shards, as a crash would.
  Task<void> crash_clients() {
    const double rate = 1 / (options_.client_crash_interval_seconds * worker_.worker_count);
    while (!co_await worker_.load_stopped.wait(loop_.get_time() + draw_interval(rate))) {
      const size_t index = loop_.get_random_below(machines_.size());
      auto replacement = co_await worker_.factory->create_target(worker_.get_global_index(index));
      if (!replacement || worker_.load_stopped.is_set()) continue;
      machines_[index].reset();
      worker_.clients[index] = std::move(*replacement);
      start_machine(index);
      worker_.recorder.add_to_counter("crashed_clients");
    }
  }

  Worker& worker_;
  EventLoop& loop_;
  const DirectorySet& directories_;
  const NightOptions options_;
  std::vector<std::unique_ptr<Machine>> machines_;
  Semaphore audit_limit_{kAuditConcurrency};
  TaskScope auditor_scope_{loop_};
};

}  // namespace

Task<void> run_night_workload(Worker& worker, const DirectorySet& directories,
                              NightOptions options) {
  NightWorkload workload(worker, directories, options);
  co_await workload.run();
}

}  // namespace quorumfs::bench
