#include "io/disk/disk_job_queue.h"

#include <algorithm>

namespace quorumfs {
namespace {

// By DiskJobClass. Writes have a deadline. Repair gets a quarter of a disk that reads saturate.
constexpr std::array kClassWeights{4, 3, 1};

}  // namespace

void DiskJobQueue::charge_running_jobs(TimePoint now) {
  // Threads read the clock before they take the lock.
  if (now <= charge_time_) return;
  for (size_t i = 0; i < classes_.size(); ++i)
    classes_[i].virtual_time += classes_[i].running_count * (now - charge_time_) / kClassWeights[i];
  charge_time_ = now;
}

void DiskJobQueue::add_job(Job job, TimePoint now) {
  const MutexLock lock(mutex_);
  charge_running_jobs(now);
  ClassState& state = classes_[static_cast<size_t>(job.job_class)];
  if (!state.is_busy()) {
    // Times are relative to that of the busy class that has used least.
    Duration origin = Duration::max();
    for (const ClassState& other : classes_) {
      if (other.is_busy()) origin = std::min(origin, other.virtual_time);
    }
    for (ClassState& other : classes_) other.virtual_time -= std::min(origin, other.virtual_time);
  }
  state.functions.push_back(std::move(job.function));
}

DiskJobQueue::Job DiskJobQueue::start_next_job(TimePoint now) {
  const MutexLock lock(mutex_);
  charge_running_jobs(now);
  const auto state = std::ranges::min_element(classes_, {}, [](const ClassState& candidate) {
    return candidate.functions.empty() ? Duration::max() : candidate.virtual_time;
  });
  QFS_CHECK(!state->functions.empty());
  Job job{static_cast<DiskJobClass>(state - classes_.begin()), std::move(state->functions.front())};
  state->functions.pop_front();
  ++state->running_count;
  return job;
}

void DiskJobQueue::finish_job(DiskJobClass job_class, TimePoint now) {
  const MutexLock lock(mutex_);
  charge_running_jobs(now);
  --classes_[static_cast<size_t>(job_class)].running_count;
}

size_t DiskJobQueue::get_job_count() const {
  const MutexLock lock(mutex_);
  size_t job_count = 0;
  for (const ClassState& state : classes_)
    job_count += state.functions.size() + state.running_count;
  return job_count;
}

}  // namespace quorumfs
