"""Starts and stops the processes of a run on one machine: nodes, mounts, recorders and load.

Unlike `cluster up`, it gives each process its own group id and wall clock, for fault injection.
"""

import contextlib
import itertools
import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from .network import get_client_group, get_node_group

RACK = "rack.0"
RACK_NODES = [0, 1]
FIRST_PORT = 21000
FIRST_METRICS_PORT = 22000
ROOT = "history"
_SETTINGS = {
    "allow_fault_injection": "true",
    "storage.journal_bytes": 4 << 20,
    "storage.capacity_bytes": 4 << 30,
    "storage.checkpoint_interval_ms": 3000,
    "replication.journal_bytes": 4 << 20,
    # A paused or cut-off client then loses its lock.
    "metadata.lock_timeout_ms": 2000,
    "controller.epoch_interval_ms": 6000,
    "maintenance.check_interval_ms": 1000,
    "maintenance.commit_grace_period_ms": 1500,
    "maintenance.reclamation_interval_ms": 1000,
    "maintenance.compaction_delay_ms": 1000,
    "maintenance.relocation_delay_ms": 8000,
}
OLD_FEATURE_VERSION = 3
OLD_VERSION_SETTINGS = [
    f"{key}={OLD_FEATURE_VERSION}" for key in ("max_feature_version", "client.max_feature_version")
]
_FAST_DIRECTORY_SETTINGS = ["storage.fast_retention_ms=2000",
                            f"storage.fast_capacity_bytes={16 << 20}"]
_CRASH_MARKERS = ("invariant violated", "terminate called", "Sanitizer", "Traceback")


class ClusterError(Exception):
    """A process crashed, a command failed, or the cluster did not recover."""


def find_faketime_library() -> Path | None:
    return next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def wait_until(predicate: Callable[[], object], description: str, timeout: float = 180) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise ClusterError(f"timed out after {timeout} s waiting for {description}")
        time.sleep(0.2)


def _set_max_feature_version(config_path: Path, version: int) -> None:
    config_path.write_text(re.sub(
        r"max_feature_version = \d+", f"max_feature_version = {version}", config_path.read_text()
    ))


