"""P2: writes succeed with 12 shard nodes and are refused in time with fewer."""

import contextlib
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until

WRITE_DEADLINE_SECONDS = 2


def time_write(descriptor, payload):
    """Return (errno or 0, seconds) of one write."""
    start_time = time.monotonic()
    try:
        assert os.write(descriptor, payload) == len(payload)
        error_number = 0
    except OSError as error:
        error_number = error.errno
    return error_number, time.monotonic() - start_time


@contextlib.contextmanager
def open_log(path):
    with open(path, "ab", buffering=0) as file:
        yield file.fileno()


def test_writes_succeed_with_two_of_fourteen_nodes_paused(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    payloads = [os.urandom(13_312) for _ in range(200)]
    with open_log(cluster.mounts[0] / "log") as descriptor:
        os.write(descriptor, payloads[0])
        cluster.pause_nodes(list(dict.fromkeys(cluster.get_leader_indexes() + [0, 1]))[:2])
        results = [time_write(descriptor, payload) for payload in payloads[1:]]

    assert {error_number for error_number, _ in results} == {0}
    assert max(seconds for _, seconds in results) < WRITE_DEADLINE_SECONDS
    assert (cluster.mounts[1] / "log").read_bytes() == b"".join(payloads)


def test_writes_are_refused_in_time_with_three_of_fourteen_nodes_paused(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    paused_nodes = [3, 7, 11]
    with open_log(cluster.mounts[0] / "log") as descriptor:
        os.write(descriptor, b"before ")
        cluster.pause_nodes(paused_nodes)
        # The kernel queues these writers on one inode; each still gets its answer in time.
        with ThreadPoolExecutor(8) as pool:
            results = list(pool.map(time_write, [descriptor] * 24, [b"refused "] * 24))
        assert {error_number for error_number, _ in results} == {errno.EIO}
        assert max(seconds for _, seconds in results) < WRITE_DEADLINE_SECONDS

        cluster.resume_nodes(paused_nodes)
        wait_until(lambda: time_write(descriptor, b"after")[0] == 0)

    assert (cluster.mounts[1] / "log").read_bytes() == b"before after"
