"""The counters of this machine, and those of the processes that a step runs on it."""

import contextlib
import os
import re
import time
from collections import defaultdict
from pathlib import Path

from fleet.probes import aggregate_metrics, fetch_metrics_text
from fleet.results import Sample

SAMPLE_INTERVAL_SECONDS = 2
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SAMPLED_METRICS = (
    "process_cpu_seconds_total", "process_resident_memory_bytes", "process_open_fds",
    "rpc_expired_requests_total", "storage_used_bytes", "storage_shard_writes_total",
    "storage_read_bytes_total", "raft_leaders", "raft_leaderships_total", "raft_proposals_total",
    "backfill_debt_bytes", "backfill_oldest_age_seconds", "repair_oldest_age_seconds",
    "compaction_written_bytes_total", "controller_epoch", "rpc_connections",
    "client_segments_opened_total", "client_slow_nodes_total", "client_hedged_writes_total",
    "group_call_retries_total")
# The key of each of these series includes its labels.
LABELLED_SERIES_PATTERN = re.compile(
    r"^quorumfs_((?:rpc_requests_total|raft_elections_total|loop_busy_seconds_total"
    r"|client_write_(?:shards|commit)_seconds_bucket)\{.*\}"
    r'|loop_iteration_seconds_bucket\{.*le="(?:0\.008|\+Inf)"\}) (\S+)', re.M)
Address = tuple[str, int]


def read_machine_counters(directory: Path) -> Sample:
    """Return the seconds of all cores, the traffic, and the counters of the directory's disk."""
    user, nice, system, idle, iowait, irq, softirq, steal = (
        int(ticks) / TICKS_PER_SECOND
        for ticks in Path("/proc/stat").read_text().split(maxsplit=9)[1:9])
    # A tunnel's traffic also passes the physical interface, so only the busiest one counts.
    interfaces = [line.replace(":", " ").split()
                  for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    received_bytes, sent_bytes = (
        max((int(row[column]) for row in interfaces if row[0] != "lo"), default=0)
        for column in (1, 9))
    counters = {"machine_busy_seconds": user + nice + system + irq + softirq,
                "machine_idle_seconds": idle + iowait, "machine_steal_seconds": steal,
                "machine_received_bytes": received_bytes, "machine_sent_bytes": sent_bytes}
    with contextlib.suppress(FileNotFoundError):
        device = directory.stat().st_dev
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        counters["machine_disk_busy_seconds"] = int(path.read_text().split()[9]) / 1e3
    return counters


def fetch_sampled_metrics(address: Address) -> Sample:
    text = fetch_metrics_text(*address)
    metrics = aggregate_metrics(text)
    return ({name: metrics[name] for name in SAMPLED_METRICS if name in metrics}
            | {key: float(value) for key, value in LABELLED_SERIES_PATTERN.findall(text)})


class Sampler:
    """Sums its processes' counters. One thread may take samples while another adds processes."""

    def __init__(self) -> None:
        self._processes: dict[int, tuple[str, Address | None]] = {}
        # The last values of each process and thread, which keep the sums monotonic after its exit.
        self._times: dict[str, Sample] = {}
        self._metrics: dict[int, Sample] = {}

    def clear(self) -> None:
        self._processes, self._times, self._metrics = {}, {}, {}

    def add_process(self, pid: int, group: str, metrics_address: Address | None = None) -> None:
        """`group` is "product" for nodes, mounts and library clients, or "load" for the rest."""
        self._processes[pid] = group, metrics_address

    def take_sample(self, directory: Path) -> Sample:
        """Return the time and all counters. It has no metrics unless some process has answered."""
        sample: Sample = defaultdict(float, read_machine_counters(directory))
        sample["time"] = round(time.time(), 3)
        processes = dict(self._processes)
        for pid, (group, _) in processes.items():
            with contextlib.suppress(OSError):
                self._update_times(pid, group)
        has_answer = False
        for pid, (_, address) in processes.items():
            if address and (metrics := fetch_sampled_metrics(address)):
                self._metrics[pid], has_answer = metrics, True
        for values in [*self._times.values(), *(self._metrics.values() if has_answer else ())]:
            for key, value in values.items():
                sample[key] += value
        return dict(sample)

    def _update_times(self, pid: int, group: str) -> None:
        directory = f"/proc/{pid}"
        fields = Path(directory, "stat").read_text().rpartition(")")[2].split()
        self._times[directory] = {f"{group}_user_seconds": int(fields[11]) / TICKS_PER_SECOND,
                                  f"{group}_system_seconds": int(fields[12]) / TICKS_PER_SECOND}
        for thread_id in os.listdir(f"{directory}/task") if group == "product" else ():
            path = Path(directory, "task", thread_id, "schedstat")
            self._times[str(path)] = {
                "product_run_queue_seconds": int(path.read_text().split()[1]) / 1e9}