class Cluster:
    def __init__(
        self, build_directory: Path, directory: Path, node_count: int, interfaces: list[str],
        has_network_namespace: bool, disk_count: int = 1, has_fast_directories: bool = False,
    ) -> None:
        """`interfaces` has "library", "mount" or "writeback" for each client that writes.

        One serial reader is added for each of the first two that occurs.
        """
        self.directory = directory
        self.node_count = node_count
        self.disk_count = disk_count
        self.has_fast_directories = has_fast_directories
        self.interfaces = interfaces + sorted(set(interfaces) - {"writeback"})
        self.serial_readers = list(range(len(interfaces), len(self.interfaces)))
        self._writer_count = len(interfaces)
        self.has_network_namespace = has_network_namespace
        self.history_directory = directory / "history"
        self._binary = build_directory / "quorumfs"
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._history_ids = itertools.count()
        # The process id makes the address unique on this machine.
        self._host = socket.inet_ntoa((127 << 24 | 1 << 23 | os.getpid()).to_bytes(4))
        self._environment = os.environ | {
            "QUORUMFS_BINARY": str(self._binary),
            "QUORUMFS_CONFIG": str(directory / "site/admin.toml"),
            "PATH": f"{build_directory}:{os.environ['PATH']}",
            "PYTHONPATH": f"{Path(__file__).parents[1]}:{build_directory / 'python'}",
        }

    def start_cluster(self, settings: list[str]) -> None:
        for name in ("history", "log", "clock"):
            (self.directory / name).mkdir(parents=True)
        (self.directory / "hosts").write_text("".join(
            f"{self._host}:{FIRST_PORT + node} name=node.{node} "
            f"{f'rack={RACK} ' if node in RACK_NODES else ''}"
            f"{self._format_directory_fields(node)}\n"
            for node in range(self.node_count)
        ))
        settings = [f"{key}={value}" for key, value in _SETTINGS.items()] + settings
        if self.has_fast_directories:
            settings = _FAST_DIRECTORY_SETTINGS + settings
        self.run_command(
            "cluster", "init", self.directory / "hosts", self.directory / "site",
            *(f"--set={setting}" for setting in settings),
        )
        for node in range(self.node_count):
            path = self._get_config_path(node)
            path.write_text(
                f'metrics_address = "{self._get_metrics_address(node)}"\n{path.read_text()}'
            )
        self.start_nodes(range(self.node_count))
        self.run_command("cluster", "bootstrap", "--partitions", 4)
        self.wait_until_healthy()

    def stop_cluster(self) -> None:
        self._kill_processes(list(self._processes))
        for client in range(len(self.interfaces)):
            self._detach_mount(client)

    def run_command(self, *arguments: object, check: bool = True) -> str:
        result = subprocess.run(
            [self._binary, *map(str, arguments)], env=self._environment, text=True,
            capture_output=True, timeout=660,
        )
        if check and result.returncode != 0:
            raise ClusterError(f"quorumfs {arguments} failed: {result.stdout}{result.stderr}")
        return result.stdout

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json", check=False) or "{}")

    def get_leaders(self) -> list[int]:
        status = self.get_status()
        names = {group["leader"] for group in [status["controller"], *status["partitions"]]}
        return sorted(int(name.removeprefix("node.")) for name in names if name)

    def list_busiest_relays(self) -> list[int]:
        """Returns all nodes, ordered by their rounds as a heartbeat relay in half a second."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def count_rounds(node: int) -> float:
            url = f"http://{self._get_metrics_address(node)}/metrics"
            with opener.open(url, timeout=30) as page:
                return float(re.findall(rb"(?m)^quorumfs_relay_rounds_total (.+)", page.read())[0])

        counts = [count_rounds(node) for node in range(self.node_count)]
        time.sleep(0.5)
        return sorted(range(self.node_count), key=lambda node: counts[node] - count_rounds(node))

    def wait_until_healthy(self) -> None:
        """Waits until all nodes are up, and every group has a leader and 9 healthy voters."""

        def is_healthy() -> bool:
            self.check_processes()
            if not (status := self.get_status()):
                return False
            nodes = [node for node in status["nodes"] if node["is_responding"]]
            return sum(node["state"] == "up" for node in nodes) == self.node_count and all(
                group["leader"] and group["healthy_voter_count"] == 9
                for group in [status["controller"], *status["partitions"]]
            )

        wait_until(is_healthy, "all nodes and voters")

    def check_processes(self) -> None:
        for name, process in self._processes.items():
            if name not in ("load", "benchmark") and process.poll() is not None:
                raise ClusterError(f"{name} exited with status {process.returncode}")

    def check_logs(self) -> None:
        for path in sorted((self.directory / "log").iterdir()):
            if any(marker in path.read_text(errors="replace") for marker in _CRASH_MARKERS):
                raise ClusterError(f"{path} reports a crash")

    def get_node_directory(self, node: int) -> Path:
        return self.directory / f"node.{node}"

    def get_disk_directories(self, node: int) -> list[Path]:
        """All are in the node's directory, so that its faults affect them. A fast one is last."""
        root = self.get_node_directory(node)
        others = [root / f"disk.{index}" for index in range(1, self.disk_count)]
        if self.has_fast_directories:
            return [root / "disk.0", *others, self.get_fast_directory(node)]
        return [root, *others]

    def get_fast_directory(self, node: int) -> Path:
        return self.get_node_directory(node) / "fast"

    def _format_directory_fields(self, node: int) -> str:
        paths = [str(path) for path in self.get_disk_directories(node)]
        fast_field = f" fast_directory={paths.pop()}" if self.has_fast_directories else ""
        return f"directories={','.join(paths)}{fast_field}"

    def start_nodes(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            if not self.get_node_directory(node).exists():
                for directory in self.get_disk_directories(node):
                    directory.mkdir(parents=True)
            command = [self._binary, "node", "--config", self._get_config_path(node)]
            self._start_process(f"node.{node}", command, get_node_group(node))

    def set_node_version(self, node: int, version: int) -> None:
        """Applies at the node's next start. Requires OLD_VERSION_SETTINGS."""
        _set_max_feature_version(self._get_config_path(node), version)

    def set_client_version(self, version: int) -> None:
        """Applies to the clients and commands that start later. Requires OLD_VERSION_SETTINGS."""
        _set_max_feature_version(Path(self._environment["QUORUMFS_CONFIG"]), version)

    def kill_nodes(self, nodes: Iterable[int]) -> None:
        self._kill_processes([f"node.{node}" for node in nodes])

    def stop_node(self, node: int) -> None:
        self._processes[f"node.{node}"].terminate()
        self._wait_for_success(f"node.{node}")

    def signal_nodes(self, nodes: Iterable[int], signal_number: int) -> None:
        for node in nodes:
            self._processes[f"node.{node}"].send_signal(signal_number)

    def start_client(self, client: int) -> None:
        arguments: list[Any] = ["--client", client]
        if self.interfaces[client] != "library":
            mount_point = self.directory / f"mnt{client}"
            mount_point.mkdir(exist_ok=True)
            command = self._make_mount_command(client)
            if self.interfaces[client] == "writeback":
                command += ["-o", "writeback"]
                arguments.append("--writeback")
            self._start_process(f"mount.{client}", command, get_client_group(client))
            wait_until(mount_point.is_mount, f"mount {client}", timeout=30)
            arguments += ["--mount", mount_point, "--mount-pid-file", f"{mount_point}.pid"]
        self._start_recorder(f"recorder.{client}", "record", arguments, get_client_group(client))

    def replace_mount_process(self, client: int) -> None:
        name = f"mount.{client}"
        self._processes["predecessor"] = self._processes[name]
        command = [*self._make_mount_command(client), "--takeover"]
        successor = self._start_process(name, command, get_client_group(client))
        while self._processes["predecessor"].poll() is None:
            if successor.poll() is not None:
                raise ClusterError(f"the takeover of {name} has failed")
            time.sleep(0.02)
        self._wait_for_success("predecessor")

    def kill_client(self, client: int) -> None:
        self._kill_processes([f"mount.{client}", f"recorder.{client}"])
        self._detach_mount(client)

    def signal_client(self, client: int, signal_number: int) -> None:
        """Signals the process that talks to the nodes. The users of a mount keep running."""
        role = "recorder" if self.interfaces[client] == "library" else "mount"
        self._processes[f"{role}.{client}"].send_signal(signal_number)

    def stop_recorders(self) -> None:
        self.check_processes()
        names = [f"recorder.{client}" for client in range(len(self.interfaces))]
        for name in names:
            self._processes[name].terminate()
        for name in names:
            self._wait_for_success(name)

    def run_audit(self, age: float) -> None:
        """Reads the files of the last `age` seconds with a new client, whose cache is empty."""
        arguments = ["--client", len(self.interfaces), "--age", age]
        self._start_recorder("audit", "audit", arguments, None)
        self._wait_for_success("audit")

    def ensure_load(self, writes_per_second: float) -> None:
        """Starts `bench night` unless it is running. Its results are not part of the history."""
        process = self._processes.get("load")
        if writes_per_second > 0 and (process is None or process.poll() is not None):
            self._start_process("load", [
                self._binary, "bench", "night", "--rate", writes_per_second, "--duration", 86400,
                "--retention", 4, "--threads", 4, "--no-metrics",
            ], None)

    def stop_load(self) -> None:
        self._kill_processes(["load"])

    def start_benchmark(self, index: int, arguments: list[object], cores: set[int]) -> None:
        # libfaketime would serialize the threads' calls of clock_gettime().
        taskset = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        command = [*taskset, self._binary, "bench", *arguments]
        self._start_process(f"benchmark.{index}", command, None)

    def wait_for_benchmark(self, index: int) -> None:
        self._wait_for_success(f"benchmark.{index}")

    def set_affinity(self, roles: tuple[str, ...], cores: set[int]) -> None:
        """Confines the running processes whose names start with one of `roles` to `cores`."""
        for name, process in self._processes.items():
            if name.startswith(roles):
                for thread_id in os.listdir(f"/proc/{process.pid}/task"):
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread_id), cores)

    def get_clock_path(self, process_name: str) -> Path:
        """The file holds the offset of the process's wall clock, in libfaketime's format."""
        return self.directory / "clock" / process_name

    def _get_config_path(self, node: int) -> Path:
        return self.directory / f"site/nodes/node.{node}/node.toml"

    def _get_metrics_address(self, node: int) -> str:
        return f"{self._host}:{FIRST_METRICS_PORT + node}"

    def _make_mount_command(self, client: int) -> list[Any]:
        path = self.directory / f"mnt{client}"
        return [self._binary, "mount", "--foreground", "--pid-file", f"{path}.pid", path]

    def _start_recorder(
        self, name: str, subcommand: str, arguments: list[Any], group: int | None
    ) -> None:
        output_path = self.history_directory / f"{name}.{next(self._history_ids)}.jsonl"
        self._start_process(name, [
            sys.executable, "-m", "history_checker", subcommand, "--root", ROOT,
            "--client-count", self._writer_count, "--output", output_path, *arguments,
        ], group)

    def _start_process(
        self, name: str, command: list[Any], group: int | None
    ) -> subprocess.Popen[bytes]:
        environment = dict(self._environment)
        if command[0] == self._binary and (library := find_faketime_library()):
            if not self.get_clock_path(name).exists():
                self.get_clock_path(name).write_text("+0")
            environment |= {
                "LD_PRELOAD": str(library),
                "FAKETIME_TIMESTAMP_FILE": str(self.get_clock_path(name)),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "NO_FAKE_STAT": "1",
            }
        with open(self.directory / "log" / f"{name}.log", "ab") as log_file:
            self._processes[name] = subprocess.Popen(
                list(map(str, command)), env=environment, stdout=log_file, stderr=log_file,
                group=group if self.has_network_namespace else None,
            )
        return self._processes[name]

    def _wait_for_success(self, name: str) -> None:
        exit_status = self._processes[name].wait(timeout=900)
        del self._processes[name]
        if exit_status != 0:
            raise ClusterError(f"{name} exited with status {exit_status}")

    def _kill_processes(self, names: list[str]) -> None:
        processes = [self._processes.pop(name) for name in names if name in self._processes]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait()

    def _detach_mount(self, client: int) -> None:
        if self.interfaces[client] != "library":
            # It fails harmlessly if the mount never started.
            subprocess.run(["fusermount3", "-uzq", self.directory / f"mnt{client}"])
