#!/usr/bin/python3
"""Measures files of many small writes on a local cluster that it starts in DIRECTORY.

Three files in one partition get the same writes at a fixed rate. Then the first is truncated and
the second is deleted beside another writer, and the third is compacted and read. Requires the
program and the Python module, for example PATH=build/release:$PATH PYTHONPATH=build/release/python.
"""

import argparse
import hashlib
import json
import multiprocessing
import os
import random
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import quorumfs

FILE_PATHS = ["/files/truncated", "/files/deleted", "/files/compacted"]
PROBE_PATH = "/files/probe"
REFERENCE_PATH = "/files/reference"
FRESH_PATH = "/files/fresh"
LARGE_BLOCK_BYTES = 4 << 20
THREAD_COUNT = 32
INTERVAL_COUNT = 10
PROBE_SECONDS = 15
READ_COUNT = 9
COST_SECONDS = 3
COST_ROUND_COUNT = 3


@dataclass(frozen=True)
class Workload:
    # 0 means that the writes are appends.
    initial_bytes: int
    write_bytes: int
    write_count: int
    writes_per_second: int


WORKLOADS = {"log": Workload(0, 100, 1_000_000, 4000),
             "overwrite": Workload(1 << 30, 8192, 300_000, 500)}


def run_quorumfs(*arguments: str) -> str:
    return subprocess.run(["quorumfs", *arguments], check=True, stdout=subprocess.PIPE,
                          text=True).stdout


def get_node_cpu_seconds(directory: Path) -> float:
    tick_count = 0
    for pid_path in directory.glob("run/node.*.pid"):
        fields = Path(f"/proc/{int(pid_path.read_text())}/stat").read_text().split()
        tick_count += int(fields[13]) + int(fields[14])
    return tick_count / os.sysconf("SC_CLK_TCK")


def count_extents(path: str) -> int:
    return len(json.loads(run_quorumfs("inspect", "--json", path))["extents"])


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def format_latencies(seconds: list[float]) -> str:
    percentiles = statistics.quantiles(seconds, n=100)
    return (f"p50 {percentiles[49] * 1e3:.2f} ms, p99 {percentiles[98] * 1e3:.2f} ms, "
            f"max {max(seconds) * 1e3:.1f} ms")


def write_large_blocks(path: str, length: int) -> None:
    with quorumfs.FileSystem().open(path, "wb") as file:
        for offset in range(0, length, LARGE_BLOCK_BYTES):
            file.write(random.randbytes(min(LARGE_BLOCK_BYTES, length - offset)))


