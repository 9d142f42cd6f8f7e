#pragma once

#include <array>
#include <deque>
#include <functional>

#include "common/mutex.h"
#include "io/disk/disk.h"

namespace quorumfs {

// The jobs that wait for the worker threads of one disk. Busy classes share the threads' measured
// time by weight, so a job of many requests counts with what it costs on this device. A
// class that is alone gets all of it, and one that was idle saves none up. Within a class, jobs
// start in order. Thread-safe.
class DiskJobQueue {
 public:
  struct Job {
    DiskJobClass job_class;
    std::function<void()> function;
  };

  void add_job(Job job, TimePoint now);
  // Requires one add_job() for each call. The job counts as running until finish_job().
  Job start_next_job(TimePoint now);
  void finish_job(DiskJobClass job_class, TimePoint now);
  // Includes the running jobs.
  size_t get_job_count() const;

 private:
  struct ClassState {
    bool is_busy() const { return running_count > 0 || !functions.empty(); }

    std::deque<std::function<void()>> functions;
    int running_count = 0;
    // The thread time that the class has used, divided by its weight.
    Duration virtual_time{0};
  };

  void charge_running_jobs(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  // By DiskJobClass.
  std::array<ClassState, 3> classes_ ABSL_GUARDED_BY(mutex_);
  TimePoint charge_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorumfs
