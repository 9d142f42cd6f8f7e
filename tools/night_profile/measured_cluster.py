"""Runs one phase on a local cluster, and describes where its time went."""

import contextlib
import json
import math
import os
import signal
import subprocess
import time
import tomllib
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from compare_peers import run_command
from fleet.plan import Host
from fleet.probes import fetch_metrics
from fleet.results import Report, Sample
from night_profile.accounting import Accounting

Row = dict[str, Any]
WARMUP_SECONDS = 1
FRAME_BYTES = 4_000_000
NODE_COUNTERS = (
    "storage_shard_writes_total", "storage_client_write_seconds_total",
    "storage_journaled_bytes_total", "storage_direct_bytes_total", "storage_rebuilt_bytes_total",
    "storage_checkpoint_seconds_count", "storage_checkpoint_seconds_sum",
    "storage_background_delay_seconds_total", "raft_proposals_total", "raft_sent_batches_total",
    "raft_leaderships_total", "metadata_commits_total", "metadata_file_gone_total",
    "rpc_expired_requests_total")


def get_quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def sum_latency_seconds(statistics: Report) -> float:
    return float(sum(bound * count for key in ("latency", "error_latency")
                     for bound, count in statistics[key]["buckets"]) / 1e6)


def describe_operations(operations: Report) -> Row:
    return {name: {"count": (latency := statistics["latency"])["count"],
                   "mean_ms": 1e3 * sum_latency_seconds(statistics)
                   / (latency["count"] + statistics["error_latency"]["count"]),
                   **{f"{key}_ms": latency[f"{key}_us"] / 1e3 for key in ("p50", "p99", "max")},
                   "max_error_ms": statistics["error_latency"]["max_us"] / 1e3,
                   "mb": statistics["bytes"] / 1e6, "errors": statistics["errors"]}
            for name, statistics in operations.items()}


def describe_phase(accounting: Accounting, start_time: float, machines: dict[int, Row]) -> Row:
    """`machines` has a row for each process id, whose "seconds" is its time to finish."""
    seconds = [machine["seconds"] for machine in machines.values()] or [0]
    shares = accounting.compute_process_shares(start_time, start_time + max(seconds))
    rows = sorted((machine | shares[process_id] for process_id, machine in machines.items()),
                  key=lambda row: row["seconds"])
    return {"finish_seconds": [get_quantile(seconds, fraction) for fraction in (0.5, 0.9, 1)],
            "shares": accounting.summarize_period(start_time,
                                                  start_time + get_quantile(seconds, 0.9)),
            "machines": rows}


class MeasuredCluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.config_argument = f"--config={directory}/cluster.toml"
        self.manifest_paths: list[Path] = []
        self.nodes: dict[int, Host] = {}
        for path in directory.glob("config/node.*.toml"):
            address, port = tomllib.loads(path.read_text())["metrics_address"].split(":")
            process_id = int((directory / f"run/{path.stem}.pid").read_text())
            self.nodes[process_id] = Host(path.stem, "storage", address, int(port) - 1)

    def fetch_node_metrics(self) -> dict[int, Sample]:
        with ThreadPoolExecutor(8) as executor:
            return dict(zip(self.nodes, executor.map(fetch_metrics, self.nodes.values())))

    @contextlib.contextmanager
    def record_phase(self, row: Row) -> Iterator[Accounting]:
        """Add the increases of NODE_COUNTERS to `row`. They include the setup and the warm-up."""
        before = self.fetch_node_metrics()
        accounting = Accounting(self.directory, {
            process_id: "leader" if metrics.get("raft_leaders") else "other_node"
            for process_id, metrics in before.items()})
        with accounting.record_samples():
            yield accounting
        after = self.fetch_node_metrics()
        row["node_counters"] = {
            name: sum(after[key][name] - before[key][name] for key in self.nodes
                      if name in after[key] and name in before[key]) for name in NODE_COUNTERS}

    @contextlib.contextmanager
    def pause_nodes(self, node_count: int) -> Iterator[None]:
        paused_nodes = dict(self.nodes.popitem() for _ in range(node_count))
        try:
            for process_id in paused_nodes:
                os.kill(process_id, signal.SIGSTOP)
            yield
        finally:
            self.nodes |= paused_nodes
            for process_id in paused_nodes:
                os.kill(process_id, signal.SIGCONT)

    def run_generators(self, argument_lines: list[str], phase_name: str,
                       fault_arguments: str = "") -> Row:
        """Run `quorumfs bench` once per line. Each finishes with the answer to its last request."""
        row: Row = {}
        stems = [self.directory / f"bench.{len(self.manifest_paths) + index}"
                 for index in range(len(argument_lines) + bool(fault_arguments))]
        self.manifest_paths += [Path(f"{stem}.manifest") for stem in stems]
        with self.record_phase(row) as accounting, contextlib.ExitStack() as stack:
            processes: list[subprocess.Popen[str]] = [stack.enter_context(subprocess.Popen(
                [self.binary, "bench", *line.split(), self.config_argument, "--threads=1",
                 "--quiet", "--no-metrics", "--wait-for-start", f"--warmup={WARMUP_SECONDS}",
                 f"--report={stem}.json", f"--manifest={stem}.manifest", "--verify-later"],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
                for stem, line in zip(stems, [*argument_lines, fault_arguments])]
            for process in processes:
                if not process.stdout or process.stdout.readline() != "ready\n":
                    raise RuntimeError(f"the setup of {process.args!r} failed")
            generators = list(zip(processes, stems))[:len(argument_lines)]
            accounting.roles |= {process.pid: "client" for process, _ in generators}
            start_time = time.time() + WARMUP_SECONDS + 0.2
            with ThreadPoolExecutor(len(processes)) as executor:
                for process in processes:
                    executor.submit(process.communicate, f"{start_time}\n")
        machines: dict[int, Row] = {}
        for process, stem in generators:
            report = json.loads(Path(f"{stem}.json").read_text())
            operations = report["summary"][phase_name]["operations"]
            if phase_name == "cleanup":
                # The report rounds this phase up to whole seconds. Its deleters are never idle.
                seconds = (sum_latency_seconds(operations["delete"])
                           / int(report["parameters"]["deleters"]))
            else:
                seconds = Path(f"{stem}.manifest").stat().st_mtime - start_time
            described = describe_operations(operations)
            machines[process.pid] = {"seconds": seconds, **{
                name: {key: described[name][key] for key in ("count", "mb", "p99_ms", "max_ms")}
                for name in ("write", "delete", "start_delay") if name in described}}
        (phase,) = (phase for phase in report["phases"] if phase["name"] == phase_name)
        begin_second = phase["begin_second"]
        end_second = begin_second + math.ceil(max(row["seconds"] for row in machines.values()))
        merge_command = [self.binary, "bench", "merge", "--json",
                         *(f"{stem}.json" for _, stem in generators),
                         f"--phase=all:{begin_second}:{end_second}"]
        # The exit status is 1 after a verification failure, which the row reports.
        merged = json.loads(subprocess.run(merge_command, stdout=subprocess.PIPE).stdout)
        return row | describe_phase(accounting, start_time + begin_second, machines) | {
            "operations": describe_operations(merged["summary"]["all"]["operations"]),
            "writes_by_second": [
                describe_operations(interval["operations"]).get("write")
                for interval in merged["intervals"]],
            "client_counters": merged["counters"], "verification": merged["verification"]}

    def wait_for_backfill(self) -> Row:
        """A node finishes with the last increase of its rebuilt bytes."""
        row: Row = {}
        machines: dict[int, Row] = {}
        with self.record_phase(row) as accounting:
            start_time, previous = time.time(), self.fetch_node_metrics()
            row["debt_bytes"] = sum(
                metrics.get("backfill_debt_bytes", 0) for metrics in previous.values())
            with ThreadPoolExecutor(1) as executor:
                command = [self.binary, "backfill", "wait", self.config_argument, "--timeout=30"]
                output = executor.submit(subprocess.run, command, capture_output=True, text=True)
                is_done = False
                while not is_done:
                    time.sleep(0.1)
                    is_done, current = output.done(), self.fetch_node_metrics()
                    for process_id, metrics in current.items():
                        name = "storage_rebuilt_bytes_total"
                        if increase := metrics[name] - previous[process_id][name]:
                            machine = machines.setdefault(process_id, {"rebuilt_bytes": 0})
                            machine["rebuilt_bytes"] += increase
                            machine["seconds"] = time.time() - start_time
                    previous = current
        row["output"] = output.result().stdout + output.result().stderr
        return row | describe_phase(accounting, start_time, machines)

    def verify_files(self, manifest_count: int, thread_count: int) -> Row:
        """Read back the files of the last `manifest_count` generators."""
        start_time = time.time()
        command = [self.binary, "bench", "verify", self.config_argument, "--json", "--quiet",
                   f"--threads={thread_count}", f"--clients={thread_count}",
                   *map(str, self.manifest_paths[-manifest_count:])]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
        return {"seconds": time.time() - start_time, "verification": report["verification"]}

    def start_jobs(self, mount_count: int) -> Row:
        """Within one second, each mount starts a job that writes a log line and a frame."""
        run_command(self.binary, "cluster", "up", self.directory, f"--mounts={mount_count}")
        row: Row = {}
        frame = os.urandom(FRAME_BYTES)

        def run_job(index: int) -> Row:
            time.sleep(max(0, start_time + index / mount_count - time.time()))
            job: Row = {"start_seconds": time.time() - start_time}
            try:
                for name, content in (("log", frame[:100]), ("frame", frame)):
                    call_time = time.time()
                    with open(self.directory / f"mnt{index}/{name}.{index}", "ab") as file:
                        file.write(content)
                    job[f"{name}_ms"] = 1e3 * (time.time() - call_time)
            except OSError as error:
                job["error"] = error.strerror
            return job | {"seconds": time.time() - start_time, "index": index}

        def is_frame_wrong(job: Row) -> bool:
            index = job["index"]
            path = self.directory / f"mnt{(index + 1) % mount_count}/frame.{index}"
            return "error" not in job and path.read_bytes() != frame

        process_ids = [int((self.directory / f"run/client.{index}.pid").read_text())
                       for index in range(mount_count)]
        with self.record_phase(row) as accounting, ThreadPoolExecutor(mount_count) as executor:
            accounting.roles |= dict.fromkeys(process_ids, "client")
            start_time = time.time() + 2
            jobs = list(executor.map(run_job, range(mount_count)))
        errors = Counter(job["error"] for job in jobs if "error" in job)
        with ThreadPoolExecutor(4) as executor:
            failure_count = sum(executor.map(is_frame_wrong, jobs))
        return row | describe_phase(accounting, start_time, dict(zip(process_ids, jobs))) | {
            "errors": errors, "verification": {"failure_count": failure_count}}
