"""The locks of a process that is killed while its buffered writes wait for an outage to end."""

import errno
import fcntl
import os
import signal
import time

import pytest

from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, join_processes, open_descriptor, start_process,
)

PAUSED_NODES = range(11, 14)


def start_holder(get_descriptor, lock):
    """Return a process that takes the lock and writes on request, and a connection to it."""
    connection, holder_connection = FORK_CONTEXT.Pipe()

    def hold_lock():
        descriptor = get_descriptor()
        holder_connection.send(lock(descriptor, fcntl.LOCK_EX))
        holder_connection.send(os.write(descriptor, holder_connection.recv()))
        signal.pause()

    with holder_connection:
        return start_process(hold_lock), connection


def kill_holder_in_outage(cluster, get_descriptor, lock):
    process, connection = start_holder(get_descriptor, lock)
    connection.recv()
    cluster.pause_nodes(PAUSED_NODES)
    connection.send(b"data")
    connection.recv()
    process.kill()
    return process


def test_flock_of_a_zombie_is_released_after_the_outage(start_cluster):
    cluster = start_cluster(node_count=14)
    with add_mount(cluster, "-o", "hard,writeback") as (mount_point, _):
        process = kill_holder_in_outage(
            cluster, lambda: os.open(mount_point / "file", os.O_RDWR | os.O_CREAT), fcntl.flock
        )
        time.sleep(4)
        process.join()
        cluster.resume_nodes(PAUSED_NODES)
        with open_descriptor(cluster.mounts[0] / "file", os.O_RDONLY) as descriptor:
            join_processes(start_process(fcntl.flock, descriptor, fcntl.LOCK_EX), timeout=30)
            assert os.read(descriptor, 10) == b"data"


@pytest.fixture
def restore_affinity():
    cpus = os.sched_getaffinity(0)
    yield
    os.sched_setaffinity(0, cpus)


def test_delayed_unlock_keeps_the_lock_of_the_next_process(start_cluster, restore_affinity):
    cluster = start_cluster(node_count=14)
    with add_mount(cluster, "-o", "hard,writeback") as (mount_point, _):
        # The kernel reuses memory, and so lock owner ids, per CPU.
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        for name in "abc":
            with open_descriptor(mount_point / name, os.O_RDWR | os.O_CREAT) as descriptor:
                kill_holder_in_outage(cluster, lambda: descriptor, fcntl.lockf).join()
                process, connection = start_holder(lambda: descriptor, fcntl.lockf)
                try:
                    time.sleep(1)
                    cluster.resume_nodes(PAUSED_NODES)
                    connection.recv()
                    time.sleep(0.5)
                    with open_descriptor(cluster.mounts[0] / name, os.O_RDWR) as other_descriptor, \
                            expect_errno(errno.EAGAIN):
                        fcntl.lockf(other_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                finally:
                    process.kill()
                    process.join()
