"""Bandwidth limits and packet filters for single processes, in a private network namespace.

A process is identified by its group id, which a rule copies to the mark of its connections.
"""

import contextlib
import ctypes
import os
import subprocess

import pytest

from local_cluster import BINARY, wait_until

CLONE_NEWNET = 0x40000000
QUEUE_SECONDS = 0.05


def run_nft(script):
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


def run_tc(command):
    subprocess.run(["tc", *command.split()], check=True)


@contextlib.contextmanager
def enter_network_namespace():
    """Move the calling thread, and the processes that it starts, to a new network namespace."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original_namespace:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip(f"unshare(CLONE_NEWNET): {os.strerror(ctypes.get_errno())}")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
            run_tc("qdisc add dev lo root handle 1: htb")
            run_nft("""
                add table inet links
                add chain inet links marks { type filter hook output priority -1; }
                add chain inet links faults { type filter hook output priority 0; }
            """)
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


def mark_connections(group_id):
    run_nft(f"add rule inet links marks ct state new meta skgid {group_id} ct mark set {group_id}")


def limit_bandwidth(class_id, matches, megabits_per_second):
    """Pass the packets that satisfy any of the nftables expressions `matches` through one queue."""
    queue_bytes = max(int(megabits_per_second * 125_000 * QUEUE_SECONDS), 64_000)
    run_tc(f"class replace dev lo parent 1: classid 1:{class_id} htb "
           f"rate {megabits_per_second}mbit burst 64k cburst 64k quantum 9000")
    run_tc(f"qdisc replace dev lo parent 1:{class_id} bfifo limit {queue_bytes}")
    for match in matches:
        run_nft(f'add rule inet links faults {match} meta priority set "1:{class_id}"')


def start_node(cluster, index, group_id):
    """Start a stopped node of `cluster` with `group_id`."""
    mark_connections(group_id)
    with open(cluster.directory / "log" / f"node.{index}.log", "ab") as log_file:
        process = subprocess.Popen(
            [BINARY, "node", f"--config={cluster.directory}/config/node.{index}.toml"],
            group=group_id, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
    (cluster.directory / "run" / f"node.{index}.pid").write_text(f"{process.pid}\n")


@contextlib.contextmanager
def run_mount(config_path, mount_point, group_id):
    mark_connections(group_id)
    mount_point.mkdir()
    with subprocess.Popen([BINARY, "mount", "--foreground", mount_point, "--config", config_path,
                           "-o", "allow_other"], group=group_id) as process:
        try:
            wait_until(mount_point.is_mount)
            yield mount_point
        finally:
            subprocess.run(["umount", "--lazy", mount_point])
            process.kill()
