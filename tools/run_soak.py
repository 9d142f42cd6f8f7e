#!/usr/bin/python3
"""Runs a night with faults, snapshots and cleanups on a local cluster that it starts in DIRECTORY.

Library clients and a mount run `quorumfs bench soak`, which verifies every file before deleting it.
Other options go to the library's benchmark. DIRECTORY/results gets the benchmarks' reports, and
`events.jsonl` with each fault and sample. tools/report_soak.py summarizes them.
"""

import argparse
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLUSTER_SIZE = 18
# A restart hides a leak, so the other nodes are never killed, and only they are sampled.
KILLABLE_NODES = range(0, CLUSTER_SIZE, 2)
SAMPLED_NODES = range(1, CLUSTER_SIZE, 2)
VOLUME = "/night"
RETAINED_SNAPSHOT_COUNT = 2
SAMPLE_SECONDS = 10


class Soak:
    def __init__(self, binary: str, directory: Path, period_seconds: float) -> None:
        self.binary = binary
        self.directory = directory
        self.period_seconds = period_seconds
        self.result_directory = directory / "results"
        self.mounted_volume = Path(f"{directory}/mnt0{VOLUME}")
        self.random = random.Random(1)
        self.has_failed = False

    def run_quorumfs(self, *command: object) -> str:
        environment = {**os.environ, "QUORUMFS_CONFIG": str(self.directory / "cluster.toml")}
        return subprocess.check_output([self.binary, *map(str, command)], env=environment,
                                       text=True)

    def record_event(self, kind: str, **values: object) -> None:
        with (self.result_directory / "events.jsonl").open("a") as events:
            events.write(json.dumps({"time": time.time(), "kind": kind, **values}) + "\n")

    def run_step(self, step: Callable[..., object], *arguments: object) -> None:
        """Record a failure and continue, so that it does not cost the other results."""
        try:
            step(*arguments)
        except (subprocess.CalledProcessError, OSError, ValueError) as error:
            self.has_failed = True
            print(f"{step.__name__} failed: {error}", file=sys.stderr, flush=True)
            self.record_event("failure", step=step.__name__, error=str(error))

    def repeat_step(self, step: Callable[[int], None], seconds: float,
                    stop: threading.Event) -> None:
        start_time = time.monotonic()
        for index in itertools.count():
            if stop.wait(start_time + (index + 1) * seconds - time.monotonic()):
                return
            self.run_step(step, index)

    def get_pid(self, process_name: str) -> int:
        return int((self.directory / "run" / f"{process_name}.pid").read_text())

    def measure_processes(self, process_names: list[str]) -> dict[str, int]:
        paths = [Path(f"/proc/{self.get_pid(name)}") for name in process_names]
        page_count = sum(int((path / "statm").read_text().split()[1]) for path in paths)
        return {"resident_bytes": page_count * os.sysconf("SC_PAGE_SIZE"),
                "descriptor_count": sum(len(os.listdir(path / "fd")) for path in paths)}

    def record_sample(self, index: int) -> None:
        # The exit status of `status` tells only whether the cluster is healthy.
        status = json.loads(subprocess.run(
            [self.binary, "status", f"--config={self.directory / 'cluster.toml'}", "--json"],
            stdout=subprocess.PIPE).stdout)
        self.record_event(
            "sample", index=index, mount=self.measure_processes(["client.0"]),
            nodes=self.measure_processes([f"node.{node}" for node in SAMPLED_NODES]),
            **{key: status[key] for key in ("capacity", "backfill", "problems")})

    def signal_nodes(self, nodes: list[int], signal_number: signal.Signals) -> None:
        self.record_event("fault", fault=signal_number.name, nodes=nodes)
        for node in nodes:
            os.kill(self.get_pid(f"node.{node}"), signal_number)

    def kill_nodes(self, node_count: int) -> None:
        self.signal_nodes(self.random.sample(KILLABLE_NODES, node_count), signal.SIGKILL)
        time.sleep(self.period_seconds / 3)
        self.run_quorumfs("cluster", "up", self.directory)

    def pause_nodes(self, node_count: int) -> None:
        nodes = self.random.sample(range(CLUSTER_SIZE), node_count)
        self.signal_nodes(nodes, signal.SIGSTOP)
        time.sleep(self.period_seconds / 9)
        for node in nodes:
            os.kill(self.get_pid(f"node.{node}"), signal.SIGCONT)

    def delay_node(self, option: str) -> None:
        node = self.random.randrange(CLUSTER_SIZE)
        self.record_event("fault", fault=option, nodes=[node])
        self.run_quorumfs("fault", f"node.{node}", option)
        time.sleep(self.period_seconds * 2 / 3)
        self.run_quorumfs("fault", f"node.{node}", "--clear")

    def inject_fault(self, index: int) -> None:
        faults: list[Callable[[], None]] = [
            lambda: self.kill_nodes(1), lambda: self.delay_node("--disk-delay-ms=2000"),
            lambda: self.pause_nodes(2), lambda: self.delay_node("--network-delay-ms=200"),
            lambda: self.kill_nodes(2)]
        faults[index % len(faults)]()

    def rotate_snapshots(self, index: int) -> None:
        (self.mounted_volume / "snapshot_index").write_text(str(index))
        start_time = time.monotonic()
        self.run_quorumfs("snapshot", "create", VOLUME, f"s{index}")
        self.record_event("snapshot", seconds=time.monotonic() - start_time)
        old_index = index - RETAINED_SNAPSHOT_COUNT
        if old_index >= 0:
            contents = (self.mounted_volume / f".snapshots/s{old_index}/snapshot_index").read_text()
            if contents != str(old_index):
                raise ValueError(f"snapshot s{old_index} has the snapshot_index {contents!r}")
            self.run_quorumfs("snapshot", "delete", VOLUME, f"s{old_index}")

    def run_benchmark(self, name: str, *arguments: object) -> None:
        self.run_quorumfs("bench", *arguments, "--quiet", f"--root={VOLUME}/{name}",
                          f"--report={self.result_directory / name}.json")

    def run_cleanup(self, index: int) -> None:
        self.record_event("cleanup")
        self.run_benchmark(f"cleanup{index}", "cleanup", "--files=5000", "--writers=200",
                           "--writer-clients=10", "--rate=50", "--clients=2", "--threads=1",
                           "--no-metrics")

    def run_night(self, duration_seconds: int, idle_seconds: int, options: list[str]) -> None:
        self.result_directory.mkdir()
        self.run_quorumfs("volume", "create", VOLUME)
        self.run_quorumfs("volume", "set", VOLUME, "--bytes=1T")
        common = ["soak", f"--duration={duration_seconds}"]
        load_end, run_end = threading.Event(), threading.Event()
        with ThreadPoolExecutor(6) as executor:
            # Different periods let snapshots and cleanups coincide with every kind of fault.
            tasks = [executor.submit(self.repeat_step, step, seconds, stop)
                     for step, seconds, stop in [
                         (self.record_sample, SAMPLE_SECONDS, run_end),
                         (self.inject_fault, self.period_seconds, load_end),
                         (self.rotate_snapshots, self.period_seconds * 1.3, load_end),
                         (self.run_cleanup, self.period_seconds * 2.95, load_end)]]
            try:
                mount_load = executor.submit(
                    self.run_step, self.run_benchmark, "mount", *common, "--rate=100",
                    "--clients=4", "--threads=1", "--crash-interval=0", "--no-metrics",
                    f"--mount={self.directory / 'mnt0'}")
                self.run_step(self.run_benchmark, "library", *common, *options)
                mount_load.result()
                load_end.set()
                time.sleep(idle_seconds)
            finally:
                load_end.set()
                run_end.set()
            for task in tasks:
                task.result()
        self.run_step(self.run_quorumfs, "fsck")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", metavar="DIRECTORY", type=Path)
    parser.add_argument("--binary", default="build/release/quorumfs")
    parser.add_argument("--duration", type=int, default=7200, help="seconds of the load")
    parser.add_argument("--period", type=float, default=180, help="seconds between faults")
    parser.add_argument("--idle-minutes", type=int, default=10, help="sampled after the load")
    arguments, options = parser.parse_known_args()
    soak = Soak(arguments.binary, arguments.directory, arguments.period)
    soak.run_quorumfs("cluster", "up", soak.directory, f"--nodes={CLUSTER_SIZE}", "--mounts=1",
                      "--mount-options=hard")
    try:
        soak.run_night(arguments.duration, 60 * arguments.idle_minutes, options)
    finally:
        soak.run_quorumfs("cluster", "down", soak.directory)
    sys.exit(soak.has_failed)


if __name__ == "__main__":
    main()
