"""Samples what processes do with their time, from /proc and with perf."""

import contextlib
import os
import re
import shutil
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean
from typing import Any

SAMPLE_INTERVAL_SECONDS = 0.2
CPUS = sorted(os.sched_getaffinity(0))
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# The first pattern that matches a frame of a perf sample names its category.
CATEGORY_PATTERNS = {name: re.compile(pattern) for name, pattern in {
    "scheduling": r"__schedule|try_to_wake_up|futex|epoll|eventfd|timerfd",
    "network": r"sock_(send|recv|write|read)|__sys_(send|recv|connect|accept)|net_rx_action",
    "fuse": r"fuse_",
    "disk": r"ext4_|shmem_|blk_|vfs_fsync|iomap_",
    "other_kernel": r"kernel\.kallsyms",
    "coding_and_checksums": r"libisal",
    "encryption": r"libcrypto|libssl|libnettle",
    "other_user": ""}.items()}


@dataclass
class Sample:
    time: float
    machine: dict[str, float]
    # By process id and thread id: the seconds on a CPU and in a run queue.
    threads: dict[tuple[int, str], tuple[float, float]]
    # The processes that have a thread in uninterruptible sleep.
    blocked_ids: set[int]


def read_proc_file(path: str) -> bytes:
    """Path.read_bytes() takes three times as long."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 1024)
    finally:
        os.close(descriptor)


def read_machine_counters(directory: Path) -> dict[str, float]:
    """Return the mean seconds of CPUS in each state, and the counters of the directory's disk."""
    rows = {row[0]: row[1:] for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    counters = {state: fmean(int(rows[f"cpu{cpu}"][index]) for cpu in CPUS)
                / os.sysconf("SC_CLK_TCK") for index, state in enumerate(CPU_STATES)}
    counters["context_switches"] = int(rows["ctxt"][0])
    device = directory.stat().st_dev
    with contextlib.suppress(FileNotFoundError):
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        fields = list(map(int, path.read_text().split()))
        counters |= {"disk_writes": fields[4], "disk_flushes": fields[15],
                     "disk_written_mb": fields[6] * 512 / 1e6, "disk_busy": fields[9] / 1e3,
                     "disk_read_mb": fields[2] * 512 / 1e6, "disk_queue": fields[10] / 1e3}
    return counters


@dataclass
class Accounting:
    directory: Path
    # The sampled processes, by process id.
    roles: dict[int, str]
    samples: list[Sample] = field(default_factory=list)
    # The time, process id and stack of each perf sample.
    perf_samples: list[tuple[float, int, str]] = field(default_factory=list)

    def take_sample(self) -> None:
        # An exited thread keeps its last values.
        sample = Sample(time.time(), read_machine_counters(self.directory),
                        dict(self.samples[-1].threads) if self.samples else {}, set())
        for process_id in list(self.roles):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for thread_id in os.listdir(f"/proc/{process_id}/task"):
                    path = f"/proc/{process_id}/task/{thread_id}"
                    running_ns, queued_ns, _ = map(int, read_proc_file(f"{path}/schedstat").split())
                    sample.threads[process_id, thread_id] = running_ns / 1e9, queued_ns / 1e9
                    if b") D " in read_proc_file(f"{path}/stat"):
                        sample.blocked_ids.add(process_id)
        self.samples.append(sample)

    @contextlib.contextmanager
    def record_samples(self) -> Iterator[None]:
        stopped = threading.Event()

        def sample_until_stopped() -> None:
            while not stopped.wait(SAMPLE_INTERVAL_SECONDS):
                self.take_sample()
            self.take_sample()

        self.roles[os.getpid()] = "profiler"
        self.take_sample()
        thread = threading.Thread(target=sample_until_stopped)
        thread.start()
        try:
            with self.record_stacks() if shutil.which("perf") else contextlib.nullcontext():
                yield
        finally:
            stopped.set()
            thread.join()

    @contextlib.contextmanager
    def record_stacks(self) -> Iterator[None]:
        path = self.directory / "perf.data"
        # perf ends with `cat`, when its standard input is closed.
        with subprocess.Popen(
                ["perf", "record", "-q", "-N", "-B", "--no-bpf-event", "-e", "cpu-clock", "-F49",
                 "-g", "-k", "monotonic", "-C", ",".join(map(str, CPUS)), "-o", path, "cat"],
                stdin=subprocess.PIPE):
            yield
        output = subprocess.run(["perf", "script", "-i", path, "-F", "pid,time,ip,sym,dso"],
                                capture_output=True, text=True, errors="replace").stdout
        path.unlink(missing_ok=True)
        clock_offset = time.time() - time.monotonic()
        for process_id, seconds, stack in re.findall(r"(\d+) +([\d.]+): *\n((?:\t.*\n)+)", output):
            self.perf_samples.append((float(seconds) + clock_offset, int(process_id), stack))

    def select_samples(self, begin_time: float, end_time: float) -> list[Sample]:
        """Return at least two samples, from the nearest to each of the times."""
        first, last = (min(range(len(self.samples)), key=lambda i: abs(self.samples[i].time - t))
                       for t in (begin_time, end_time))
        first = min(first, len(self.samples) - 2)
        return self.samples[first:max(last, first + 1) + 1]

    def compute_process_shares(self, begin_time: float,
                               end_time: float) -> dict[int, dict[str, float]]:
        """Return seconds per second. "running" and "run_queue" are sums over the threads."""
        samples = self.select_samples(begin_time, end_time)
        seconds = samples[-1].time - samples[0].time
        shares: dict[int, dict[str, float]] = {
            process_id: {"running": 0, "run_queue": 0, "busiest_thread": 0,
                         "on_disk": fmean(process_id in sample.blocked_ids for sample in samples)}
            for process_id in self.roles}
        for key, values in samples[-1].threads.items():
            running, queued = ((last - first) / seconds for first, last
                               in zip(samples[0].threads.get(key, (0, 0)), values))
            share = shares[key[0]]
            share["running"] += running
            share["run_queue"] += queued
            share["busiest_thread"] = max(share["busiest_thread"], running)
        return shares

    def summarize_period(self, begin_time: float, end_time: float) -> dict[str, Any]:
        """Return the machine's rates, and for each role the mean shares and their maxima."""
        first, *_, last = self.select_samples(begin_time, end_time)
        summary: dict[str, Any] = {"machine": {
            name: (value - first.machine[name]) / (last.time - first.time)
            for name, value in last.machine.items()}}
        shares_by_role = defaultdict(list)
        for process_id, share in self.compute_process_shares(begin_time, end_time).items():
            shares_by_role[self.roles[process_id]].append(share)
        for role, shares in shares_by_role.items():
            stacks = [stack for seconds, process_id, stack in self.perf_samples
                      if begin_time <= seconds <= end_time and self.roles.get(process_id) == role]
            functions = Counter(stack.split("\n", 1)[0].split(maxsplit=1)[1].rsplit(" (", 1)[0][:80]
                                for stack in stacks)
            summary[role] = {
                "count": len(shares),
                "mean": {name: fmean(share[name] for share in shares) for name in shares[0]},
                "max": {name: max(share[name] for share in shares) for name in shares[0]},
                "perf_samples": dict(Counter(map(classify_stack, stacks)).most_common()),
                "top_functions": dict(functions.most_common(8))}
        return summary


def classify_stack(stack: str) -> str:
    """Classify a sample by its kernel frames, or by its innermost frame if it has none."""
    frames = stack.splitlines()
    text = "\n".join([frame for frame in frames if "kernel.kallsyms" in frame] or frames[:1])
    return next(name for name, pattern in CATEGORY_PATTERNS.items() if pattern.search(text))