def write_interval(path: str, workload: Workload) -> list[float]:
    """Makes one interval's share of the writes, and returns their latencies."""
    file = quorumfs.FileSystem().open(path, "r+b")
    start_time = time.monotonic()

    def write_block() -> None:
        data = random.randbytes(workload.write_bytes)
        if workload.initial_bytes == 0:
            file.append(data)
        else:
            file.pwrite(data, random.randrange(0, workload.initial_bytes, workload.write_bytes))

    def run_thread(thread_index: int) -> list[float]:
        latencies = []
        for index in range(thread_index, workload.write_count // INTERVAL_COUNT, THREAD_COUNT):
            time.sleep(max(0, start_time + index / workload.writes_per_second - time.monotonic()))
            latencies.append(measure_seconds(write_block))
        return latencies

    with file, ThreadPoolExecutor(THREAD_COUNT) as executor:
        return sum(executor.map(run_thread, range(THREAD_COUNT)), [])


def measure_writes(directory: Path, workload: Workload) -> None:
    with multiprocessing.get_context("spawn").Pool(len(FILE_PATHS)) as pool:
        for index in range(INTERVAL_COUNT):
            start_time, cpu_seconds = time.monotonic(), get_node_cpu_seconds(directory)
            latencies: list[float] = sum(
                pool.starmap(write_interval, [(path, workload) for path in FILE_PATHS]), [])
            cpu_seconds = get_node_cpu_seconds(directory) - cpu_seconds
            print(f"interval {index}: {time.monotonic() - start_time:.0f} s, "
                  f"{cpu_seconds / len(latencies) * 1e6:.0f} us of node CPU per write, "
                  f"{format_latencies(latencies)}, load average {os.getloadavg()[0]:.0f}")


def compare_write_costs(directory: Path, workload: Workload, path: str) -> None:
    """Writes alternately to the fragmented file `path` and to a new file."""
    workload = replace(
        workload, write_count=workload.writes_per_second * COST_SECONDS * INTERVAL_COUNT)
    write_large_blocks(FRESH_PATH, workload.initial_bytes)
    for written_path in [path, FRESH_PATH] * COST_ROUND_COUNT:
        cpu_seconds = get_node_cpu_seconds(directory)
        latencies = write_interval(written_path, workload)
        cpu_seconds = get_node_cpu_seconds(directory) - cpu_seconds
        print(f"{written_path}: {cpu_seconds / len(latencies) * 1e6:.0f} us of node CPU per write, "
              f"{format_latencies(latencies)}")
    quorumfs.FileSystem().unlink(FRESH_PATH)


def measure_interference(name: str, operation: Callable[[], object]) -> None:
    """Runs `operation` one second into a closed loop of appends by another client."""
    latencies = []
    with quorumfs.FileSystem().open(PROBE_PATH, "ab") as file, ThreadPoolExecutor(1) as executor:
        file.append(bytes(100))
        deadline = time.monotonic() + PROBE_SECONDS
        executor.submit(time.sleep, 1)
        duration = executor.submit(measure_seconds, operation)
        while time.monotonic() < deadline:
            latencies.append(measure_seconds(lambda: file.append(bytes(100))))
    print(f"{name}: {duration.result() * 1e3:.1f} ms; other writes {format_latencies(latencies)}")


def read_file(path: str, consume_block: Callable[[bytes], object] = len) -> float:
    """Returns the MB/s of a new client, whose caches are empty."""
    with quorumfs.FileSystem().open(path, "rb") as file:
        start_time = time.monotonic()
        while block := file.read(LARGE_BLOCK_BYTES):
            consume_block(block)
        return file.tell() / 1e6 / (time.monotonic() - start_time)


def measure_reads(path: str, length: int) -> None:
    hash_before, hash_after = hashlib.sha256(), hashlib.sha256()
    print(f"before gc run: {count_extents(path)} extents, "
          f"{read_file(path, hash_before.update):.0f} MB/s with hashing")
    write_large_blocks(REFERENCE_PATH, length)
    seconds = measure_seconds(lambda: run_quorumfs("gc", "run"))
    print(f"gc run: {seconds:.0f} s, {count_extents(path)} extents")
    read_file(path, hash_after.update)
    if hash_before.digest() != hash_after.digest():
        raise SystemExit(f"compaction changed the contents of {path}")
    rounds = [(read_file(path), read_file(REFERENCE_PATH)) for _ in range(READ_COUNT)]
    for name, speeds in zip(["compacted", "large blocks"], zip(*rounds)):
        print(f"read, {name}: {statistics.median(speeds):.0f} MB/s "
              f"({min(speeds):.0f}-{max(speeds):.0f})")


def run_workload(directory: Path, workload: Workload) -> None:
    file_system = quorumfs.FileSystem()
    file_system.mkdir("/files")
    # Files that are created under load could spill to other partitions.
    write_large_blocks(PROBE_PATH, 0)
    for path in FILE_PATHS:
        write_large_blocks(path, workload.initial_bytes)
    measure_writes(directory, workload)
    truncated_path, deleted_path, compacted_path = FILE_PATHS
    measure_interference("no operation", lambda: None)
    with file_system.open(truncated_path, "r+b") as file:
        measure_interference(f"truncate of {count_extents(truncated_path)} extents",
                             lambda: file.truncate(0))
    measure_interference(f"delete of {count_extents(deleted_path)} extents",
                         lambda: file_system.unlink(deleted_path))
    compare_write_costs(directory, workload, compacted_path)
    measure_reads(compacted_path, file_system.stat(compacted_path).size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("directory", metavar="DIRECTORY", type=Path)
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE",
                        help="passed to `cluster up`")
    arguments = parser.parse_args()
    run_quorumfs("cluster", "up", str(arguments.directory), "--mounts=0",
                 *(f"--set={setting}" for setting in arguments.set))
    os.environ["QUORUMFS_CONFIG"] = str(arguments.directory / "cluster.toml")
    try:
        run_workload(arguments.directory, WORKLOADS[arguments.workload])
    finally:
        run_quorumfs("cluster", "down", str(arguments.directory))


if __name__ == "__main__":
    main()
