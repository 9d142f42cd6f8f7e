"""Measurements of a process's metrics, of a log and of the connections to the nodes."""

import contextlib
import http.client
import re
import socket
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from fleet.plan import Host
from fleet.results import Sample

PROBE_TIMEOUT_SECONDS = 5
PROBE_CONCURRENCY = 128
MAX_PATTERN_COUNT = 100


def fetch_metrics_text(address: str, port: int) -> str:
    """Return the Prometheus text of an endpoint, or "" if it does not answer."""
    connection = http.client.HTTPConnection(address, port, PROBE_TIMEOUT_SECONDS)
    try:
        with contextlib.closing(connection):
            connection.request("GET", "/metrics")
            return connection.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        return ""


def aggregate_metrics(text: str) -> Sample:
    """Return the metrics of a Prometheus text, aggregated over their labels."""
    values = defaultdict(list)
    for name, value in re.findall(r"^quorumfs_(\w+)(?<!_bucket)(?:\{.*\})? (\S+)", text, re.M):
        values[name].append(float(value))
    return {name: max(items) if name.endswith("_seconds") else sum(items)
            for name, items in values.items()}


def fetch_metrics(host: Host) -> Sample:
    """Return the node's aggregated metrics, or {} if it does not answer."""
    return aggregate_metrics(fetch_metrics_text(host.address, host.port + 1))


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
