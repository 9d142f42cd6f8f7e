"""A complete run on one machine: cluster, clients, faults, final audit and check."""

import os
import random
import shutil
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .cluster import FIRST_PORT, OLD_VERSION_SETTINGS, ROOT, Cluster, ClusterError
from .faults import FaultInjector
from .history import HistoryWriter, load_history
from .network import Network
from .promises import Report, check_history
from .recorder import MIN_STALL_SECONDS, STALL_SAMPLE_SECONDS, start_thread


@dataclass
class RunOptions:
    build_directory: Path
    directory: Path
    # Every scenario runs once, and then they repeat until `duration` has passed.
    duration: float = 0
    # Empty selects all.
    scenarios: list[str] = field(default_factory=list)
    seed: int = 1
    node_count: int = 18
    disk_count: int = 1
    has_fast_directories: bool = False
    library_count: int = 3
    mount_count: int = 3
    load: float = 0
    steal_percent: int = 0
    settings: list[str] = field(default_factory=list)
    has_network_namespace: bool = False


def run_and_check(options: RunOptions) -> Report:
    """Keeps the history and logs in `options.directory`, and the nodes' data after a violation."""
    interfaces = ["mount"] * options.mount_count + ["library"] * options.library_count
    if options.mount_count > 0:
        interfaces.append("writeback")
    cluster = Cluster(
        options.build_directory.resolve(), options.directory.resolve(), options.node_count,
        interfaces, options.has_network_namespace, options.disk_count,
        options.has_fast_directories,
    )
    network = None
    if options.has_network_namespace:
        network = Network(FIRST_PORT, options.node_count, len(cluster.interfaces))
    stop_event = threading.Event()
    cluster_error = None
    try:
        has_upgrade = not options.scenarios or "rolling_upgrade" in options.scenarios
        cluster.start_cluster(options.settings + (OLD_VERSION_SETTINGS if has_upgrade else []))
        cluster.run_command("volume", "create", ROOT)
        writer = HistoryWriter(cluster.history_directory / "faults.jsonl")
        writer.write_record("cluster", storage_node_count=options.node_count)
        start_thread("stalls", lambda: _record_host_stalls(cluster.directory, writer, stop_event))
        injector = FaultInjector(cluster, network, writer, options.seed, options.steal_percent)
        _run_scenarios(cluster, injector, options)
        cluster.check_logs()
    except ClusterError as error:
        cluster_error = error
    finally:
        stop_event.set()
        cluster.stop_cluster()

    report = check_history(load_history(cluster.history_directory.iterdir()))
    if cluster_error:
        report.add_violation("cluster", cluster_error)
    if not report.violations:
        for node in range(options.node_count):
            shutil.rmtree(cluster.get_node_directory(node))
    return report


def _run_scenarios(cluster: Cluster, injector: FaultInjector, options: RunOptions) -> None:
    scenarios = injector.get_scenarios()
    if unknown_names := set(options.scenarios) - set(scenarios):
        raise ValueError(f"scenarios {unknown_names} are not among {', '.join(scenarios)}")
    start = time.monotonic()
    for client in range(len(cluster.interfaces)):
        cluster.start_client(client)
    for name in _schedule_scenarios(options.scenarios or list(scenarios), options):
        cluster.ensure_load(options.load)
        time.sleep(2)
        print(f"{time.monotonic():.1f} {name}", flush=True)
        scenarios[name]()
    cluster.stop_load()
    cluster.stop_recorders()
    cluster.run_command("backfill", "wait", "--timeout", 600)
    cluster.run_command("gc", "run")
    cluster.run_audit(time.monotonic() - start + 10)
    cluster.run_command("fsck")
    cluster.wait_until_healthy()
    cluster.run_command("admin", "verify-replicas")


def _schedule_scenarios(names: list[str], options: RunOptions) -> Iterator[str]:
    generator = random.Random(options.seed)
    end = time.monotonic() + options.duration
    yield from generator.sample(names, len(names))
    while time.monotonic() < end:
        yield generator.choice(names)


def _record_host_stalls(
    directory: Path, writer: HistoryWriter, stop_event: threading.Event
) -> None:
    """Records the delays of the scheduler and disk that all nodes of this machine share."""
    descriptor = os.open(directory / "disk_probe", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    last_time = time.monotonic()
    while not stop_event.wait(STALL_SAMPLE_SECONDS):
        os.pwrite(descriptor, bytes(4096), 0)
        now = time.monotonic()
        if (duration := now - last_time - STALL_SAMPLE_SECONDS) >= MIN_STALL_SECONDS:
            writer.write_record("stall", start=last_time, end=now, duration=duration)
        last_time = now
    os.close(descriptor)
