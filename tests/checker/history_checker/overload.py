"""A step of new clients far above the capacity of the nodes, on one machine.

Nodes, load generator and recorders get separate cores, so that only the nodes are saturated.
"""

import contextlib
import json
import multiprocessing
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .cluster import Cluster, ClusterError
from .history import HistoryWriter

NODE_CORE_COUNT = 6
GENERATOR_CORE_COUNT = 6
MIN_RECORDER_CORE_COUNT = 4
# A client has up to three connections per node, and a process may be limited to 20,000 open files.
GENERATOR_COUNT = 2
OVERLOAD_SECONDS = 10
# After its last arrival, the generator finishes its files. That counts as overload for at most the
# timeout of one creation, so that a slow cluster cannot extend its own allowance.
_MAX_DRAIN_SECONDS = 10
# From the end of the overload until every write must succeed again.
_RECOVERY_SECONDS = 3
# For the generator's clients to connect. The recorders meanwhile show that the confined nodes can
# serve them.
_SETUP_SECONDS = 4
_ROOT = "/overload"


@dataclass(frozen=True)
class OfferedLoad:
    client_count: int
    writes_per_second: int


MANY_CLIENTS = OfferedLoad(client_count=512, writes_per_second=12_000)
BUSY_CLIENTS = OfferedLoad(client_count=32, writes_per_second=60_000)


def has_enough_cores() -> bool:
    required_count = NODE_CORE_COUNT + GENERATOR_CORE_COUNT + MIN_RECORDER_CORE_COUNT
    return len(os.sched_getaffinity(0)) >= required_count


class Overload:
    def __init__(self, cluster: Cluster, writer: HistoryWriter) -> None:
        self._cluster = cluster
        self._writer = writer
        self._all_cores = os.sched_getaffinity(0)
        cores = sorted(self._all_cores)
        self._node_cores = set(cores[:NODE_CORE_COUNT])
        self._generator_cores = set(cores[-GENERATOR_CORE_COUNT:])

    @contextlib.contextmanager
    def confine_processes(self) -> Iterator[None]:
        client_roles = ("recorder", "mount", "load")
        client_cores = self._all_cores - self._node_cores - self._generator_cores
        self._cluster.set_affinity(("node",), self._node_cores)
        self._cluster.set_affinity(client_roles, client_cores)
        yield
        self._cluster.set_affinity(("node", *client_roles), self._all_cores)

    @contextlib.contextmanager
    def steal_processor_time(self, percent: int) -> Iterator[None]:
        """Takes `percent` of each millisecond on each of the nodes' cores, as a busy host does."""
        processes = [
            multiprocessing.Process(target=_occupy_core, args=(core, percent), daemon=True)
            for core in self._node_cores if percent > 0
        ]
        for process in processes:
            process.start()
        try:
            yield
            if not all(process.is_alive() for process in processes):
                raise ClusterError("--steal-percent needs permission for real-time scheduling")
        finally:
            for process in processes:
                process.kill()
                process.join()

    @contextlib.contextmanager
    def offer_load(self, load: OfferedLoad) -> Iterator[None]:
        """Enters when the overload starts, and exits when the cluster must have recovered."""
        start, start_wall_time = time.monotonic() + _SETUP_SECONDS, time.time() + _SETUP_SECONDS
        for index in range(GENERATOR_COUNT):
            self._cluster.start_benchmark(index, [
                "night", "--clients", load.client_count // GENERATOR_COUNT,
                "--rate", load.writes_per_second // GENERATOR_COUNT,
                "--duration", OVERLOAD_SECONDS, "--warmup", 0, "--start-at", start_wall_time,
                "--threads", GENERATOR_CORE_COUNT // GENERATOR_COUNT, "--no-metrics",
                "--root", _ROOT, "--report", self._get_path(index, "json"),
                "--manifest", self._get_path(index, "manifest"), "--verify-later",
            ], self._generator_cores)
        time.sleep(max(0, start - time.monotonic()))
        end = start + OVERLOAD_SECONDS + _MAX_DRAIN_SECONDS + _RECOVERY_SECONDS
        try:
            yield
            for index in range(GENERATOR_COUNT):
                self._cluster.wait_for_benchmark(index)
            end = min(end, time.monotonic() + _RECOVERY_SECONDS)
            time.sleep(max(0, end - time.monotonic()))
        finally:
            self._writer.write_record("fault", kind="overload", start=start, end=end)
        report_paths = [self._get_path(index, "json") for index in range(GENERATOR_COUNT)]
        report = json.loads(self._cluster.run_command("bench", "merge", "--json", *report_paths))
        for second, interval in enumerate(report["intervals"]):
            self._record_interval(start + second, interval["operations"])

    def verify_and_remove_files(self) -> None:
        for index in range(GENERATOR_COUNT):
            manifest_path = self._get_path(index, "manifest")
            self._cluster.run_command("bench", "verify", manifest_path, "--threads", 2)
        self._cluster.run_command("rm", "-r", _ROOT)

    def _get_path(self, generator_index: int, extension: str) -> Path:
        return self._cluster.directory / f"overload.{generator_index}.{extension}"

    def _record_interval(self, start: float, operations: dict[str, Any]) -> None:
        if calls := operations.get("write_call"):
            delays = operations.get("start_delay")
            self._writer.write_record(
                "load", start=start, end=start + 1,
                result_counts={"ok": calls["latency"]["count"], **calls["errors"]},
                max_write_seconds=_get_max_seconds(calls),
                stall_seconds=_get_max_seconds(delays) if delays else 0,
            )


def _occupy_core(core: int, percent: int) -> None:
    period_seconds, parent_pid = 0.001, os.getppid()
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while os.getppid() == parent_pid:
        start = time.monotonic()
        while time.monotonic() < start + period_seconds * percent / 100:
            pass
        time.sleep(max(0, start + period_seconds - time.monotonic()))


def _get_max_seconds(statistics: dict[str, Any]) -> float:
    return float(max(statistics[key]["max_us"] for key in ("latency", "error_latency"))) / 1e6
