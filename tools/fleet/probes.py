"""Measurements of this machine, of its node, of its log and of its connections to the nodes."""

import contextlib
import http.client
import os
import re
import socket
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet.plan import NODE_ROLES, Host
from fleet.results import Sample

SAMPLE_INTERVAL_SECONDS = 2
PROBE_TIMEOUT_SECONDS = 5
PROBE_CONCURRENCY = 128
MAX_PATTERN_COUNT = 100
SAMPLED_METRICS = (
    "process_cpu_seconds_total", "process_resident_memory_bytes", "process_open_fds",
    "rpc_expired_requests_total", "storage_used_bytes", "storage_shard_writes_total",
    "raft_leaders", "raft_leaderships_total", "raft_proposals_total", "backfill_debt_bytes",
    "backfill_oldest_age_seconds", "repair_oldest_age_seconds", "rpc_requests_total",
    "rpc_connections")


def fetch_metrics(host: Host) -> Sample:
    """Return the node's metrics, aggregated over their labels, or {} if it does not answer."""
    connection = http.client.HTTPConnection(host.address, host.port + 1, PROBE_TIMEOUT_SECONDS)
    try:
        with contextlib.closing(connection):
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        return {}
    values = defaultdict(list)
    for name, value in re.findall(r"^quorumfs_(\w+)(?<!_bucket)(?:\{.*\})? (\S+)", text, re.M):
        values[name].append(float(value))
    return {name: max(items) if name.endswith("_seconds") else sum(items)
            for name, items in values.items()}


def take_sample(host: Host) -> Sample:
    """Return the time, the mean busy and steal time of the cores, and the node's metrics."""
    sample = {"time": round(time.time(), 3)}
    user, nice, system, _, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split(maxsplit=9)[1:9])
    ticks_per_second = os.sysconf("SC_CLK_TCK") * os.sysconf("SC_NPROCESSORS_ONLN")
    sample["busy_seconds"] = (user + nice + system + irq + softirq + steal) / ticks_per_second
    sample["steal_seconds"] = steal / ticks_per_second
    metrics = fetch_metrics(host) if host.role in NODE_ROLES else {}
    return sample | {name: metrics[name] for name in SAMPLED_METRICS if name in metrics}


def group_messages(log_text: str) -> dict[str, tuple[int, str]]:
    """Return the count and the first line of each message, ignoring words that have a digit."""
    groups: dict[str, tuple[int, str]] = {}
    for line in log_text.splitlines():
        pattern = re.sub(r"\S*\d\S*", "", line)
        count, first_line = groups.get(pattern, (0, line))
        groups[pattern] = count + 1, first_line
    return dict(sorted(groups.items(), key=lambda item: item[1])[-MAX_PATTERN_COUNT:])


def find_unreachable_nodes(hosts: list[Host]) -> list[str]:
    """Return the names of the `hosts` whose metrics port accepts no connection."""
    def is_reachable(host: Host) -> bool:
        try:
            socket.create_connection((host.address, host.port + 1), PROBE_TIMEOUT_SECONDS).close()
        except OSError:
            return False
        return True

    with ThreadPoolExecutor(PROBE_CONCURRENCY) as executor:
        return [host.name for host, has_answered in zip(hosts, executor.map(is_reachable, hosts))
                if not has_answered]
