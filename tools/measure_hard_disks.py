#!/usr/bin/env python3
"""Measure the night's writes, moves and cold reads on emulated hard disks. Needs root and XFS.

The nodes listen on fixed loopback ports, so run it in a network namespace of its own.
"""

import argparse
import contextlib
import importlib
import json
import random
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from hard_disks.disk_cluster import DiskCluster

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build/release"
STUDIO_WRITES_PER_CLIENT = 50
WARMUP_SECONDS = 6


@contextlib.contextmanager
def count_disk_requests(cluster: DiskCluster) -> Iterator[Counter[str]]:
    """Fill the counter at the end of the block, also with its `elapsed_nanoseconds`."""
    counters: Counter[str] = Counter()
    start_counters, start_time = cluster.disks.read_counters(), time.monotonic_ns()
    yield counters
    counters.update(cluster.disks.read_counters() - start_counters)
    counters["elapsed_nanoseconds"] = time.monotonic_ns() - start_time


def format_disk_cost(cluster: DiskCluster, counters: Counter[str], count: float, unit: str) -> str:
    available_nanoseconds = counters["elapsed_nanoseconds"] * len(cluster.disks.mount_points)
    return (f"{(counters['read_seeks'] + counters['write_seeks']) / count:.3f} seeks and "
            f"{counters['busy_nanoseconds'] / 1e6 / count:.2f} ms of disk time per {unit}; "
            f"disks {counters['busy_nanoseconds'] / available_nanoseconds:.0%} busy")


def run_night(cluster: DiskCluster, root: str, rate: int, client_count: int, seconds: int,
              warmup_seconds: int) -> dict[str, Any]:
    """Return the report of the writes."""
    report_path = cluster.root / "report.json"
    cluster.run_command(
        "bench", "night", "--root", root, "--rate", rate, "--clients", client_count, "--threads", 1,
        "--duration", seconds, "--warmup", warmup_seconds, "--no-metrics", "--verify-later",
        "--manifest", cluster.root / "manifest", "--report", report_path, "-q")
    phase = list(json.loads(report_path.read_text())["summary"].values())[-1]
    return dict(phase["operations"]["write"])


def measure_night(cluster: DiskCluster, label: str, rate: int, seconds: int) -> None:
    with count_disk_requests(cluster) as counters:
        writes = run_night(cluster, f"/{label}", rate, rate // STUDIO_WRITES_PER_CLIENT, seconds,
                           WARMUP_SECONDS)
    latency = writes["latency"]
    cost = format_disk_cost(cluster, counters, rate * (seconds + WARMUP_SECONDS), "write")
    print(f"{label}: write p50 {latency['p50_us'] / 1000:.1f} ms, p99 "
          f"{latency['p99_us'] / 1000:.1f} ms, errors {writes.get('errors')}; {cost}", flush=True)


def get_fast_bytes(cluster: DiskCluster) -> int:
    return sum(path.stat().st_size for path in cluster.root.glob("storage.*/storage/fragments/*/*"))


def measure_moves(cluster: DiskCluster) -> None:
    """Empty the SSDs, after the restart's own requests have ended."""
    cluster.restart_storage_nodes(["storage.fast_retention_ms=12000"])
    time.sleep(3)
    megabytes = get_fast_bytes(cluster) / 1e6
    file_count = len(list(cluster.root.glob("storage.*/storage/fragments/*/*")))
    with count_disk_requests(cluster) as counters:
        while any(cluster.root.glob("storage.*/storage/fragments/*/*")):
            time.sleep(0.2)
    print(f"moves of {megabytes:.0f} MB in {file_count} files: "
          f"{format_disk_cost(cluster, counters, megabytes, 'MB')}", flush=True)
    cluster.restart_storage_nodes(["storage.fast_retention_ms=3600000"])


@contextlib.contextmanager
def read_cold_files(cluster: DiskCluster, root: str, reader_count: int) -> Iterator[None]:
    """Read random caches and frames below `root` meanwhile, in a closed loop."""
    sys.path.insert(0, str(cluster.binary.parent / "python"))
    client = importlib.import_module("quorumfs").FileSystem(
        cluster.config_path, {"client.read_cache_bytes": 0})
    paths = [f"{root}/{directory}/{name}" for directory in client.listdir(root)
             for name in client.listdir(f"{root}/{directory}") if not name.endswith(".log")]
    stop_event = threading.Event()
    latencies: list[float] = []
    errors: Counter[str] = Counter()

    def read_files() -> None:
        while not stop_event.is_set():
            start_time = time.monotonic()
            try:
                with client.open(random.choice(paths), "rb") as file:
                    file.pread(4 << 20, 0)
                latencies.append(time.monotonic() - start_time)
            except OSError as error:
                errors[type(error).__name__] += 1

    def evict_pages() -> None:
        while not stop_event.wait(0.5):
            cluster.evict_fragment_pages()

    start_time = time.monotonic()
    with ThreadPoolExecutor(reader_count + 1) as pool:
        futures = [pool.submit(job) for job in [evict_pages, *[read_files] * reader_count]]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    latencies.sort()
    print(f"  {len(latencies) / (time.monotonic() - start_time):.0f} files/s read, p50 "
          f"{latencies[len(latencies) // 2] * 1000:.0f} ms, errors {dict(errors)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BUILD_DIRECTORY / "quorumfs")
    parser.add_argument("--emulator", type=Path, default=BUILD_DIRECTORY / "hard_disk_emulator")
    parser.add_argument("--ssd", action="store_true", help="give each node a fast directory")
    parser.add_argument("--disks", type=int, default=1, help="hard disks per node")
    parser.add_argument("--rate", type=int, default=1000, help="writes per second")
    parser.add_argument("--seconds", type=int, default=20, help="of each measurement")
    parser.add_argument("--readers", type=int, default=48)
    parser.add_argument("--set", action="append", default=[], dest="settings")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        cluster = DiskCluster(stack, arguments.binary.resolve(), arguments.emulator, 14,
                              arguments.disks, arguments.ssd,
                              ["maintenance.compaction=false", *arguments.settings])
        # Few clients fill their segments in seconds as far as the studio's do in minutes.
        run_night(cluster, "/old", 2000, 2, 20, 0)
        cluster.disks.set_delay_factor(1)
        if arguments.ssd:
            measure_moves(cluster)
        measure_night(cluster, "idle", arguments.rate, arguments.seconds)
        with read_cold_files(cluster, "/old", arguments.readers):
            measure_night(cluster, "beside_reads", arguments.rate, arguments.seconds)


if __name__ == "__main__":
    main()
