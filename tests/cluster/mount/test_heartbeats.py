"""A mount renews the leases of its open files through one relay."""

import contextlib
import os
import signal
import time
import tomllib

from local_cluster import wait_until
from mount_support import open_descriptor
from test_cut_off_mounts import read_kernel_size
from test_file_watches import PARTITION_MASK, read_counter, sum_counter, write_until_acknowledged

PARTITION_COUNT = 8
NODE_COUNT = 14
HEARTBEAT_METRIC = 'rpc_requests_total{method="confirm_sessions"}'
UPDATE_METRIC = 'rpc_requests_total{method="update_session"}'


def count_heartbeats(cluster, index):
    config = tomllib.loads((cluster.directory / f"config/node.{index}.toml").read_text())
    return read_counter(config["metrics_address"], HEARTBEAT_METRIC)


def test_idle_mount_asks_no_leader_and_outlasts_its_relay(start_cluster):
    # The long timeout keeps a loaded machine from expiring the leases.
    cluster = start_cluster(node_count=NODE_COUNT, mount_count=2,
                            arguments=["--partitions", PARTITION_COUNT],
                            settings={"metadata.watch_timeout_ms": 3000})
    with contextlib.ExitStack() as stack:
        files = {}
        while len(files) < PARTITION_COUNT:
            name = str(time.monotonic_ns())
            (cluster.mounts[1] / name).mkdir()
            writer = stack.enter_context(
                open_descriptor(cluster.mounts[1] / name / "file", os.O_WRONLY | os.O_CREAT))
            files[os.fstat(writer).st_ino & PARTITION_MASK] = writer, stack.enter_context(
                open_descriptor(cluster.mounts[0] / name / "file", os.O_RDONLY))

        def sends_only_heartbeats():
            update_count = sum_counter(cluster, UPDATE_METRIC)
            end_count = sum_counter(cluster, HEARTBEAT_METRIC) + 10
            wait_until(lambda: sum_counter(cluster, HEARTBEAT_METRIC) >= end_count)
            return sum_counter(cluster, UPDATE_METRIC) == update_count

        wait_until(sends_only_heartbeats)
        relay_pid = cluster.get_pid(
            max(range(NODE_COUNT), key=lambda index: count_heartbeats(cluster, index)))
        os.kill(relay_pid, signal.SIGSTOP)
        stack.callback(os.kill, relay_pid, signal.SIGCONT)
        # Without another relay, the mount would raise the sizes in this time.
        time.sleep(3.5)
        for writer, reader in files.values():
            assert read_kernel_size(reader) == 0
            write_until_acknowledged(writer, b"x")
            assert read_kernel_size(reader) == 1
