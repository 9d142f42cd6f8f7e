#!/usr/bin/python3
"""Measures a local cluster whose metadata exceeds its caches; prints a table.

Case `find` compares writes on an empty cluster with writes beside `find` on a populated one, whose
block caches hold a twentieth of the table files and whose every other read takes --read-delay-us.
Case `copy` empties a follower's store under load, and pauses that node for 12 s during the copy.
A SYSTEM is NAME=BINARY[,ARGUMENT...] as in compare_peers.py. Cells are `median (minimum-maximum)`.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from compare_peers import Metrics, SampleTable, print_samples, run_command, start_cluster

CLUSTER_SIZE = 14
TABLE_BYTES_PER_CACHE_BYTE = 20
MEMORY_BYTES_PER_CACHE_BYTE = 4
# Exceeds the timeout of a request for a snapshot page.
PAUSE_SECONDS = 12
# Keeps the count of files in the output buffer of `find` small.
OUTPUT_BYTES_PER_FILE = 16


class Cluster:
    def __init__(self, system: str, directory: Path, arguments: argparse.Namespace) -> None:
        self.system, self.directory, self.arguments = system, directory, arguments
        self.binary = system.partition("=")[2].split(",")[0]

    @contextlib.contextmanager
    def run_nodes(self, is_populated: bool, read_delay_us: int) -> Iterator[None]:
        up_arguments = [f"--nodes={CLUSTER_SIZE}", f"--partitions={self.arguments.partitions}"]
        with contextlib.ExitStack() as stack:
            stack.callback(shutil.rmtree, self.directory)
            with start_cluster(self.system, Path(), self.directory, *up_arguments, "--mounts=0"):
                pass
            if is_populated:
                self.populate_stores()
            if read_delay_us:
                up_arguments += self.get_cache_arguments() if is_populated else []
                delay_path = self.directory / "read_delay"
                delay_path.write_text(str(read_delay_us))
                os.environ.update(
                    LD_PRELOAD=str(self.arguments.build_directory / "libslow_table_reads.so"),
                    TABLE_READ_DELAY_FILE=str(delay_path))
                stack.callback(os.environ.pop, "LD_PRELOAD")
            with start_cluster(self.system, Path(), self.directory, *up_arguments, "--mounts=1"):
                yield

    def populate_stores(self) -> None:
        run_command(self.arguments.build_directory / "populate_namespace",
                    f"--files={self.arguments.files}", f"--partitions={self.arguments.partitions}",
                    self.directory.parent / "tables",
                    *self.directory.glob("node.*/replication/store"))

    def get_table_bytes(self, node_name: str) -> int:
        byte_count = 0
        for path in self.directory.glob(f"{node_name}/replication/store/*.sst"):
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_size
        return byte_count

    def list_populated_nodes(self) -> list[str]:
        return [path.name for path in self.directory.glob("node.*")
                if self.get_table_bytes(path.name) > 1 << 20]

    def get_cache_arguments(self) -> list[str]:
        """A binary without the key memory_bytes has a cache of 256 MiB."""
        if "\nmemory_bytes" not in (self.directory / "config/node.0.toml").read_text():
            return []
        table_bytes = min(map(self.get_table_bytes, self.list_populated_nodes()))
        cache_bytes = table_bytes // TABLE_BYTES_PER_CACHE_BYTE
        return [f"--set=memory_bytes={cache_bytes * MEMORY_BYTES_PER_CACHE_BYTE}"]

    def sum_metric(self, name: str) -> float:
        total = 0.0
        for path in self.directory.glob("config/node.*.toml"):
            address = tomllib.loads(path.read_text())["metrics_address"]
            with urllib.request.urlopen(f"http://{address}/metrics") as response:
                total += sum(float(line.split()[-1]) for line in response
                             if line.startswith(f"quorumfs_{name}".encode()))
        return total

    def get_first_partition(self) -> dict[str, object]:
        status = subprocess.run([self.binary, "status", f"--config={self.directory}/cluster.toml",
                                 "--json"], stdout=subprocess.PIPE).stdout
        return dict(json.loads(status)["partitions"][0])

    def start_writes(self) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [self.binary, "bench", *self.arguments.load.split(), "--warmup=1", "--quiet", "--json",
             f"--duration={self.arguments.seconds}", f"--config={self.directory}/cluster.toml",
             "--no-metrics", "--keep"], stdout=subprocess.PIPE)


def collect_write_metrics(writer: subprocess.Popen[bytes]) -> Metrics:
    (summary,) = json.loads(writer.communicate()[0])["summary"].values()
    writes = summary["operations"]["write"]
    return {"writes/s": writes["latency"]["count"] / summary["duration_seconds"],
            **{f"{name} ms": writes["latency"][f"{name}_us"] / 1000
               for name in ("p50", "p99", "max")},
            "failed writes": sum(count for name, count in writes["errors"].items()
                                 if name != "file_gone")}


def measure_writes_beside_finds(cluster: Cluster, find_count: int) -> Metrics:
    # Leaders are balanced within this time.
    time.sleep(3)
    election_count = cluster.sum_metric("raft_leaderships_total")
    directory_count = cluster.arguments.files // 1000
    with tempfile.TemporaryFile("ab") as output, contextlib.ExitStack() as stack:
        start_time = time.monotonic()
        for index in range(find_count):
            names = [f"shot{i:08}" for i in range(index, directory_count, max(find_count, 16))]
            finder = stack.enter_context(subprocess.Popen(
                ["find", *names, "-printf", "." * OUTPUT_BYTES_PER_FILE], stdout=output,
                cwd=cluster.directory / "mnt0"))
            stack.callback(finder.kill)
        metrics = collect_write_metrics(cluster.start_writes())
        file_count = output.seek(0, os.SEEK_END) / OUTPUT_BYTES_PER_FILE
        metrics["found files/s"] = file_count / (time.monotonic() - start_time)
    return metrics | {"elections": cluster.sum_metric("raft_leaderships_total") - election_count}


def measure_find(cluster: Cluster) -> dict[str, Metrics]:
    with cluster.run_nodes(False, cluster.arguments.read_delay_us):
        cases = {"empty": measure_writes_beside_finds(cluster, 0)}
    with cluster.run_nodes(True, cluster.arguments.read_delay_us):
        for count in cluster.arguments.finds:
            cases[f"{count} finds"] = measure_writes_beside_finds(cluster, count)
    return cases


def measure_copy(cluster: Cluster) -> dict[str, Metrics]:
    with cluster.run_nodes(True, read_delay_us=0):
        name = next(name for name in cluster.list_populated_nodes()
                    if name != cluster.get_first_partition()["leader"])
        metrics = {"table GB": cluster.get_table_bytes(name) / 1e9}
        pid_path = cluster.directory / f"run/{name}.pid"
        os.kill(int(pid_path.read_text()), signal.SIGKILL)
        time.sleep(1)
        shutil.rmtree(cluster.directory / name / "replication")
        writer = cluster.start_writes()
        node = subprocess.Popen([cluster.binary, "node",
                                 f"--config={cluster.directory}/config/{name}.toml"])
        try:
            start_time = time.monotonic()
            time.sleep(PAUSE_SECONDS)
            node.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            node.send_signal(signal.SIGCONT)
            while time.monotonic() - start_time < cluster.arguments.seconds:
                if cluster.get_first_partition()["healthy_voter_count"] != 9:
                    metrics["last unhealthy at s"] = time.monotonic() - start_time
                time.sleep(1)
            metrics |= collect_write_metrics(writer)
            metrics["installed copies"] = cluster.sum_metric("raft_installed_snapshots_total")
            metrics["copied GB"] = cluster.sum_metric("raft_snapshot_received_bytes_total") / 1e9
        finally:
            node.kill()
            node.wait()
    return {"copy": metrics}


def main() -> None:
    cases = {"find": measure_find, "copy": measure_copy}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("systems", nargs="+", metavar="SYSTEM")
    parser.add_argument("--build-directory", type=lambda text: Path(text).resolve(),
                        default="build/release")
    parser.add_argument("--files", type=int, default=100_000_000)
    parser.add_argument("--partitions", type=int, default=1)
    parser.add_argument("--read-delay-us", type=int, default=200)
    parser.add_argument("--finds", type=int, nargs="+", default=[1, 16])
    parser.add_argument("--load", default="night --rate 2000 --threads 2",
                        help="arguments of `quorumfs bench`")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=8)
    arguments = parser.parse_args()

    values: SampleTable = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory(prefix="namespace-") as parent_directory:
        for system in arguments.systems * arguments.rounds:
            cluster = Cluster(system, Path(parent_directory) / "cluster", arguments)
            for case, metrics in cases[arguments.case](cluster).items():
                print(system, case, metrics, file=sys.stderr)
                for metric, value in metrics.items():
                    values[f"{case}: {metric}"][system.partition("=")[0]].append(value)
    print_samples("case", [system.partition("=")[0] for system in arguments.systems], values)


if __name__ == "__main__":
    main()
