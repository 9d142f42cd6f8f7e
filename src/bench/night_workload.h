// The load of a render farm: log appends, cache files and frames, with a mean write of 13 KB and
// one file per 29 writes. Appends and files arrive as Poisson processes, whatever the latency. The
// writes of one cache file or frame follow each other, as a render job's do.
#pragma once

#include <map>

#include "bench/directory_set.h"
#include "bench/worker.h"

namespace quorumfs::bench {

struct NightOptions {
  // Writes per second of this process at second 0, and their increase per second.
  double rate = 200;
  double ramp = 0;
  // Rates that replace that one, by the second from which each applies.
  std::map<uint64_t, double> rate_steps;
  uint32_t logs_per_client = 4;
  // The share of cache files that another client deletes while they are written.
  double scratch_fraction = 0.1;
  // The share of finished cache files and frames that another client reads at once, write by write.
  double read_fraction = 0;
  // The share of files, except scratch files, that another client follows while they are written.
  double tail_fraction = 0;
  // If positive, finished files are verified and deleted at this age, during the run.
  double retention_seconds = 0;
  // If positive, the mean time between crashes of a client, which a new one replaces.
  double client_crash_interval_seconds = 0;
};

// Runs `worker`'s share of the load until Worker::load_stopped, and waits for what is in progress.
Task<void> run_night_workload(Worker& worker, const DirectorySet& directories,
                              NightOptions options);

}  // namespace quorumfs::bench
