#!/usr/bin/env bash
# Runs every whole-cluster simulation scenario for many seeds, and prints the failures.
# Usage: run_simulation.sh FIRST_SEED SEED_COUNT [JOB_COUNT] [TEST_PROGRAM]
set -euo pipefail

first_seed=$1
seed_count=$2
job_count=${3:-$(nproc)}
export test_program=${4:-build/release/test-programs/cluster_simulation_test}

run_seed() {
  local output
  if ! output=$(QUORUMFS_FIRST_SEED=$1 QUORUMFS_SEED_COUNT=1 SPDLOG_LEVEL=off timeout 600 \
      "$test_program" --gtest_brief=1 --gtest_filter='*Seed/*' 2>&1); then
    printf 'seed %s failed:\n%s\n' "$1" "$(grep -vE '^(Running main|\[====|\[  PASSED)' <<<"$output" | head -n 30)"
    return 1
  fi
}
export -f run_seed

seq "$first_seed" $((first_seed + seed_count - 1)) |
  xargs --max-procs="$job_count" --max-args=1 bash -c 'run_seed "$1"' run_seed
echo "$seed_count seeds passed"
